//! The spread of risks and of missing inputs, for the metrics.
//!
//! Anybody with a token can scrape before and after a prediction, so three rules keep one patient
//! from showing in the difference. See journal/decisions/metrics-of-drift.md.
//!
//! 1. The counters move only once a whole sample of predictions is gathered.
//! 2. A stay counts once an hour, so that one patient who is scored often cannot fill a sample.
//! 3. Each count gets noise, for somebody could fill the rest of a sample with stays of their own.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tamsin_records::{Columns, DEMOGRAPHICS, MEASUREMENT_COUNT, Row};

use crate::metrics::Scrape;

const SAMPLE_SIZE: u64 = 500;
/// The scale of the Laplace noise. One prediction changes the odds of any count by e^(1/5) at most.
const NOISE_SCALE: f64 = 5.0;
const COUNT_A_STAY_EVERY: Duration = Duration::from_secs(3600);
/// Many stays share each slot, so a slot names nobody. This is also the most that count in an hour.
const SLOTS: usize = 4096;
/// A measurement is missing if so many of the stay's last hours have no value of it.
const RECENT_HOURS: u32 = 8;

/// Each band's name, and the risk at which the next begins.
const BANDS: [(&str, f64); 6] = [
    ("0-1%", 0.01),
    ("1-2%", 0.02),
    ("2-5%", 0.05),
    ("5-10%", 0.1),
    ("10-20%", 0.2),
    ("20-100%", f64::INFINITY),
];

pub struct Drift {
    hasher: RandomState,
    /// Whether a stay that hashes to each slot has been counted in this hour.
    taken: [AtomicBool; SLOTS],
    counts: Mutex<Counts>,
}

struct Counts {
    gathering: Tally,
    published: Tally,
}

#[derive(Clone, Debug, PartialEq)]
struct Tally {
    predictions: u64,
    in_band: [u64; BANDS.len()],
    missing: [u64; MEASUREMENT_COUNT],
}

impl Tally {
    const EMPTY: Self = Self {
        predictions: 0,
        in_band: [0; BANDS.len()],
        missing: [0; MEASUREMENT_COUNT],
    };

    fn add_with_noise(&mut self, sample: &Self) {
        self.predictions += sample.predictions;
        let totals = self.in_band.iter_mut().chain(&mut self.missing);
        for (total, &count) in totals.zip(sample.in_band.iter().chain(&sample.missing)) {
            // Prometheus would take a counter that falls for a restart.
            let noisy = (count as f64 + noise()).round();
            *total += noisy.clamp(0.0, sample.predictions as f64) as u64;
        }
    }
}

/// The difference of two exponential draws follows the Laplace distribution.
fn noise() -> f64 {
    let random = getrandom::u64().expect("the system gives random numbers, as TLS needs them too");
    let exponential = |bits: u32| -((f64::from(bits) + 1.0) / 2f64.powi(32)).ln();
    NOISE_SCALE * (exponential(random as u32) - exponential((random >> 32) as u32))
}

impl Default for Drift {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            taken: [const { AtomicBool::new(false) }; SLOTS],
            counts: Mutex::new(Counts {
                gathering: Tally::EMPTY,
                published: Tally::EMPTY,
            }),
        }
    }
}

impl Drift {
    /// Counts the risk of a screened stay, unless that stay has counted in this hour. At a busy site
    /// nearly every call ends after one hash and one read.
    pub fn observe(&self, stay: &[Row], risk: f64) {
        let (Some(first), Some(last)) = (stay.first(), stay.last()) else {
            return;
        };
        // A prediction has no id, but a stay begins in the same way each time that it is sent.
        let opening = stay.iter().find(|row| row.is_measured()).unwrap_or(first);
        let values = opening.values.map(f32::to_bits);
        let slot = &self.taken[self.hasher.hash_one((opening.hour, values)) as usize % SLOTS];
        if slot.load(Ordering::Relaxed) || slot.swap(true, Ordering::Relaxed) {
            return;
        }

        let recent = &stay[stay.partition_point(|row| last.hour - row.hour >= RECENT_HOURS)..];
        let is_missing: [bool; MEASUREMENT_COUNT] = std::array::from_fn(|column| {
            let is_constant = DEMOGRAPHICS.contains(&column);
            let rows = if is_constant { stay } else { recent };
            rows.iter().all(|row| row.values[column].is_nan())
        });
        let Counts {
            gathering,
            published,
        } = &mut *self.counts();
        gathering.predictions += 1;
        gathering.in_band[BANDS.partition_point(|&(_, end)| end <= risk)] += 1;
        for (count, is_missing) in gathering.missing.iter_mut().zip(is_missing) {
            *count += u64::from(is_missing);
        }
        if gathering.predictions == SAMPLE_SIZE {
            published.add_with_noise(&std::mem::replace(gathering, Tally::EMPTY));
        }
    }

    /// Lets every stay count again once an hour, for ever.
    pub async fn keep_hours(&self) {
        loop {
            tokio::time::sleep(COUNT_A_STAY_EVERY).await;
            self.begin_hour();
        }
    }

    pub fn report(&self, scrape: &mut Scrape, columns: &Columns) {
        let published = self.counts().published.clone();
        scrape.counter(
            "sampled_predictions",
            "Predictions in the samples that are complete, with each stay once an hour",
            published.predictions,
        );
        let bands = BANDS.iter().map(|(name, _)| name.to_string());
        scrape.counters(
            "sampled_risks",
            "Sampled predictions by their risk, with noise",
            "band",
            bands.zip(published.in_band),
        );
        let inputs = columns.measurements().map(|column| column.to_string());
        scrape.counters(
            "sampled_missing_inputs",
            "Sampled predictions without a usable value in their last eight hours, with noise",
            "input",
            inputs.zip(published.missing),
        );
    }

    fn begin_hour(&self) {
        for slot in &self.taken {
            slot.store(false, Ordering::Relaxed);
        }
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PULSE: usize = 0;
    const TEMPERATURE: usize = 2;
    const AGE: usize = DEMOGRAPHICS.start;
    /// Noise passes this once in 10^13 draws.
    const NOISE_MAX: u64 = 150;

    /// A stay whose age and temperature are known only from its first hour.
    fn stay(patient: u64, last_hour: u32) -> [Row; 2] {
        let mut rows = [Row::empty(1), Row::empty(last_hour)];
        rows[0].values[AGE] = 60.0;
        rows[0].values[TEMPERATURE] = patient as f32;
        rows[1].values[PULSE] = 80.0;
        rows
    }

    /// What is published after a sample of stays that last until `last_hour`.
    fn sample(last_hour: u32, risk_of: impl Fn(u64) -> f64) -> Tally {
        let drift = Drift::default();
        for patient in 0.. {
            drift.observe(&stay(patient, last_hour), risk_of(patient));
            if drift.counts().published != Tally::EMPTY {
                assert!(patient + 1 >= SAMPLE_SIZE);
                break;
            }
        }
        drift.counts().published.clone()
    }

    #[test]
    fn a_sample_shows_the_bands_of_its_risks_and_the_inputs_that_have_stopped() {
        for (last_hour, without_temperature) in [(8, 0), (9, SAMPLE_SIZE)] {
            let tally = sample(last_hour, |_| 0.02);
            assert_eq!(tally.predictions, SAMPLE_SIZE);
            for (count, expected) in [
                (tally.in_band[1], 0),
                (tally.in_band[2], SAMPLE_SIZE),
                (tally.missing[PULSE], 0),
                (tally.missing[AGE], 0),
                (tally.missing[TEMPERATURE], without_temperature),
            ] {
                assert!(count.abs_diff(expected) <= NOISE_MAX, "{tally:?}");
            }
        }
    }

    #[test]
    fn a_stay_counts_once_an_hour_however_often_it_is_scored() {
        let drift = Drift::default();
        for hours in 1..=2 {
            for last_hour in 2..1000 {
                drift.observe(&stay(1, last_hour), 1.0);
            }
            assert_eq!(drift.counts().gathering.predictions, hours);
            assert_eq!(drift.counts().published, Tally::EMPTY);
            drift.begin_hour();
        }
    }

    #[test]
    fn filling_the_rest_of_a_sample_does_not_reveal_its_one_real_risk() {
        // Without noise, the top band would move exactly when the one real risk is high. With it,
        // that guess is right 55 times in 100, and the bound is ten standard deviations above that.
        let guesses_right = (0..1000).filter(|trial| {
            let is_high = trial % 2 == 0;
            let tally = sample(2, |patient| f64::from(is_high && patient == 0));
            (tally.in_band[BANDS.len() - 1] > 0) == is_high
        });
        assert!(guesses_right.count() < 710);
    }
}
