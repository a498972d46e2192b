//! The merged model: one weight for each term, and the link from their sum to a probability.

use std::sync::Arc;

use tamsin_records::Row;

use super::Form;
use super::basis::ONE;
use crate::{Driver, Model};

/// Far beyond any weight or spread that records produce, since scores lie mostly between 0 and 1.
const MAGNITUDE_MAX: f64 = 100.0;
/// Keeps the link rising, and risks off 0 and 1, when the score hardly varies.
const SPREAD_MIN: f64 = 0.01;
const LOG_ODDS_MAX: f64 = 30.0;

/// What a merge finds. A score is `base` plus the weighted terms, and estimates the chance that an
/// hour is septic in a world where septic hours are `septic_weight` times as common.
pub(super) struct Fit {
    /// The mean score.
    pub base: f64,
    /// The scores' standard deviation.
    pub spread: f64,
    pub weights: Vec<f64>,
}

impl Fit {
    pub fn is_sane(&self) -> bool {
        let bounded = self
            .weights
            .iter()
            .chain([&self.spread])
            .all(|number| number.abs() <= MAGNITUDE_MAX);
        bounded && self.base > 0.0 && self.base < 1.0
    }
}

pub(super) struct Scorer {
    pub form: Arc<Form>,
    pub fit: Fit,
}

impl Scorer {
    fn log_odds(&self, inputs: &[f32]) -> f64 {
        let Fit {
            base,
            spread,
            ref weights,
        } = self.fit;
        let mut terms = Vec::with_capacity(weights.len());
        self.form.basis.expand(inputs, &mut terms);
        let sum: f64 = terms
            .iter()
            .zip(weights)
            .map(|(term, weight)| f64::from(*term) * weight)
            .sum();
        let score = base + sum / f64::from(ONE);

        // The odds are score / (1 - score), but a linear score strays past 0 and 1. So each side is
        // eased off zero, over a distance in proportion to the spread and to that side's share.
        let ease = |side: f64, share: f64| {
            let distance = spread.max(SPREAD_MIN) * share;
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
