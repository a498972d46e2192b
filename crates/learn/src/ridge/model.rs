//! The model that one hospital serves: the members' scores, their consensus, and the link from that
//! to a probability.
//!
//! A score is [`Form::base`] plus the weighted terms. It estimates the chance that an hour is
//! septic in a world where septic hours are `septic_weight` times as common. Scores are averaged
//! before the link, because the link is convex and would turn the members' noise into risk.

use std::sync::Arc;

use pulp::{Simd, WithSimd};
use tamsin_records::Row;

use super::Form;
use super::basis::ONE;
use super::member::Member;
use crate::consensus::{self, Opinion};
use crate::{Driver, Model};

/// How many scores a prediction works out, side by side. So 400 hospitals cost no more than 32.
pub(super) const SEATS: usize = 32;

/// No score counts as further than this from the median. A longer reach helps a liar, and a shorter
/// one wastes honest members and makes alerts less steady.
const REACH: f64 = 0.2;
/// The link bends over this distance, shared between its two ends. It is about the scores' spread.
const EASE: f64 = 0.25;
const LOG_ODDS_MAX: f64 = 30.0;

pub(super) struct Scorer {
    form: Arc<Form>,
    /// For each term, its weight at each seat.
    weights: Vec<[f32; SEATS]>,
    /// How much each occupied seat counts.
    votes: Vec<f64>,
}

impl Scorer {
    /// Each seat takes the weighted mean of the members given for it. There is at least one.
    pub fn new(form: Arc<Form>, seats: &[Vec<(f64, &Member)>]) -> Self {
        let mut weights = vec![[0.0; SEATS]; form.basis.width()];
        let mut votes = Vec::new();
        for (seat, members) in seats.iter().enumerate() {
            let vote: f64 = members.iter().map(|(weight, _)| weight).sum();
            for (weight, member) in members {
                let share = weight / vote / f64::from(ONE);
                for (sums, weight) in weights.iter_mut().zip(&member.weights) {
                    sums[seat] += (share * weight) as f32;
                }
            }
            votes.push(vote);
        }
        Self {
            form,
            weights,
            votes,
        }
    }

    fn log_odds(&self, inputs: &[f32]) -> f64 {
        let mut terms = Vec::with_capacity(self.weights.len());
        self.form.basis.expand(self.form.arch, inputs, &mut terms);
        let sums = self.form.arch.dispatch(Sums(&terms, &self.weights));
        let base = self.form.base();
        let opinion = |(weight, sum): (&f64, f32)| Opinion {
            weight: *weight,
            value: base + f64::from(sum),
        };
        let mut opinions: Vec<_> = self.votes.iter().zip(sums).map(opinion).collect();
        let reach = |median, slack| [median - slack * REACH, median + slack * REACH];
        let score = consensus::mean(&mut opinions, reach).expect("a model has a member");

        // The odds are score / (1 - score), but a linear score strays past 0 and 1. So each side is
        // eased off zero, over a distance in proportion to that side's share.
        let ease = |side: f64, share: f64| {
            let distance = EASE * share;
            side.max(0.0) + distance * libm::log1p(libm::exp(-(side.abs() / distance).min(600.0)))
        };
        let odds = ease(score, base)
            / ease(1.0 - score, 1.0 - base)
            / f64::from(self.form.settings.septic_weight);
        libm::log(odds).clamp(-LOG_ODDS_MAX, LOG_ODDS_MAX)
    }

    fn probability(&self, inputs: &[f32]) -> f64 {
        1.0 / (1.0 + libm::exp(-self.log_odds(inputs)))
    }
}

impl Model for Scorer {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.probability(&self.form.features.last(stay))
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        let mut risks = Vec::with_capacity(stay.len());
        self.form
            .features
            .each(stay, |_, inputs| risks.push(self.probability(inputs)));
        risks
    }

    /// Compares the hour with one in which a signal is normal and has not called for measuring.
    fn drivers(&self, stay: &[Row]) -> Vec<Driver> {
        let inputs = self.form.features.last(stay);
        let log_odds = self.log_odds(&inputs);
        let signals = self.form.features.signals().map(|(name, summaries)| {
            let mut without = inputs.clone();
            without[summaries].fill(0.0);
            Driver {
                measurement: name.into(),
                effect: log_odds - self.log_odds(&without),
            }
        });
        let mut drivers: Vec<_> = signals.filter(|driver| driver.effect != 0.0).collect();
        drivers.sort_by(|a, b| b.effect.abs().total_cmp(&a.effect.abs()));
        drivers
    }
}

/// The weighted sum of some terms at every seat. Each has a vector lane to itself, so it rounds
/// alike whatever the width of the processor's vectors.
struct Sums<'a>(&'a [f32], &'a [[f32; SEATS]]);

impl WithSimd for Sums<'_> {
    type Output = [f32; SEATS];

    // Inlined so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn with_simd<S: Simd>(self, _: S) -> Self::Output {
        let mut sums = [0.0; SEATS];
        for (term, weights) in self.0.iter().zip(self.1) {
            for seat in 0..SEATS {
                sums[seat] += term * weights[seat];
            }
        }
        sums
    }
}
