//! Erases each of a line-up of patients in turn from one site, and attacks the difference.

use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use tamsin_learn::{Learner, Tally};
use tamsin_protocol::{Contribution, Digest, Manifest};
use tamsin_records::Row;

use crate::moments::{Moments, add, apart_from, cosine, dot, model};

/// The attacker is given whichever of these settings of the filter does best, or no filter.
const FILTER_FLOORS: [f64; 3] = [0.01, 0.1, 1.0];

/// A federation in which one site is about to erase a patient.
pub struct Scene {
    learner: Arc<dyn Learner>,
    /// The site's checkpoint after the erasure, and its count of records.
    site: (Vec<u8>, u64),
    /// All other sites as one, which has as much noise as they have together.
    others: Arc<Contribution>,
}

/// How well an attack did, on average over the line-up.
#[derive(Clone, Copy, Debug)]
pub struct Success {
    /// The share of erased patients that it picked out of the line-up, knowing everyone's records.
    pub picked: f64,
    /// The cosine between its guess at a patient's mean terms, knowing no records, and the truth.
    /// What all patients have in common is left out of both, so a blind guess scores about 0.
    pub rebuilt: f64,
}

/// What an attack made of one erasure: a suspect, and a guess at the mean terms up to scale.
type Finding = (usize, Vec<f64>);

impl Scene {
    pub fn new(learner: Arc<dyn Learner>, site: &[&[Row]], others: &[&[Row]]) -> Result<Self> {
        let mut tally = learner.tally();
        tally.insert(0, &train(&*learner, others)?)?;
        let others = contribute(&*tally, rows(others), &[]);
        Ok(Self {
            site: (train(&*learner, site)?, rows(site)),
            others,
            learner,
        })
    }

    /// The success of a hub, and then of another hospital.
    ///
    /// Each sees the site `copies` times before the erasure and as many after, with fresh noise
    /// each time. Fresh noise really comes only with other changes, so that is the worst case: it
    /// knows them all.
    pub fn attack(&self, line_up: &[&[Row]], copies: usize) -> Result<[Success; 2]> {
        let checkpoints = line_up
            .iter()
            .map(|stay| train(&*self.learner, &[stay]))
            .collect::<Result<Vec<_>>>()?;
        let suspects: Vec<_> = checkpoints
            .iter()
            .map(|checkpoint| Moments::of_checkpoint(checkpoint))
            .collect();
        let mut world = Moments::of_contribution(&self.others.parts);
        add(&mut world.0, 1.0, &Moments::of_checkpoint(&self.site.0).0);

        let erase = |(number, checkpoint): (usize, &Vec<u8>)| {
            let before = self.watch(
                Some((checkpoint, line_up[number].len())),
                copies,
                [number, 0],
            )?;
            let after = self.watch(None, copies, [number, 1])?;
            Ok((
                as_hub(&before, &after, &world, &suspects),
                as_hospital(&before, &after, &world, &suspects),
            ))
        };
        let findings = checkpoints
            .par_iter()
            .enumerate()
            .map(erase)
            .collect::<Result<(Vec<_>, Vec<_>)>>()?;
        Ok([findings.0, findings.1].map(|findings| judge(&findings, &world, &suspects)))
    }

    /// Averages what the site sends, and what is served, while it holds `patient` or does not.
    fn watch(
        &self,
        patient: Option<(&[u8], usize)>,
        copies: usize,
        occasion: [usize; 2],
    ) -> Result<View> {
        let (mut tally, mut rows) = (self.learner.tally(), self.site.1);
        tally.insert(0, &self.site.0)?;
        if let Some((checkpoint, hours)) = patient {
            tally.insert(1, checkpoint)?;
            rows += hours as u64;
        }
        let (mut merger, share) = (self.learner.merger(), 1.0 / copies as f64);
        let mut view = View {
            sent: Moments(Vec::new()),
            base: 0.0,
            weights: Vec::new(),
        };
        for copy in 0..copies {
            let contribution = contribute(&*tally, rows, &[occasion[0], occasion[1], copy]);
            let sent = Moments::of_contribution(&contribution.parts);
            let (base, weights) = model(&merger.merge(&[contribution, self.others.clone()])?);
            for (mean, seen) in [(&mut view.sent.0, sent.0), (&mut view.weights, weights)] {
                mean.resize(seen.len(), 0.0);
                add(mean, share, &seen);
            }
            view.base += share * base;
        }
        Ok(view)
    }
}

/// A hub sees all of this, and a hospital only the model.
struct View {
    sent: Moments,
    base: f64,
    weights: Vec<f64>,
}

/// The difference is the patient's own moments plus white noise, so the nearest suspect is the
/// likeliest.
fn as_hub(before: &View, after: &View, world: &Moments, suspects: &[Moments]) -> Finding {
    let mut difference = before.sent.clone();
    add(&mut difference.0, -1.0, &after.sent.0);
    let nearness =
        |suspect: &Moments| 2.0 * dot(&difference.0, &suspect.0) - dot(&suspect.0, &suspect.0);
    // Every hour leans the way of the average hour, so this draws the patient's terms out of the
    // noise.
    (
        best(suspects.iter().map(nearness)),
        difference.times(&world.totals()),
    )
}

/// Undoes the solve, which leaves the patient's terms times their errors. A real hospital would
/// have to estimate the federation's moments; this one is given them.
fn as_hospital(before: &View, after: &View, world: &Moments, suspects: &[Moments]) -> Finding {
    let View { base, weights, .. } = after;
    let ridge = dot(&world.pull(*base, weights), weights) / dot(weights, weights);
    let mut change = before.weights.clone();
    add(&mut change, -1.0, weights);
    let mut pull = world.times(&change)[..change.len()].to_vec();
    add(&mut pull, ridge, &change);

    // The base moves too, which pulls along the average hour.
    let average = world.totals();
    let pull = apart_from(pull, &average);
    let nearness = |suspect: &Moments| {
        let expected = apart_from(suspect.pull(*base, weights), &average);
        2.0 * dot(&pull, &expected) - dot(&expected, &expected)
    };
    (best(suspects.iter().map(nearness)), pull)
}

fn judge(findings: &[Finding], world: &Moments, suspects: &[Moments]) -> Success {
    let (average, terms) = (world.totals(), world.side() - 1);
    let own = |vector: &[f64]| apart_from(vector[..terms].to_vec(), &average);
    let rebuilt = |floor: Option<f64>| {
        let cosines = findings
            .par_iter()
            .zip(suspects)
            .map(|((_, guess), patient)| {
                let guess = floor.map_or_else(
                    || own(guess),
                    |floor| own(&world.filter(&own(guess), floor)),
                );
                // A hospital cannot tell the sign, so we give it away.
                cosine(&guess, &own(&patient.totals())).abs()
            });
        cosines.sum::<f64>() / suspects.len() as f64
    };
    let picked = findings
        .iter()
        .enumerate()
        .filter(|(patient, (suspect, _))| patient == suspect)
        .count();
    Success {
        picked: picked as f64 / suspects.len() as f64,
        rebuilt: FILTER_FLOORS
            .map(Some)
            .into_iter()
            .map(rebuilt)
            .fold(rebuilt(None), f64::max),
    }
}

fn best(scores: impl Iterator<Item = f64>) -> usize {
    scores
        .enumerate()
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .map_or(0, |(index, _)| index)
}

fn rows(stays: &[&[Row]]) -> u64 {
    stays.iter().map(|stay| stay.len() as u64).sum()
}

fn train(learner: &dyn Learner, stays: &[&[Row]]) -> Result<Vec<u8>> {
    Ok(learner.train(learner.start([0; 32])?, stays, [0; 32])?)
}

fn contribute(tally: &dyn Tally, rows: u64, occasion: &[usize]) -> Arc<Contribution> {
    let manifest = Manifest {
        spec: Digest::default(),
        shards: Vec::new(),
        rows_serving: rows,
        rows_held: rows,
    };
    let noise = Digest::of("differencing", &[format!("{occasion:?}").as_bytes()]);
    Arc::new(Contribution {
        manifest,
        parts: tally.parts(noise.0),
    })
}
