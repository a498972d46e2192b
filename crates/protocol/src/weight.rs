//! The weight that the hospitals give the members beside the base.
//!
//! A chosen weight is the first line of the base's settings in a [`ModelSpec`]. So it is part of the
//! name of the model spec and of every version, and a model spec without one keeps its bytes and its
//! name. Training goes by [`ModelSpec::trained`], so another weight has the same checkpoints.
//!
//! The duration of [serving while retraining](crate::reprieve) is kept likewise, in the next line.

use std::fmt;
use std::str::FromStr;

use crate::{Digest, Millis, ModelSpec};

const WEIGHT_LINE: &str = "members_weight = ";
const DURATION_LINE: &str = "serve_while_retraining_ms = ";

/// What the hospitals choose about serving the members. No checkpoint depends on it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ServingTerms {
    weight: Option<Weight>,
    pub(crate) while_retraining_ms: Millis,
}

/// The members' share of the log-odds while all of them serve, from 0 to 1 in thousandths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Weight(u16);

impl From<Weight> for f64 {
    fn from(weight: Weight) -> Self {
        Self::from(weight.0) / 1000.0
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        f64::from(*self).fmt(formatter)
    }
}

impl FromStr for Weight {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number: f64 = text.parse().unwrap_or(f64::NAN);
        let weight = Self((number.clamp(0.0, 1.0) * 1000.0 + 0.5) as u16);
        (f64::from(weight) == number)
            .then_some(weight)
            .ok_or("a weight is a number from 0 to 1 with at most three decimals, such as 0.25")
    }
}

impl ModelSpec {
    /// The weight that the hospitals have chosen, if they have.
    pub fn weight(&self) -> Option<Weight> {
        self.serving_terms().weight
    }

    pub(crate) fn serving_terms(&self) -> ServingTerms {
        split(self.base.as_deref().unwrap_or_default()).0
    }

    /// The settings of the base, without the lines that say how the members serve.
    pub fn base_settings(&self) -> Option<&str> {
        Some(split(self.base.as_deref()?).1)
    }

    /// The same with another weight, or with none chosen. A model spec without a base has no weight.
    pub fn with_weight(&self, weight: Option<Weight>) -> Self {
        self.with_serving_terms(ServingTerms {
            weight,
            ..self.serving_terms()
        })
    }

    pub(crate) fn with_serving_terms(&self, terms: ServingTerms) -> Self {
        let mut lines = String::new();
        if let Some(weight) = terms.weight {
            lines += &format!("{WEIGHT_LINE}{weight}\n");
        }
        if terms.while_retraining_ms > 0 {
            lines += &format!("{DURATION_LINE}{}\n", terms.while_retraining_ms);
        }
        Self {
            base: self.base_settings().map(|settings| lines + settings),
            ..self.clone()
        }
    }

    /// Whether the two differ at most in how the members serve. It is quicker than comparing names.
    pub fn trains_like(&self, other: &Self) -> bool {
        let Self {
            learner,
            seed,
            features,
            settings,
            base: _,
        } = self;
        (learner, seed, features, settings)
            == (
                &other.learner,
                &other.seed,
                &other.features,
                &other.settings,
            )
            && self.base_settings() == other.base_settings()
    }

    /// The name of all that checkpoints depend on, which is all but how the members serve.
    pub fn trained(&self) -> Digest {
        self.name_with_base(self.base_settings())
    }
}

/// A line that gives no valid value stays among the settings, and the base's learner then refuses them.
fn split(mut base: &str) -> (ServingTerms, &str) {
    let terms = ServingTerms {
        weight: take_line(&mut base, WEIGHT_LINE),
        while_retraining_ms: take_line(&mut base, DURATION_LINE).unwrap_or(0),
    };
    (terms, base)
}

fn take_line<T: FromStr>(text: &mut &str, start: &str) -> Option<T> {
    let (value, rest) = text.strip_prefix(start)?.split_once('\n')?;
    let value = value.parse().ok()?;
    *text = rest;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_weight_renames_the_model_spec_and_nothing_that_is_trained() {
        let spec = ModelSpec {
            learner: "mlp".into(),
            seed: 1,
            features: "features".into(),
            settings: "settings".into(),
            base: Some("ridge = 1\n".into()),
        };
        let fields: [&[u8]; 5] = [
            b"mlp",
            &1_u64.to_le_bytes(),
            b"features",
            b"settings",
            b"ridge = 1\n",
        ];
        assert_eq!(spec.name(), Digest::of("tamsin recipe 1", &fields));
        for weight in (0..=1000).map(Weight) {
            let weighted = spec.with_weight(Some(Weight(7))).with_weight(Some(weight));
            assert_eq!(weighted.weight(), Some(weight));
            assert_ne!(weighted.name(), spec.name());
            assert_eq!(weighted.trained(), spec.name());
            assert_eq!(weighted.base_spec(), spec.base_spec());
            assert_eq!(weighted.with_weight(None), spec);
        }
    }

    #[test]
    fn only_a_share_is_a_weight() {
        for text in [
            "", "half", "NaN", "inf", "-0.1", "1.001", "50", "0.0001", "0,5",
        ] {
            assert!(text.parse::<Weight>().is_err(), "{text}");
        }
    }
}
