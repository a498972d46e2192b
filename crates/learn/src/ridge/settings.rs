//! The learner's settings. Those that ship, `settings.toml`, explain their own fields.

use std::collections::BTreeMap;

use serde::Deserialize;
use toml::{Table, Value};

use crate::Error;
use crate::features::Features;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Settings {
    pub septic_weight: u8,
    pub ridge: f64,
    pub hospitals: u32,
    pub half_overfitted_at: u64,
    pub noise: f64,
    pub full_noise_from: u64,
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

    /// The ridge at a hospital with this many records.
    ///
    /// A mean of members sheds their chance errors but keeps their shrinkage, so the more hospitals
    /// there are the less each should shrink (Zhang, Duchi and Wainwright, 2015). Past forty a
    /// looser ridge would give patients away, and a hospital with few records cannot bear a firm one.
    pub fn ridge_at(&self, records: u64) -> f64 {
        let among = |hospitals: u32| self.ridge * 4.0 / f64::from(hospitals.clamp(4, 40));
        among(self.hospitals).min(among(u32::MAX) + records as f64 / 8.0)
    }

    /// The deviation of the noise at a hospital with this many records.
    pub fn noise_at(&self, records: u64) -> f64 {
        self.noise * (records as f64 / self.full_noise_from.max(1) as f64).min(1.0)
    }
}

pub(super) fn refusal(why: impl std::fmt::Display) -> Error {
    Error::ModelSpec(format!("ridge's settings: {why}"))
}

/// These settings without the bends and factors of inputs that `features` lacks, so that members
/// with features of their own still get a base. Settings that fit are returned as they are.
pub fn narrowed_to(features: &Features, text: &str) -> Result<String, Error> {
    let whole: Table = toml::from_str(text).map_err(|error| Error::ModelSpec(error.to_string()))?;
    let is_input = |name: &Value| features.names().any(|it| Some(it) == name.as_str());
    let mut settings = whole.clone();
    if let Some(Value::Array(bends)) = settings.get_mut("bend") {
        let lists = (bends.iter_mut()).filter_map(|bend| bend.get_mut("inputs")?.as_array_mut());
        lists.for_each(|inputs| inputs.retain(is_input));
    }
    if let Some(Value::Table(factors)) = settings.get_mut("factor") {
        factors.retain(|_, factor| {
            let inputs = factor.get("of").and_then(Value::as_array);
            inputs.is_none_or(|inputs| inputs.iter().all(is_input))
        });
    }
    Ok(match settings == whole {
        true => text.into(),
        false => settings.to_string(),
    })
}
