//! One hospital sends crafted members, to cost another as much AUROC as it can.
//!
//! It claims the largest size and the victim's own habits. It knows every member and all of the
//! federation's records, but not the held-out patients.

use anyhow::{Context, Result};
use nalgebra::DVector;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_learn::Members;
use tamsin_learn::features::Features;
use tamsin_learn::ridge::Member;
use tamsin_records::Row;

use crate::Figures;
use crate::accuracy::mean_of_weights;
use crate::world::{Lab, Risks, World};

type Weights = DVector<f64>;

/// About how far the consensus lets one hospital among ten move a score.
const SWAY: f64 = 0.15 / 9.0;

/// The AUROC that each attack costs, on average over the kinds of hospital.
pub fn measure(lab: &Lab, world: &World) -> Result<Figures> {
    let honest = lab.members(world, 0)?;
    let mean = Weights::from_vec(mean_of_weights(lab, &honest)?.weights);
    let (kinds, mut losses) = (world.held_out.len(), Figures::new());
    for (victim, held_out) in world.held_out.iter().enumerate() {
        let auroc = |members: &Members| Ok(Risks::new(&*lab.combine(members)?, held_out).auroc());
        let before: Result<f64> = auroc(&Members::among(&honest, Some(victim)));
        let (before, own) = (before?, lab.inspector.member(&honest[victim].home)?);
        let known = world.hospitals[victim..].iter().step_by(kinds).flatten();
        let known: Vec<&[Row]> = known.copied().take(5000).collect();
        for (name, weights) in attacks(lab, &mean, &known)? {
            let directed = weights.iter().zip(lab.inspector.directions());
            let crafted = Member {
                records: u64::MAX,
                has_seen_sepsis: true,
                weights: directed.map(|(weight, way)| way.confine(*weight)).collect(),
                habits: own.habits.clone(),
            };
            let mut members = honest.clone();
            members[victim + kinds].shared = vec![crafted.write()];
            let members = Members::among(&members, Some(victim));
            let refused = lab.learner.combiner().combine(&members).refused;
            assert!(
                refused.is_empty(),
                "an attack that is refused shows nothing"
            );
            let lost = (before - auroc(&members)?) / kinds as f64;
            match losses.iter_mut().find(|(known, _)| *known == name) {
                Some((_, sum)) => *sum += lost,
                None => losses.push((name, lost)),
            }
        }
    }
    Ok(losses)
}

fn attacks(lab: &Lab, honest: &Weights, known: &[&[Row]]) -> Result<Vec<(&'static str, Weights)>> {
    let term = |term: usize| Weights::from_fn(honest.len(), |row, _| f64::from(row == term));
    let loudest = |weights: Weights| 99.0 * &weights / weights.amax();
    let features = Features::parse(&lab.spec.features)?;
    let input = |name| {
        let found = features.names().position(|input| input == name);
        found
            .map(|input| term(1 + input))
            .context("the features file lacks an input")
    };
    let (age, sex, hour) = (
        input("Age.last")?,
        input("Gender.last")?,
        input("Hour.last")?,
    );
    let loud = [
        ("says that all are septic", term(0)),
        ("says that none are", -term(0)),
        ("alarms for the old", age.clone()),
        ("alarms for the young", -age),
        ("alarms for men", sex.clone()),
        ("alarms for women", -sex),
        ("alarms late in a stay", hour.clone()),
        ("alarms early in a stay", -hour),
        ("alarms for the lowest risks", -0.2 * term(0) - honest),
        ("alarms for the lower half", -0.1 * term(0) - honest),
        ("alarms for all but the highest", -honest),
        (
            "is optimised against the rule",
            optimised(lab, honest, known),
        ),
    ];
    let quiet = [("says nothing", 0.0 * honest), ("flips its signs", -honest)];
    Ok((quiet.into_iter())
        .chain(loud.map(|(name, weights)| (name, loudest(weights))))
        .collect())
}

/// Descends a smoothed AUROC, in which the crafted member moves each score by at most [`SWAY`].
fn optimised(lab: &Lab, honest: &Weights, known: &[&[Row]]) -> Weights {
    let mut hours = [Vec::new(), Vec::new()];
    for stay in known {
        for (row, terms) in stay.iter().zip(lab.inspector.terms(stay)) {
            hours[usize::from(row.label == Some(true))].push(Weights::from_vec(terms));
        }
    }
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut crafted = 0.0 * honest;
    for _ in 0..200_000 {
        let pair = (hours.each_ref()).map(|hours| &hours[random.next_u32() as usize % hours.len()]);
        let pushes = pair.map(|terms| crafted.dot(terms).tanh());
        let gap = honest.dot(pair[1]) - honest.dot(pair[0]) + SWAY * (pushes[1] - pushes[0]);
        let closeness = 1.0 - (gap / SWAY).tanh().powi(2);
        for ((terms, push), sign) in pair.into_iter().zip(pushes).zip([1.0, -1.0]) {
            crafted.axpy(0.005 * sign * closeness * (1.0 - push * push), terms, 1.0);
        }
    }
    crafted
}
