//! The features file. The one that ships, `features.toml`, explains its own fields.

use serde::Deserialize;

use super::Direction;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct File {
    pub format: u32,
    #[serde(default)]
    pub columns: Vec<String>,
    pub signal: Vec<Declaration>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Declaration {
    pub name: String,
    /// Absent for the measurement of the same name.
    pub from: Option<Derivation>,
    pub normal: [f32; 2],
    #[serde(default)]
    pub log: bool,
    #[serde(default)]
    pub risk: Direction,
    pub summaries: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Derivation {
    Hour,
    HoursBefore(String),
    Ratio([String; 2]),
    Difference([String; 2]),
    Points(Vec<Thresholds>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Thresholds {
    pub of: String,
    #[serde(default)]
    pub below: Vec<f32>,
    #[serde(default)]
    pub above: Vec<f32>,
}
