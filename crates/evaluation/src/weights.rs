//! Compares weights of the members with the base alone, and suggests one.

use std::fmt;

use serde::Serialize;
use tamsin_learn::blend::between;

use crate::{Cohort, Estimate, Measure, ModelFindings, Scored, Settings, judge};

/// The first is the base alone, with which the others are compared.
const WEIGHTS: [f64; 6] = [0.0, 0.1, 0.25, 0.5, 0.75, 1.0];

/// How a model ranks patients at each of several weights.
#[derive(Debug, Serialize)]
pub struct Weighing {
    /// From 0 to 1.
    pub weights: Vec<WeightFindings>,
    /// The best of those whose gain has an interval above zero, or else 0.
    pub suggested_weight: f64,
}

/// The findings at one weight, on everyone.
#[derive(Debug, Serialize)]
pub struct WeightFindings {
    /// The members' weight.
    pub weight: f64,
    /// The AUROC at that weight.
    pub auroc: Estimate,
    /// That less the base's, both on the same resamples. None for the base itself.
    pub gain_over_base: Option<Estimate>,
}

/// `base` and `members` are a model's risks at the weights 0 and 1. Gives nothing if the cohort lacks
/// either septic hours or others.
pub fn weigh(
    cohort: &Cohort,
    base: &[f64],
    members: &[f64],
    settings: Settings,
) -> Option<Weighing> {
    let models = WEIGHTS.map(|weight| Scored {
        name: weight.to_string(),
        risks: std::iter::zip(base, members)
            .map(|(&base, &members)| between(base, members, weight))
            .collect(),
    });
    let everyone = judge(cohort, &cohort.groups()[0], &models, settings);
    let findings = |(weight, model): (f64, &ModelFindings)| {
        Some(WeightFindings {
            weight,
            auroc: *model.estimates.get(&Measure::Auroc)?,
            gain_over_base: model.gain_over_first(Measure::Auroc),
        })
    };
    let weights = std::iter::zip(WEIGHTS, &everyone.models).map(findings);
    let weights: Vec<_> = weights.collect::<Option<_>>()?;
    // The best of several weights beats the base by chance too often to be suggested for that alone.
    let is_clearly_better = |findings: &&WeightFindings| {
        let interval = findings.gain_over_base.and_then(|gain| gain.interval);
        interval.is_some_and(|[low, _]| low > 0.0)
    };
    let better = weights.iter().filter(is_clearly_better);
    let best = better.max_by(|a, b| a.auroc.value.total_cmp(&b.auroc.value));
    Some(Weighing {
        suggested_weight: best.map_or(0.0, |best| best.weight),
        weights,
    })
}

/// A table, for a terminal.
impl fmt::Display for Weighing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:22}{:8}less the base's, on the same patients",
            "Members' weight", "AUROC"
        )?;
        for findings in &self.weights {
            write!(f, "{:<22}{:.4}", findings.weight, findings.auroc.value)?;
            if let Some(gain) = findings.gain_over_base {
                write!(f, "  {:+.4}", gain.value)?;
                if let Some([low, high]) = gain.interval {
                    write!(f, "  {low:+.4} to {high:+.4}")?;
                }
            }
            writeln!(f)?;
        }
        match self.suggested_weight {
            0.0 => write!(
                f,
                "Suggested weight: 0, since no other is clearly better than the base alone."
            ),
            weight => write!(
                f,
                "Suggested weight: {weight}, the best of those that are clearly better than the base alone."
            ),
        }
    }
}
