//! Suggests the risk at which a hospital alerts. See journal/decisions/the-alert-threshold.md.

use std::fmt;

use serde::Serialize;

use crate::measures::{Ranking, Sums};
use crate::{Cohort, Estimates, Measure, Scored, Settings, judge};

/// With fewer septic patients than this, the best threshold is mostly chance.
const SEPTIC_PATIENTS_MIN: usize = 20;

/// The threshold with the highest utility, or why there is none.
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum Suggestion {
    /// A threshold, and what it leads to.
    Found {
        /// A multiple of 0.001, so that it can be written into the settings exactly.
        threshold: f64,
        /// The measures at that threshold, on the same patients that chose it.
        #[serde(flatten)]
        estimates: Estimates,
    },
    /// The patients support no suggestion.
    Lacking {
        /// Why not.
        reason: String,
    },
}

/// Finds the threshold at which `model` has the highest utility on the whole `cohort`.
pub fn suggest_threshold(cohort: &Cohort, model: &Scored, resamples: u32) -> Suggestion {
    let everyone = cohort.everyone();
    if everyone.septic_patients < SEPTIC_PATIENTS_MIN {
        let reason = format!("that takes at least {SEPTIC_PATIENTS_MIN} septic patients");
        return Suggestion::Lacking { reason };
    }
    let Some(threshold) = most_useful(&Ranking::new(cohort, &everyone, &model.risks)) else {
        let reason = "none is more useful than never alerting".into();
        return Suggestion::Lacking { reason };
    };
    let settings = Settings {
        threshold,
        resamples,
    };
    let mut findings = judge(cohort, &everyone, std::slice::from_ref(model), settings);
    Suggestion::Found {
        threshold,
        estimates: findings.models.remove(0).estimates,
    }
}

/// Of several thresholds that are equally useful, this gives the highest.
fn most_useful(Ranking(hours): &Ranking) -> Option<f64> {
    let (mut hours, mut alerts) = (hours.iter().peekable(), Sums::default());
    let (mut best, mut best_gain) = (None, 0.0);
    for thousandths in (1..1000).rev() {
        let threshold = f64::from(thousandths) / 1000.0;
        while let Some(hour) = hours.next_if(|hour| hour.risk >= threshold) {
            alerts.add(hour, 1.0);
        }
        if alerts.gain > best_gain {
            (best, best_gain) = (Some(threshold), alerts.gain);
        }
    }
    best
}

impl fmt::Display for Suggestion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (threshold, estimates) = match self {
            Self::Found {
                threshold,
                estimates,
            } => (threshold, estimates),
            Self::Lacking { reason } => {
                return write!(f, "No alert threshold is suggested, because {reason}.");
            }
        };
        let value = |measure| estimates[&measure].value;
        write!(
            f,
            "Suggested for site.toml: alert_threshold = {threshold}\n\
             It has the highest utility on these patients, {:.3}. Its sensitivity is {:.1}% of septic \
             hours,\nand it raises {:.2} alerts per bed-day. The choice is your clinicians'.",
            value(Measure::Utility),
            100.0 * value(Measure::Sensitivity),
            value(Measure::AlertsPerBedDay),
        )
    }
}
