//! What the ward's routes and its webhook send.

use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Timestamp, Warning};

/// The reply to `GET /v1/beds`.
#[derive(Serialize, Deserialize)]
pub struct Board {
    /// The ward's time, from which the age of data is to be counted.
    pub now: Timestamp,
    /// The hospital's threshold, once the site has answered.
    pub alert_threshold: Option<f64>,
    /// Every unit that has a patient.
    pub units: Vec<String>,
    /// How many stays are in progress in the unit that was asked for, or in all.
    pub total: usize,
    /// How many of them are at or above the threshold.
    pub high: usize,
    /// How many of them have no risk.
    pub unknown: usize,
    /// What keeps the ward from doing its job.
    pub alarms: Vec<Alarm>,
    /// What has arrived since the ward started.
    pub feed: Feed,
    /// The part of the ranking that was asked for.
    pub beds: Vec<Bed>,
}

/// What has arrived since the ward started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Feed {
    /// How many messages.
    pub messages: u64,
    /// How many of them were answered with an error.
    pub errors: u64,
    /// The latest of those errors.
    pub last_error: Option<String>,
    /// When a message about a patient was last saved.
    pub last_saved_at: Option<Timestamp>,
    /// Up to 100 codes of results that the mapping does not list, as it would list them.
    pub unlisted_codes: std::collections::BTreeSet<String>,
}

/// A fault of the ward or of what it depends on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Alarm {
    /// Which.
    pub code: Trouble,
    /// When the fault began.
    pub since: Timestamp,
    /// For people.
    pub detail: String,
}

/// The kinds of alarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// The feed, or one of its senders, has been silent for too long.
    FeedStopped,
    /// The latest message could not be written.
    CannotSave,
    /// The site gives no risks.
    SiteDown,
    /// The webhook's receiver does not take alerts.
    AlertsWaiting,
    /// The site does not say who is erased, or their files cannot be moved.
    ErasuresUnchecked,
    /// The record of who looked cannot be written.
    LooksUnrecorded,
}

impl Trouble {
    pub(crate) const ALL: [Self; 6] = [
        Self::FeedStopped,
        Self::CannotSave,
        Self::SiteDown,
        Self::AlertsWaiting,
        Self::ErasuresUnchecked,
        Self::LooksUnrecorded,
    ];
}

impl std::fmt::Display for Trouble {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// Where a risk stands. Beds are ranked in this order, so that no missing risk hides below low ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    /// At or above the threshold.
    High,
    /// There is no risk to show.
    Unknown,
    /// Below the threshold.
    Below,
}

/// One stay in progress.
#[derive(Serialize, Deserialize)]
pub struct Bed {
    /// A random name for use in routes, which outlasts restarts.
    pub id: String,
    /// The record number.
    pub patient_id: String,
    /// Who assigned that number, if the feed says.
    pub authority: String,
    /// The family name and the given name. The webhook leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// PV1-19.
    pub visit: String,
    /// The first part of PV1-3.
    pub unit: String,
    /// Its second part.
    pub room: String,
    /// Its third part.
    pub bed: String,
    /// Where the risk stands.
    pub level: Level,
    /// Null if the level is unknown.
    pub risk: Option<f64>,
    /// Why there is no risk.
    pub no_risk_because: Option<String>,
    /// The version that gave the risk.
    pub model_version: Option<String>,
    /// The risk at each of the stay's last 24 hours that has a measurement, oldest first.
    pub trend: Vec<Point>,
    /// The measurements that weigh most, the weightiest first.
    pub drivers: Vec<Reason>,
    /// The time of the newest measurement that was sent for scoring.
    pub data_as_of: Option<Timestamp>,
    /// Reasons to doubt the risk.
    pub warnings: Vec<Warning>,
    /// When the latest alert was raised.
    pub alerted_at: Option<Timestamp>,
    /// The end of a snooze that is in force.
    pub snoozed_until: Option<Timestamp>,
    /// Who asked for that snooze.
    pub snoozed_by: Option<String>,
}

/// A point of a trend.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Point {
    /// The hour of the stay, from 1.
    pub hour: u32,
    /// The risk then.
    pub risk: f32,
}

/// A measurement's share in a risk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reason {
    /// A column's name, or that of a derived input.
    pub measurement: String,
    /// How far it moves the log-odds from those of a normal value.
    pub effect: f64,
    /// The column's newest value, in the model's unit.
    pub latest: Option<f32>,
}

/// What the webhook sends of a patient.
#[derive(Serialize)]
#[serde(tag = "type", rename = "ward.risk_high")]
pub(crate) struct Alert {
    pub timestamp: Timestamp,
    pub alert_threshold: Option<f64>,
    pub bed: Bed,
}

/// What the webhook sends of the ward itself.
#[derive(Serialize)]
pub(crate) struct AlarmNotice<'a> {
    /// `ward.alarm` or `ward.alarm_ended`.
    #[serde(rename = "type")]
    pub kind: &'static str,
    pub timestamp: Timestamp,
    pub alarm: &'a Alarm,
}
