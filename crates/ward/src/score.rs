//! Asks the site for one stay's risk, its reasons and its trend.

use std::time::{Duration, Instant};

use tamsin_client::shapes::Warning;
use tamsin_client::{Client, Error};
use tamsin_records::{PatientId, Row, Stay};

use crate::event::Millis;
use crate::patient::Patient;
use crate::shapes::{Point, Reason};

/// Every stay is scored at least this often, so that it follows the model as well as its results.
pub const REFRESH: Duration = Duration::from_secs(60);
const TREND_HOURS: u32 = 24;
const REASONS_SHOWN: usize = 3;

/// A stay as it was when it was sent for scoring.
pub struct Question {
    pub rows: Vec<Row>,
    pub data_as_of: Option<Millis>,
    pub start: Option<Millis>,
    /// The last answer's.
    pub past: Option<Past>,
}

/// The risks of the hours before the last. Most results leave them as they are.
#[derive(Clone)]
pub struct Past {
    rows: blake3::Hash,
    asked: Instant,
    pub points: Vec<Point>,
}

pub struct Answer {
    pub risk: f64,
    pub is_high: bool,
    pub hour: u32,
    pub threshold: f64,
    pub model_version: String,
    pub reasons: Vec<Reason>,
    pub warnings: Vec<Warning>,
    /// Absent if the site gave the risk but not the trend.
    pub past: Option<Past>,
}

/// Who is to blame that there is no answer, with a sentence that says why.
pub enum NoAnswer {
    Stay(String),
    Site(String),
}

impl Question {
    pub fn of(patient: &Patient, past: Option<Past>) -> Self {
        Self {
            rows: patient.rows(),
            data_as_of: patient.readings.values().map(|reading| reading.time).max(),
            start: patient.readings.start(),
            past,
        }
    }

    pub async fn ask(&self, site: &Client) -> Result<Answer, NoAnswer> {
        let (last, earlier) = self
            .rows
            .split_last()
            .ok_or_else(|| NoAnswer::Stay("No measurement of this stay has arrived.".into()))?;
        let (prediction, past) = tokio::join!(
            site.explain(&self.rows),
            self.ask_past(site, earlier, last.hour)
        );
        let prediction = prediction.map_err(|error| {
            let reason = format!("The site gave none: {error}");
            match error {
                Error::Refused { problem, .. } if matches!(problem.status, 413 | 422) => {
                    NoAnswer::Stay(reason)
                }
                _ => NoAnswer::Site(reason),
            }
        })?;
        let drivers = prediction.drivers.iter().flatten().take(REASONS_SHOWN);
        let reasons = drivers.map(|driver| {
            let column = site
                .columns()
                .named(&driver.measurement)
                .and_then(|column| column.index());
            let mut values = self.rows.iter().filter_map(|row| Some(row.values[column?]));
            Reason {
                measurement: driver.measurement.clone(),
                effect: driver.effect,
                latest: values.rfind(|value| value.is_finite()),
            }
        });
        Ok(Answer {
            risk: prediction.risk,
            is_high: prediction.is_alert() == Some(true),
            hour: last.hour,
            threshold: prediction
                .alert_threshold
                .ok_or_else(|| NoAnswer::Site("The site runs an earlier release.".into()))?,
            model_version: prediction.model_version.to_string(),
            reasons: reasons.collect(),
            warnings: prediction.warnings.into_iter().map(for_nurses).collect(),
            past,
        })
    }

    async fn ask_past(&self, site: &Client, rows: &[Row], last_hour: u32) -> Option<Past> {
        let mut bytes = Vec::new();
        for row in rows {
            bytes.extend(row.hour.to_le_bytes());
            bytes.extend(row.values.map(f32::to_le_bytes).as_flattened());
        }
        let digest = blake3::hash(&bytes);
        let known = self
            .past
            .as_ref()
            .filter(|past| past.rows == digest && past.asked.elapsed() < REFRESH);
        if known.is_some() || rows.is_empty() {
            return known.cloned();
        }
        // The site is never told who the patient is.
        let stay = Stay {
            patient: PatientId::new("bed")?,
            encounter: "1".into(),
            admitted: None,
            rows: rows.to_vec(),
        };
        let risks = site.predict_stays(&[stay]).await.ok()?.risks;
        let points = rows.iter().zip(risks).map(|(row, risk)| Point {
            hour: row.hour,
            risk: risk as f32,
        });
        let points = points
            .filter(|point| point.hour + TREND_HOURS > last_hour)
            .collect();
        Some(Past {
            rows: digest,
            asked: Instant::now(),
            points,
        })
    }
}

/// The site speaks of shards, which mean nothing at the bedside.
fn for_nurses(mut warning: Warning) -> Warning {
    if warning.code == "partial_model" {
        warning.detail = "The risk comes from only a part of the model.".into();
    }
    warning
}
