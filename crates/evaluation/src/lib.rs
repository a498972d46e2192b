//! Judges models on held-out patients, and writes the report.
//!
//! A [`Cohort`] is the patients and their groups. [`evaluate`] scores each model's risks on it,
//! with intervals from resampling whole patients, since one patient's hours are far from
//! independent.

mod cohort;
mod curves;
mod measures;
mod pooled;
mod report;
#[cfg(test)]
mod tests;
mod utility;
mod weights;

use std::collections::BTreeMap;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use self::cohort::Group;
pub use self::cohort::{Cohort, Overlap};
pub use self::curves::Curves;
pub use self::measures::Measure;
use self::measures::{Ranking, Values};
pub use self::pooled::{train_pooled, train_whole};
pub use self::weights::{Weighing, WeightFindings, weigh};

/// How to judge.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Settings {
    /// An hour with at least this risk raises an alert.
    pub threshold: f64,
    /// How many times the patients are resampled.
    pub resamples: u32,
}

/// A model's answers.
pub struct Scored {
    /// What the report calls it.
    pub name: String,
    /// A risk for each row of each of the cohort's stays, in order.
    pub risks: Vec<f64>,
}

/// A value and its 95% interval.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// On the patients as they are.
    pub value: f64,
    /// The 2.5th and 97.5th percentiles over the resamples; none if many of them lack a value.
    pub interval: Option<[f64; 2]>,
}

/// Estimates by measure. One that is undefined, such as the AUROC of a group without sepsis, is
/// left out.
pub type Estimates = BTreeMap<Measure, Estimate>;

/// All the findings.
#[derive(Debug, Serialize)]
pub struct Evaluation {
    /// The version that was served.
    pub model_version: String,
    /// How it was judged.
    #[serde(flatten)]
    pub settings: Settings,
    /// Whether the patients are really held out.
    pub overlap: Overlap,
    /// Everyone first, then by hospital, sex and age.
    pub groups: Vec<GroupFindings>,
    /// For each model, on everyone.
    pub curves: Vec<Curves>,
    /// The last model at several weights of its members, if the caller has added that.
    #[serde(flatten)]
    pub weighing: Option<Weighing>,
}

/// The findings on some of the patients.
#[derive(Debug, Serialize)]
pub struct GroupFindings {
    /// "all", "hospital", "sex" or "age".
    pub by: &'static str,
    /// Which of those.
    pub name: String,
    /// How many patients.
    pub patients: usize,
    /// How many of them became septic.
    pub septic_patients: usize,
    /// How many hours.
    pub records: usize,
    /// In the order given.
    pub models: Vec<ModelFindings>,
}

/// One model's findings on one group.
#[derive(Debug, Serialize)]
pub struct ModelFindings {
    /// The model's name.
    pub model: String,
    /// Its own values.
    #[serde(flatten)]
    pub estimates: Estimates,
    /// The first model's values less this one's, both on the same resamples. Empty for the first
    /// itself.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub first_minus_this: Estimates,
}

impl ModelFindings {
    /// This model's value less the first one's, both on the same resamples.
    pub fn gain_over_first(&self, measure: Measure) -> Option<Estimate> {
        let loss = self.first_minus_this.get(&measure)?;
        Some(Estimate {
            value: -loss.value,
            interval: loss.interval.map(|[low, high]| [-high, -low]),
        })
    }
}

/// Judges models; the others are compared with the first. The same arguments give the same
/// findings.
pub fn evaluate(
    cohort: &Cohort,
    model_version: String,
    models: &[Scored],
    settings: Settings,
) -> Evaluation {
    let groups = cohort.groups();
    let curves =
        |model: &Scored| Curves::new(&model.name, &Ranking::new(cohort, &groups[0], &model.risks));
    Evaluation {
        model_version,
        settings,
        overlap: cohort.overlap,
        groups: groups
            .par_iter()
            .map(|group| judge(cohort, group, models, settings))
            .collect(),
        curves: models.iter().map(curves).collect(),
        weighing: None,
    }
}

fn judge(cohort: &Cohort, group: &Group, models: &[Scored], settings: Settings) -> GroupFindings {
    let rankings: Vec<_> = models
        .iter()
        .map(|model| Ranking::new(cohort, group, &model.risks))
        .collect();
    // The first draw is the patients as they are.
    let draw = |number: u32| -> Vec<Values> {
        let weights = if number == 0 {
            vec![1; group.patients]
        } else {
            resample(group.patients, number)
        };
        rankings
            .iter()
            .map(|ranking| ranking.measure(&weights, settings.threshold))
            .collect()
    };
    let draws: Vec<_> = (0..=settings.resamples).into_par_iter().map(draw).collect();
    let findings = |(index, model): (usize, &Scored)| ModelFindings {
        model: model.name.clone(),
        estimates: estimates(&draws, |draw, measure| draw[index].get(&measure).copied()),
        first_minus_this: estimates(&draws, |draw, measure| {
            Some(draw[0].get(&measure)? - draw[index].get(&measure)?).filter(|_| index > 0)
        }),
    };
    GroupFindings {
        by: group.by,
        name: group.name.clone(),
        patients: group.patients,
        septic_patients: group.septic_patients,
        records: group.records.len(),
        models: models.iter().enumerate().map(findings).collect(),
    }
}

/// How often each patient comes up when as many are drawn with replacement.
fn resample(patients: usize, seed: u32) -> Vec<u32> {
    let mut random = ChaCha8Rng::seed_from_u64(seed.into());
    let mut weights = vec![0; patients];
    (0..patients).for_each(|_| weights[(random.next_u64() % patients as u64) as usize] += 1);
    weights
}

fn estimates(draws: &[Vec<Values>], read: impl Fn(&[Values], Measure) -> Option<f64>) -> Estimates {
    let estimate = |measure| {
        let mut values: Vec<f64> = draws[1..]
            .iter()
            .filter_map(|draw| read(draw, measure))
            .collect();
        values.sort_by(f64::total_cmp);
        let tail = values.len() / 40;
        // With a handful of septic patients, resamples that miss them all have no value, and the
        // rest mislead.
        let enough = tail > 0 && values.len() + tail >= draws.len() - 1;
        let interval = enough.then(|| [values[tail], values[values.len() - 1 - tail]]);
        Some((
            measure,
            Estimate {
                value: read(&draws[0], measure)?,
                interval,
            },
        ))
    };
    Measure::ALL.into_iter().filter_map(estimate).collect()
}
