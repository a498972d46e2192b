//! Scores one hospital's members over its own base.

use std::sync::Arc;

use tamsin_protocol::{Score, roughly};
use tamsin_records::Row;

use crate::blend::{Bundle, log_odds};
use crate::{Combiner, Error, Learner, Members, Model, Seed, Tally};

/// A hospital scores its members on no more patients than this, which bounds the work.
pub const PATIENTS_SCORED_MAX: usize = 2_500;

/// A hospital with no more patients than this has too few to score its members on, or to spare any.
pub const TOO_FEW_PATIENTS: usize = 200;

/// A score's error comes mostly from its septic patients. So a trial of more patients than this judges
/// only one in [`THINNED_TO_ONE_IN`] of the others, which saves two thirds of the work.
const THINNED_FROM: usize = 1_000;
const THINNED_TO_ONE_IN: usize = 4;

/// Whether a hospital's only shard keeps a patient from training, so that its member can be scored on them.
/// `rank` is how many of its patients come before, and `hash` is a hash of the patient's id.
pub fn is_held_out(rank: usize, hash: u64) -> bool {
    rank >= TOO_FEW_PATIENTS && hash.is_multiple_of(10)
}

/// One labelled hour.
struct Hour {
    patient: usize,
    is_septic: bool,
    /// How many hours it stands for.
    weight: f64,
    /// The log-odds that the base gives it, and those that the members give it.
    base: f64,
    members: f64,
}

/// The risks that a base and the members over it give to patients whom they have not seen.
pub struct Trial {
    combiner: Box<dyn Combiner>,
    /// The base alone, and the members alone.
    models: Option<[Arc<dyn Model>; 2]>,
    hours: Vec<Hour>,
    patients: usize,
    /// Of the patients who were never septic, it judges one in this many.
    one_in: usize,
    septic_patients: u64,
}

impl Trial {
    /// A trial on so many `patients`, of a learner that has a base.
    pub fn new(learner: &dyn Learner, patients: usize) -> Self {
        Self {
            combiner: learner.combiner(),
            models: None,
            hours: Vec::new(),
            patients: 0,
            one_in: if patients > THINNED_FROM {
                THINNED_TO_ONE_IN
            } else {
                1
            },
            septic_patients: 0,
        }
    }

    /// Has the next patients judged by the base and the members of these checkpoints, each of which
    /// comes with its shard's number. None of them may have learned from those patients.
    pub fn judge_by<'a>(
        &mut self,
        learner: &dyn Learner,
        base: impl IntoIterator<Item = (u32, &'a [u8])>,
        members: impl IntoIterator<Item = (u32, &'a [u8])>,
    ) -> Result<(), Error> {
        let no_base = || Error::ModelSpec("members are scored over a base".into());
        let base = parts_of(learner.base().ok_or_else(no_base)?.tally(), base)?;
        let members = parts_of(learner.tally(), members)?;
        let shards = (members.shared.len() + members.home.len()) as u32;
        let parts = Bundle {
            base,
            members,
            shards,
            ..Bundle::default()
        }
        .pack();
        let model = self.combiner.combine(&Members::alone(&parts)).model;
        // Members of which none can be served add nothing to the base.
        self.models = model.map(|it| it.weight_ends().unwrap_or([Arc::clone(&it), it]));
        Ok(())
    }

    /// Adds one patient's stays.
    pub fn add(&mut self, stays: &[impl AsRef<[Row]>]) {
        if let Some(models) = self.models.clone() {
            self.add_by(&models, stays);
        }
    }

    /// The same, as judged by these [two ends](Model::weight_ends) of any model.
    pub fn add_by(&mut self, [base, members]: &[Arc<dyn Model>; 2], stays: &[impl AsRef<[Row]>]) {
        let patient = self.patients;
        self.patients += 1;
        let mut rows = stays.iter().flat_map(AsRef::as_ref);
        let weight = match rows.any(|row| row.label == Some(true)) {
            true => 1.0,
            false if patient.is_multiple_of(self.one_in) => self.one_in as f64,
            false => return,
        };
        let first = self.hours.len();
        for stay in stays.iter().map(AsRef::as_ref).filter(|it| !it.is_empty()) {
            let risks = std::iter::zip(base.risks(stay), members.risks(stay));
            for (row, (base, members)) in stay.iter().zip(risks) {
                let label = row.label.filter(|_| row.is_measured());
                self.hours.extend(label.map(|is_septic| Hour {
                    patient,
                    is_septic,
                    weight,
                    base: log_odds(base),
                    members: log_odds(members),
                }));
            }
        }
        self.septic_patients += u64::from(self.hours[first..].iter().any(|hour| hour.is_septic));
    }

    /// The gains with their standard errors, by DeLong's method. A patient's hours are alike, so the
    /// errors count patients and not hours. The hospital has so many `records` in all.
    pub fn score(&self, records: u64) -> Score {
        let total = |is_septic| -> f64 {
            let hours = self.hours.iter().filter(|hour| hour.is_septic == is_septic);
            hours.map(|hour| hour.weight).sum()
        };
        let totals = [total(false), total(true)];
        let mut score = Score {
            records: roughly(records),
            ..Score::default()
        };
        if totals.contains(&0.0) {
            return score;
        }
        score.septic_patients = roughly(self.septic_patients);
        let of_base = self.placements(0.0, totals);
        for (place, share) in Score::SHARES.into_iter().enumerate() {
            let of_mix = self.placements(share, totals);
            let changes = || {
                let changes = std::iter::zip(&of_mix, &of_base).map(|(mix, base)| mix - base);
                self.hours.iter().zip(changes)
            };
            let part = |hour: &Hour| hour.weight / totals[usize::from(hour.is_septic)];
            let septic = changes().filter(|(hour, _)| hour.is_septic);
            let gain: f64 = septic.map(|(hour, change)| part(hour) * change).sum();
            let mut pulls = vec![0.0; self.patients];
            for (hour, change) in changes() {
                pulls[hour.patient] += part(hour) * (change - gain);
            }
            let error = pulls.iter().map(|pull| pull * pull).sum::<f64>().sqrt();
            score.gains[place] = libm::round(1000.0 * gain) as i16;
            score.errors[place] = libm::round(1000.0 * error) as u16;
        }
        score
    }

    /// For each hour, the share of the hours with the other label that the mix ranks rightly against it.
    fn placements(&self, share: f64, [healthy, septic]: [f64; 2]) -> Vec<f64> {
        let mixed = |hour: &Hour| hour.base + share * (hour.members - hour.base);
        let mut rising = Vec::from_iter(self.hours.iter().map(mixed).zip(0..));
        rising.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let (mut placements, mut below) = (vec![0.0; self.hours.len()], [0.0; 2]);
        for tied in rising.chunk_by(|a, b| a.0 == b.0) {
            let before = below;
            let hours = || tied.iter().map(|&(_, place)| (place, &self.hours[place]));
            for (_, hour) in hours() {
                below[usize::from(hour.is_septic)] += hour.weight;
            }
            // A tie counts half.
            for (place, hour) in hours() {
                let place: usize = place;
                placements[place] = match hour.is_septic {
                    true => (before[0] + below[0]) / 2.0 / healthy,
                    false => 1.0 - (before[1] + below[1]) / 2.0 / septic,
                };
            }
        }
        placements
    }
}

fn parts_of<'a>(
    mut tally: Box<dyn Tally>,
    checkpoints: impl IntoIterator<Item = (u32, &'a [u8])>,
) -> Result<tamsin_protocol::Parts, Error> {
    for (shard, checkpoint) in checkpoints {
        tally.insert(shard, checkpoint)?;
    }
    // A hospital serves itself without noise, so the seed makes no difference.
    Ok(tally.parts(Seed::default()))
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::*;
    use crate::{default_spec, learner, metrics};

    /// A trial of 400 patients with five like hours each, whose members know more than the base.
    fn trial(random: &mut ChaCha8Rng) -> Trial {
        let mut trial = Trial::new(&*learner(&default_spec("ridge", 1).unwrap()).unwrap(), 0);
        let mut noise = || f64::from(random.next_u32() % 40) / 10.0;
        for patient in 0..400_usize {
            let is_septic = patient.is_multiple_of(5);
            let [base, members] = [1.0, 2.0].map(|sign| sign * f64::from(is_septic) + noise());
            trial.hours.extend((0..5).map(|_| Hour {
                patient,
                is_septic,
                weight: 1.0,
                base,
                members,
            }));
        }
        (trial.patients, trial.septic_patients) = (400, 80);
        trial
    }

    #[test]
    fn a_gain_is_the_difference_of_two_areas_and_its_error_is_how_far_samples_scatter() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut gains, mut errors) = (Vec::new(), 0.0);
        for trial in (0..200).map(|_| trial(&mut random)) {
            let auroc = |share: f64| {
                let mixed = |it: &Hour| (it.base + share * (it.members - it.base), it.is_septic);
                1000.0 * metrics::areas(trial.hours.iter().map(mixed)).unwrap().auroc
            };
            let score = trial.score(1);
            for (share, gain) in Score::SHARES.into_iter().zip(score.gains) {
                assert!((f64::from(gain) - (auroc(share) - auroc(0.0))).abs() < 0.51);
            }
            gains.push(f64::from(score.gains[5]));
            errors += f64::from(score.errors[5]) / 200.0;
        }
        let mean = gains.iter().sum::<f64>() / 200.0;
        let scatter = (gains.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / 199.0).sqrt();
        assert!((errors / scatter - 1.0).abs() < 0.15, "{errors} {scatter}");
    }
}
