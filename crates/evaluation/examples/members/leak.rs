//! Another hospital subtracts a site's members from before and after one septic stay is erased.
//!
//! The difference is the stay's effect plus Gaussian noise whose covariance follows from the site's
//! Gram matrix. So the best line-up attack is the likelihood ratio, over the weights, the habits
//! and the count together, and the best linear reconstruction is Wiener's filter.

use anyhow::{Context, Result, bail};
use nalgebra::{DMatrix, DVector};
use rayon::prelude::*;
use tamsin_learn::features::Direction;
use tamsin_learn::ridge::Member;
use tamsin_records::Row;

use crate::Args;
use crate::world::{Lab, Records, Stays, mean, noise, shuffled, spread};

type Matrix = DMatrix<f64>;
type Vector = DVector<f64>;

/// A site, the septic stays of which it erases one, and the attacker's own stays of the same kind.
pub struct Scene<'a> {
    pub site: Stays<'a>,
    pub line_up: Stays<'a>,
    pub attackers: Stays<'a>,
}

/// How well an attack did, on average over the line-up.
#[derive(Clone, Copy, Debug)]
pub struct Success {
    /// The percentage of erased patients that it picked, knowing the whole line-up's records.
    pub picked: f64,
    /// The cosine between its guess at a patient's mean terms, knowing none of their records, and
    /// the truth. What septic stays have in common is taken from both, so a blind guess scores 0.
    pub rebuilt: f64,
}

pub fn report(args: &Args, lab: &Lab, records: &Records) -> Result<()> {
    let Records::Kinds(kinds) = records else {
        bail!("`leak` needs files of records");
    };
    println!(
        "| stays | versions | picks, % | rebuilds | given the site's matrix: picks | rebuilds |"
    );
    for &stays in &args.site_stays {
        for &versions in &args.versions {
            let mut runs = Vec::new();
            for (kind, &seed) in kinds
                .iter()
                .flat_map(|k| args.seeds.iter().map(move |s| (k, s)))
            {
                let scene = Scene::new(shuffled(kind, seed), stays, 100);
                runs.push(scene.attack(lab, versions, seed as usize)?);
            }
            let [own, given] = [0, 1].map(|attacker| {
                let runs = runs.iter().map(|run| run[attacker]);
                let picked = spread(runs.clone().map(|success| success.picked));
                format!("{picked} | {}", spread(runs.map(|success| success.rebuilt)))
            });
            println!("| {stays} | {versions} | {own} | {given} |");
        }
    }
    Ok(())
}

fn is_septic(stay: &[Row]) -> bool {
    stay.iter().any(|row| row.label == Some(true))
}

impl<'a> Scene<'a> {
    pub fn new(mut stays: Stays<'a>, site: usize, line_up: usize) -> Self {
        let line_up = stays
            .extract_if(.., |stay| is_septic(stay))
            .take(line_up)
            .collect();
        Self {
            line_up,
            attackers: stays.split_off(site),
            site: stays,
        }
    }

    /// The success of an attacker who puts its own Gram matrix in the place of the site's, and of
    /// one who is given the site's matrix and exact member, which no real attacker has.
    ///
    /// Each averages this many `versions` on either side. Fresh noise really comes only with other
    /// changes at the site, so that is the worst case: it can account for them all.
    pub fn attack(&self, lab: &Lab, versions: usize, seed: usize) -> Result<[Success; 2]> {
        let site = lab.train(&self.site)?;
        let watch = |checkpoints: &[&[u8]], occasion: [usize; 2]| -> Result<Member> {
            let tally = lab.tally(checkpoints)?;
            let seen = (0..versions).map(|version| {
                let parts = tally.parts(noise(&[seed, occasion[0], occasion[1], version]));
                lab.inspector.member(&parts.shared)
            });
            Ok(average(&seen.collect::<Result<Vec<_>, _>>()?))
        };
        let erase = |(number, stay): (usize, &&[Row])| {
            let before = watch(&[&site, &lab.train(&[stay])?], [number, 0])?;
            Ok([before, watch(&[&site], [number, 1])?])
        };
        let seen: Vec<_> =
            (self.line_up.par_iter().enumerate().map(erase)).collect::<Result<_>>()?;

        let exact = lab
            .inspector
            .member(&lab.tally(&[&site])?.parts([0; 32]).home)?;
        let terms = exact.weights.len();
        let gram = |checkpoint| -> Result<_> {
            Ok(Matrix::from_vec(
                terms,
                terms,
                lab.inspector.gram(checkpoint)?,
            ))
        };
        let (own, true_gram) = (gram(&lab.train(&self.attackers)?)?, gram(&site)?);
        let own = &own * (true_gram[0] / own[0]);
        let attack =
            |gram, member| Ok(self.judge(&Attacker::new(lab, gram, member, versions)?, &seen));
        let (own, given): (Result<_>, Result<_>) =
            rayon::join(|| attack(&own, &seen[0][1]), || attack(&true_gram, &exact));
        Ok([own?, given?])
    }

    fn judge(&self, attacker: &Attacker, seen: &[[Member; 2]]) -> Success {
        let effects = |stays: &[&[Row]]| {
            let (effects, means): (Vec<_>, Vec<_>) =
                stays.par_iter().map(|stay| attacker.effect(stay)).unzip();
            [effects, means].map(|columns| Matrix::from_columns(&columns))
        };
        let [suspects, truths] = effects(&self.line_up);
        // The filter is learned from the attacker's own septic stays.
        let septic: Stays = self
            .attackers
            .iter()
            .copied()
            .filter(|stay| is_septic(stay))
            .collect();
        let [mut known, mut known_means] = effects(&septic);
        let (usual, usual_means) = (centre(&mut known), centre(&mut known_means));
        let kernel = known.transpose() * &known + diagonal(septic.len(), septic.len() as f64);
        let kernel = kernel.cholesky().expect("it is positive definite");

        let findings = seen.iter().enumerate().map(|(erased, [before, after])| {
            let change = attacker.change(before, after);
            let likelihood = |suspect: &usize| {
                let hours = self.line_up[*suspect].len();
                let misfit = (&change - suspects.column(*suspect)).norm_squared();
                chance_of_counts(before.records, after.records, hours).ln() - misfit / 2.0
            };
            let suspect = (0..seen.len()).max_by(|a, b| likelihood(a).total_cmp(&likelihood(b)));
            let guess = &known_means * kernel.solve(&known.tr_mul(&(change - &usual)));
            let truth = truths.column(erased) - &usual_means;
            (
                suspect == Some(erased),
                guess.normalize().dot(&truth.normalize()),
            )
        });
        let (picked, cosines): (Vec<bool>, Vec<f64>) = findings.unzip();
        Success {
            picked: 100.0 * mean(picked.into_iter().map(f64::from)),
            rebuilt: mean(cosines),
        }
    }
}

/// Works in coordinates in which the noise in a difference of members is white.
struct Attacker<'a> {
    lab: &'a Lab,
    /// Its idea of the site's member.
    member: &'a Member,
    /// The terms whose weights are not pinned at zero by a direction.
    active: Vec<usize>,
    /// The inverse of the Gram matrix plus the ridge.
    inverse: Matrix,
    /// The summed weight of the site's records.
    weight: f64,
    whitener: Matrix,
    habit_deviation: f64,
}

impl<'a> Attacker<'a> {
    fn new(lab: &'a Lab, gram: &Matrix, member: &'a Member, versions: usize) -> Result<Self> {
        let directions = lab.inspector.directions();
        let active: Vec<usize> = (0..directions.len())
            .filter(|term| directions[*term] == Direction::Free || member.weights[*term] != 0.0)
            .collect();
        let side = active.len();
        let matrix = gram.select_rows(&active).select_columns(&active);
        let factor = |matrix: Matrix| matrix.cholesky().context("it is not positive definite");
        let inverse =
            factor(matrix + diagonal(side, lab.inspector.ridge(member.records)))?.inverse();

        // Rounding to a byte adds noise of its own.
        let [noise, habit_noise] = lab.inspector.noise(member.records);
        let rounding = |step: f64| step * step / 12.0;
        let step = Vector::from_column_slice(&member.weights).amax() / 127.0;
        let twice = 2.0 / versions as f64;
        let covariance = twice * (noise * noise * &inverse + diagonal(side, rounding(step)));
        let whitener = factor(covariance)?
            .l()
            .solve_lower_triangular(&diagonal(side, 1.0));
        let habit_variance = (habit_noise / gram[0]).powi(2) + rounding(1.0 / 32.0);
        Ok(Self {
            lab,
            member,
            active,
            inverse,
            weight: gram[0],
            whitener: whitener.context("it is singular")?,
            habit_deviation: (twice * habit_variance).sqrt(),
        })
    }

    fn whiten(&self, weights: &Vector, habits: impl Iterator<Item = f64>) -> Vector {
        let mut all: Vec<f64> = (&self.whitener * weights).data.into();
        all.extend(habits.map(|habit| habit / self.habit_deviation));
        Vector::from_vec(all)
    }

    fn weights(&self, member: &Member) -> Vector {
        Vector::from_column_slice(&member.weights).select_rows(&self.active)
    }

    fn change(&self, before: &Member, after: &Member) -> Vector {
        let habits = before.habits.iter().zip(&after.habits).map(|(a, b)| a - b);
        self.whiten(&(self.weights(before) - self.weights(after)), habits)
    }

    /// What holding this stay would do to the site's member, by Woodbury's identity; and the stay's
    /// mean terms, weighted as in the fit.
    fn effect(&self, stay: &[Row]) -> (Vector, Vector) {
        let inspector = &self.lab.inspector;
        let hours: Vec<_> = inspector
            .terms(stay)
            .into_iter()
            .map(Vector::from_vec)
            .collect();
        let (all, labelled) = (Matrix::from_columns(&hours), stay.iter());
        let (weights, targets): (Vec<_>, Vec<_>) =
            labelled.map(|row| inspector.weight_and_target(row)).unzip();
        let (weights, terms) = (Vector::from_vec(weights), all.select_rows(&self.active));
        let errors = Vector::from_vec(targets) - terms.tr_mul(&self.weights(self.member));
        let levers = &self.inverse * &terms;
        let inner = terms.transpose() * &levers + Matrix::from_diagonal(&weights.map(f64::recip));
        let shift = levers
            * inner
                .cholesky()
                .expect("it is positive definite")
                .solve(&errors);

        let means = all * &weights / weights.sum();
        let habits = inspector.habits().iter().zip(&self.member.habits);
        let habits =
            habits.map(|(term, usual)| (means[*term] - usual) * weights.sum() / self.weight);
        (self.whiten(&shift, habits), means)
    }
}

/// A longer stay is likelier to take the coarsened count, which keeps four bits, across a step.
fn chance_of_counts(before: u64, after: u64, hours: usize) -> f64 {
    let step = (1_u64 << after.ilog2().saturating_sub(3)) as f64;
    (1.0 - ((before - after) as f64 - hours as f64).abs() / step).max(1e-9)
}

fn average(members: &[Member]) -> Member {
    let average = |of: fn(&Member) -> &[f64]| {
        let at = |index: usize| mean(members.iter().map(|member| of(member)[index]));
        (0..of(&members[0]).len()).map(at).collect()
    };
    Member {
        records: members[0].records,
        has_seen_sepsis: members[0].has_seen_sepsis,
        weights: average(|member| &member.weights),
        habits: average(|member| &member.habits),
    }
}

fn diagonal(side: usize, value: f64) -> Matrix {
    Matrix::from_diagonal_element(side, side, value)
}

/// Takes the mean column from every column, and returns it.
fn centre(matrix: &mut Matrix) -> Vector {
    let mean = matrix.column_mean();
    matrix
        .column_iter_mut()
        .for_each(|mut column| column -= &mean);
    mean
}
