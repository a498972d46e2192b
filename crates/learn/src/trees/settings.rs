//! The settings of `trees`, and their limits.

use serde::Deserialize;

use super::forest::{DEPTH_MAX, TREES_MAX};
use crate::Error;

/// The settings that ship with the learner.
pub const DEFAULT_SETTINGS: &str = include_str!("settings.toml");

/// Twice as many hours can still be counted in 16 bits.
const DRAWS_MAX: usize = 16_384;

/// Explained in [`DEFAULT_SETTINGS`].
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub trees: usize,
    pub depth: usize,
    pub learning_rate: f32,
    pub septic_weight: u32,
    pub one_in: u32,
    pub draws: usize,
    pub smoothing: f32,
    pub input_share: f32,
    pub look_ahead_every: usize,
    pub hold_out: bool,
    /// Model specs of earlier releases lack it.
    #[serde(default)]
    pub skip_unmeasured: bool,
}

impl Settings {
    pub fn parse(text: &str) -> Result<Self, Error> {
        let it: Self = toml::from_str(text).map_err(|error| Error::ModelSpec(error.to_string()))?;
        let is_share = |share: f32| share > 0.0 && share <= 1.0;
        let rules = [
            (
                (1..=TREES_MAX).contains(&it.trees),
                "trees must be from 1 to 10000",
            ),
            (
                (1..=DEPTH_MAX).contains(&it.depth),
                "depth must be from 1 to 6",
            ),
            (
                is_share(it.learning_rate),
                "learning_rate must be above 0 and at most 1",
            ),
            (
                (1..=1000).contains(&it.septic_weight),
                "septic_weight must be from 1 to 1000",
            ),
            (
                (1..=it.septic_weight).contains(&it.one_in),
                "one_in must be at least 1, and at most septic_weight",
            ),
            (
                (64..=DRAWS_MAX).contains(&it.draws),
                "draws must be from 64 to 16384",
            ),
            (
                (0.1..=10_000.0).contains(&it.smoothing),
                "smoothing must be from 0.1 to 10000",
            ),
            (
                is_share(it.input_share),
                "input_share must be above 0 and at most 1",
            ),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, rule)) => Err(Error::ModelSpec(rule.into())),
            None => Ok(it),
        }
    }
}
