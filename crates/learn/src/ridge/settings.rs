//! The learner's settings. Those that ship, `settings.toml`, explain their own fields.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::Error;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Settings {
    pub septic_weight: u8,
    pub ridge: f64,
    pub noise: f64,
    #[serde(default)]
    pub bend: Vec<Bend>,
    #[serde(default)]
    pub factor: BTreeMap<String, Factor>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Bend {
    pub inputs: Vec<String>,
    #[serde(default)]
    pub own_unit: bool,
    pub knots: Vec<f32>,
    pub height: f32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Factor {
    pub of: Vec<String>,
    #[serde(default)]
    pub own_unit: bool,
    pub span: [f32; 2],
    pub onto: [f32; 2],
}

impl Settings {
    pub fn parse(text: &str) -> Result<Self, Error> {
        let settings: Self = toml::from_str(text).map_err(refusal)?;
        if settings.septic_weight == 0 {
            return Err(refusal("`septic_weight` must be from 1 to 255"));
        }
        if !(1.0..=1e12).contains(&settings.ridge) {
            return Err(refusal("`ridge` must be from 1 to 1e12"));
        }
        if !(0.0..=1000.0).contains(&settings.noise) {
            return Err(refusal("`noise` must be from 0 to 1000"));
        }
        Ok(settings)
    }
}

pub(super) fn refusal(why: impl std::fmt::Display) -> Error {
    Error::ModelSpec(format!("ridge's settings: {why}"))
}
