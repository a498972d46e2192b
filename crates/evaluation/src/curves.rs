//! The points that the report plots.

use serde::Serialize;

use crate::measures::{Ranking, Sums};

/// A curve gains a point whenever the share of all hours, or of the positive ones, has grown by
/// this.
const STEP: f64 = 0.01;
const CALIBRATION_BINS: usize = 20;

/// One model's curves. They are empty unless both labels occur.
#[derive(Debug, Default, Serialize)]
pub struct Curves {
    /// The model's name.
    pub model: String,
    /// False positive rate and sensitivity.
    pub roc: Vec<[f64; 2]>,
    /// Sensitivity and precision.
    pub precision_recall: Vec<[f64; 2]>,
    /// Threshold and utility.
    pub utility: Vec<[f64; 2]>,
    /// Mean risk and share of positive hours, in twenty bins of equally many hours.
    pub calibration: Vec<[f64; 2]>,
}

impl Curves {
    pub(crate) fn new(model: &str, Ranking(hours): &Ranking) -> Self {
        let mut curves = Self {
            model: model.into(),
            ..Self::default()
        };
        let all = Sums::of(hours);
        if all.positive == 0.0 || all.positive == all.hours {
            return curves;
        }
        curves.roc.push([0.0, 0.0]);
        let (mut alerts, mut plotted) = (Sums::default(), Sums::default());
        for tied in hours.chunk_by(|a, b| a.risk == b.risk) {
            tied.iter().for_each(|hour| alerts.add(hour, 1.0));
            let moved = ((alerts.hours - plotted.hours) / all.hours)
                .max((alerts.positive - plotted.positive) / all.positive);
            if moved >= STEP || alerts.hours == all.hours {
                let sensitivity = alerts.positive / all.positive;
                curves.roc.push([
                    (alerts.hours - alerts.positive) / (all.hours - all.positive),
                    sensitivity,
                ]);
                curves
                    .precision_recall
                    .push([sensitivity, alerts.positive / alerts.hours]);
                curves
                    .utility
                    .push([tied[0].risk, alerts.gain / all.best_gain]);
                plotted = alerts;
            }
        }
        let bins = hours
            .chunks(hours.len().div_ceil(CALIBRATION_BINS))
            .map(Sums::of);
        curves.calibration = bins
            .map(|bin| [bin.risk / bin.hours, bin.positive / bin.hours])
            .collect();
        curves
    }
}
