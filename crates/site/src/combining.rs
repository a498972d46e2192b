//! Makes this hospital's model of a version's members.

use std::sync::Arc;

use tamsin_learn::{Combined, Combiner, Learner, Model};
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Digest, SiteId, Version};

use crate::error::Error;

/// A hospital that signed members which no honest site makes. The others are served without them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// Which one.
    pub site: SiteId,
    /// What is wrong with them.
    pub reason: String,
}

pub(crate) struct Combining {
    min_share: f64,
    /// With the name of its model spec.
    combiner: Option<(Digest, Box<dyn Combiner>)>,
    left_out: Vec<LeftOut>,
}

impl Combining {
    pub(crate) fn new(min_share: f64) -> Self {
        Self {
            min_share,
            combiner: None,
            left_out: Vec::new(),
        }
    }

    /// A site without a version hears of no erasure, so it may keep nothing that was learned.
    pub(crate) fn forget(&mut self) {
        self.combiner = None;
    }

    /// Of the last version.
    pub(crate) fn left_out(&self) -> &[LeftOut] {
        &self.left_out
    }

    pub(crate) fn model(
        &mut self,
        version: &Version,
        members: &Members,
        learner: Option<&dyn Learner>,
    ) -> Result<Arc<dyn Model>, Error> {
        self.combiner.take_if(|(spec, _)| *spec != version.spec);
        let learner = learner
            .ok_or_else(|| Error::unavailable("this site cannot build the version's learner"))?;
        let (_, combiner) =
            (self.combiner).get_or_insert_with(|| (version.spec, learner.combiner()));
        let Combined { model, refused } = combiner.combine(&tamsin_learn::Members {
            own: members.own.as_ref().map(|own| &own.parts),
            others: members.others.iter().map(|(_, parts)| &parts[..]).collect(),
        });
        let unreadable = (members.unreadable.iter())
            .map(|&site| (site, "they do not open, or are not as named".into()));
        let refused =
            (refused.iter()).map(|(at, error)| (members.others[*at].0, error.to_string()));
        self.note(
            unreadable
                .chain(refused)
                .map(|(site, reason)| LeftOut { site, reason }),
        );

        let model = model.ok_or_else(|| {
            Error::unavailable("there is no model yet, because no trained records are in service")
        })?;
        if version.share_serving < self.min_share {
            return Err(Error::unavailable(format!(
                "too little of the model is serving: {:.1}% of it",
                100.0 * version.share_serving
            )));
        }
        Ok(model)
    }

    fn note(&mut self, left_out: impl Iterator<Item = LeftOut>) {
        let before = std::mem::replace(&mut self.left_out, left_out.collect());
        for LeftOut { site, reason } in &self.left_out {
            if before.iter().all(|known| known.site != *site) {
                tracing::warn!(%site, reason, "serving without a hospital's members");
            }
        }
    }
}
