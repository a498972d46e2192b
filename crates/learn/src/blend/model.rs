//! The mix of two models in log-odds.

use std::sync::Arc;

use tamsin_records::Row;

use crate::{Driver, Model, Vote};

/// The driver that stands for the members, which cannot say which measurement moved them.
const MEMBERS_DRIVER: &str = "other patterns";

/// No risk counts as nearer than this to 0 or 1, so a member that is certain cannot rule the mix.
const CERTAINTY_GAP: f64 = 1e-6;

/// The model whose log-odds lie `share` of the way from those of `base` to those of `members`. It
/// rises with both, so it keeps any direction that both keep. Where the members give no risk, the
/// base serves alone.
pub fn mix(base: Arc<dyn Model>, members: Arc<dyn Model>, share: f64) -> Arc<dyn Model> {
    Arc::new(Mix {
        base,
        members,
        share,
        share_at_most: 1.0,
        correction: 0.0,
    })
}

/// The risk whose log-odds lie `share` of the way from those of `base` to those of `members`.
pub fn between(base: f64, members: f64, share: f64) -> f64 {
    if members.is_nan() || share == 0.0 {
        return base;
    }
    1.0 / (1.0 + libm::exp(-log_odds(base) - shift(base, members, share)))
}

/// How far the members move the base's log-odds.
fn shift(base: f64, members: f64, share: f64) -> f64 {
    share * (log_odds(members) - log_odds(base))
}

#[derive(Clone)]
pub(super) struct Mix {
    pub base: Arc<dyn Model>,
    /// They are not run while their share is 0.
    pub members: Arc<dyn Model>,
    pub share: f64,
    /// The share that they would have at a weight of 1.
    pub share_at_most: f64,
    /// What is added to their log-odds because they have seen [little sepsis](super::scarcity).
    pub correction: f64,
}

impl Mix {
    fn corrected(&self, members: f64) -> f64 {
        match self.correction {
            0.0 => members,
            correction => 1.0 / (1.0 + libm::exp(-log_odds(members) - correction)),
        }
    }

    fn vote_of(&self, base: f64, members: Vote) -> Vote {
        let risk = between(base, self.corrected(members.risk), self.share);
        Vote { risk, ..members }
    }
}

impl Model for Mix {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.vote(stay).risk
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.votes(stay).iter().map(|vote| vote.risk).collect()
    }

    fn vote(&self, stay: &[Row]) -> Vote {
        if self.share == 0.0 {
            return self.base.vote(stay);
        }
        self.vote_of(self.base.risk(stay), self.members.vote(stay))
    }

    fn votes(&self, stay: &[Row]) -> Vec<Vote> {
        if self.share == 0.0 {
            return self.base.votes(stay);
        }
        let both = std::iter::zip(self.base.risks(stay), self.members.votes(stay));
        both.map(|(base, members)| self.vote_of(base, members))
            .collect()
    }

    fn weight_ends(&self) -> Option<[Arc<dyn Model>; 2]> {
        let at = |share| {
            Arc::new(Self {
                share,
                ..self.clone()
            }) as Arc<dyn Model>
        };
        Some([at(0.0), at(self.share_at_most)])
    }

    /// What moved the base, and then as one more driver all that the members add to it.
    fn drivers(&self, stay: &[Row]) -> Vec<Driver> {
        let mut drivers = self.base.drivers(stay);
        if self.share == 0.0 {
            return drivers;
        }
        let members = self.corrected(self.members.risk(stay));
        let effect = shift(self.base.risk(stay), members, self.share);
        drivers.extend(effect.is_finite().then(|| Driver {
            measurement: MEMBERS_DRIVER.into(),
            effect,
        }));
        drivers.sort_by(|a, b| b.effect.abs().total_cmp(&a.effect.abs()));
        drivers
    }
}

pub(crate) fn log_odds(risk: f64) -> f64 {
    let risk = risk.clamp(CERTAINTY_GAP, 1.0 - CERTAINTY_GAP);
    libm::log(risk / (1.0 - risk))
}
