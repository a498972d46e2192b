//! Which way a model may respond to a quantity, if it is to keep the features file's directions.

use serde::Deserialize;

/// How risk may move as a quantity rises while all others stay as they are.
///
/// A features file declares this of measurements. A model that keeps the direction of each of its
/// inputs keeps those of the measurements too, whichever hour's value is changed.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Either way.
    #[default]
    Free,
    /// Up, or not at all.
    NeverFalls,
    /// Down, or not at all.
    NeverRises,
    /// Not at all. The quantity can move either way with a measurement that has a direction, as
    /// the change since the last value does, so a model must not use it.
    #[serde(skip)]
    Level,
}

impl Direction {
    /// The direction of a quantity that falls as this one rises.
    #[must_use]
    pub fn reversed(self) -> Self {
        match self {
            Self::NeverFalls => Self::NeverRises,
            Self::NeverRises => Self::NeverFalls,
            Self::Free | Self::Level => self,
        }
    }

    /// The direction of a quantity that rises with both this one and `other`.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Free, only) | (only, Self::Free) => only,
            _ if self == other => self,
            _ => Self::Level,
        }
    }

    /// The direction of this quantity times a number that lies anywhere between two ends.
    #[must_use]
    pub fn times(self, ends: [f32; 2]) -> Self {
        let at = |end: f32| match end {
            0.0 => Self::Free,
            ..0.0 => self.reversed(),
            _ => self,
        };
        at(ends[0]).and(at(ends[1]))
    }

    /// The nearest weight that a linear model may give the quantity.
    pub fn confine(self, weight: f64) -> f64 {
        match self {
            Self::Free => weight,
            Self::NeverFalls => weight.max(0.0),
            Self::NeverRises => weight.min(0.0),
            Self::Level => 0.0,
        }
    }
}
