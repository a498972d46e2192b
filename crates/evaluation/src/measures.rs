//! The measures, on patients who each count some number of times.

use std::collections::BTreeMap;

use serde::Serialize;
use tamsin_learn::metrics;

use crate::cohort::{Cohort, Group, Outcome};

/// What is measured. All are over hours, not patients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    /// The area under the ROC curve.
    Auroc,
    /// Average precision.
    Auprc,
    /// The mean risk over the share of positive hours; 1 is calibrated in the large.
    PredictedOverObserved,
    /// The mean squared difference between risk and label.
    Brier,
    /// The 2019 challenge's normalised utility, at the threshold.
    Utility,
    /// The share of hours at or above the threshold.
    AlertRate,
    /// The share of positive hours that alert.
    Sensitivity,
    /// The share of alerts that are in positive hours.
    Precision,
}

impl Measure {
    /// In the order of the report.
    pub const ALL: [Self; 8] = [
        Self::Auroc,
        Self::Auprc,
        Self::PredictedOverObserved,
        Self::Brier,
        Self::Utility,
        Self::AlertRate,
        Self::Sensitivity,
        Self::Precision,
    ];

    /// Its name for people.
    pub fn title(self) -> &'static str {
        match self {
            Self::Auroc => "AUROC",
            Self::Auprc => "AUPRC",
            Self::PredictedOverObserved => "Predicted / observed",
            Self::Brier => "Brier score",
            Self::Utility => "Utility",
            Self::AlertRate => "Alert rate",
            Self::Sensitivity => "Sensitivity",
            Self::Precision => "Precision",
        }
    }
}

pub(crate) type Values = BTreeMap<Measure, f64>;

pub(crate) struct Hour {
    pub risk: f64,
    pub outcome: Outcome,
    patient: u32,
}

/// A group's hours in order of one model's falling risk.
pub(crate) struct Ranking(pub Vec<Hour>);

impl Ranking {
    pub fn new(cohort: &Cohort, group: &Group, risks: &[f64]) -> Self {
        assert_eq!(
            risks.len(),
            cohort.outcomes.len(),
            "a model must give one risk for each record"
        );
        let hour = |&(record, patient): &(usize, u32)| Hour {
            risk: risks[record],
            outcome: cohort.outcomes[record],
            patient,
        };
        let mut hours: Vec<Hour> = group.records.iter().map(hour).collect();
        hours.sort_by(|a, b| b.risk.total_cmp(&a.risk));
        Self(hours)
    }

    pub fn measure(&self, patient_weights: &[u32], threshold: f64) -> Values {
        let weighted = self
            .0
            .iter()
            .map(|hour| (hour, f64::from(patient_weights[hour.patient as usize])));
        let (mut all, mut alerts) = (Sums::default(), Sums::default());
        for (hour, weight) in weighted.clone() {
            all.add(hour, weight);
            if hour.risk >= threshold {
                alerts = all;
            }
        }
        let areas = metrics::areas_under(metrics::curve(
            weighted.map(|(hour, weight)| (hour.risk, hour.outcome.label, weight)),
        ));
        let ratio = |part: f64, whole: f64| (whole > 0.0).then(|| part / whole);
        let value = |measure| match measure {
            Measure::Auroc => areas.map(|areas| areas.auroc),
            Measure::Auprc => areas.map(|areas| areas.auprc),
            Measure::PredictedOverObserved => ratio(all.risk, all.positive),
            Measure::Brier => ratio(all.squared_error, all.hours),
            Measure::Utility => ratio(alerts.gain, all.best_gain),
            Measure::AlertRate => ratio(alerts.hours, all.hours),
            Measure::Sensitivity => ratio(alerts.positive, all.positive),
            Measure::Precision => ratio(alerts.positive, alerts.hours),
        };
        Measure::ALL
            .into_iter()
            .filter_map(|measure| Some((measure, value(measure)?)))
            .collect()
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Sums {
    pub hours: f64,
    pub positive: f64,
    pub risk: f64,
    squared_error: f64,
    pub gain: f64,
    pub best_gain: f64,
}

impl Sums {
    pub fn of(hours: &[Hour]) -> Self {
        let mut sums = Self::default();
        hours.iter().for_each(|hour| sums.add(hour, 1.0));
        sums
    }

    pub fn add(&mut self, hour: &Hour, weight: f64) {
        let label = f64::from(hour.outcome.label);
        self.hours += weight;
        self.positive += weight * label;
        self.risk += weight * hour.risk;
        self.squared_error += weight * (hour.risk - label) * (hour.risk - label);
        self.gain += weight * hour.outcome.alert_gain;
        self.best_gain += weight * hour.outcome.alert_gain.max(0.0);
    }
}
