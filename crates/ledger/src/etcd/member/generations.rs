//! Telling, from what the other hubs remember, that this hub's disk was rolled back.
//!
//! A snapshot of a whole disk brings the [stamp](crate::stamp) back as it was, so nothing on this
//! hub can tell. But a voting member raises a counter, its *generation*, once a second. It saves
//! the new value in its stamp and only then publishes it, and every hub saves the highest
//! generation that it has heard of every other. A hub that hears of a later generation of its own
//! than its disk has must have forgotten something.
//!
//! A new cluster remembers no generations. So a new member begins at its hub's wall clock in seconds, which
//! puts it ahead of any member that the same hub had in an earlier cluster. A clock may have gone back, though. So
//! what a hub of another cluster remembers counts only if its archive has something that this hub's lacks. Otherwise
//! nothing is gained by giving a member up for it.
//!
//! A hub that is out of reach may be the only one to remember that. So a member that starts without
//! having heard all of them is *unchecked*, and first warns a majority. Nor does a hub always remember enough,
//! so one that has run on learns of the doubt [from the time](crate::etcd::absence) that passes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::archive::Tip;

const ROLLED_BACK: &str = "its disk was rolled back: another hub remembers a later state of it";

/// What one hub tells another directly, when etcd cannot carry it.
#[derive(Serialize, Deserialize)]
pub(super) struct Gossip {
    from: usize,
    /// Whether the sender has a member that it could start again.
    stamped: bool,
    latest: Vec<u64>,
    /// Whether the sender is about to start its member unchecked.
    pub is_warning: bool,
    /// The hubs that said so when the sender last heard them.
    warned_by: BTreeSet<usize>,
    /// Whether the sender has started a member since its own start.
    is_warm: bool,
    /// The cluster of the sender's member, and the end of its archive.
    cluster: Option<u64>,
    tip: Tip,
}

/// What this hub knows of every member's generation.
pub(super) struct Generations {
    own: usize,
    /// The latest generation heard of each hub.
    latest: Vec<u64>,
    /// This hub's generation according to its disk; 0 for a member that has none yet.
    saved: u64,
    /// The hubs that have said what they remember, this one among them.
    heard: BTreeSet<usize>,
    /// While this hub warns the others: those that have taken it in, this one among them.
    warned: Option<BTreeSet<usize>>,
    warned_by: BTreeSet<usize>,
    /// Whether this hub has started a member since its own start.
    pub is_warm: bool,
    /// Whether another had, when it was first heard.
    has_heard_warm_hub: bool,
    /// The id of the member's cluster, once it has a stamp.
    pub cluster: Option<u64>,
}

impl Generations {
    pub fn new(own: usize, latest: Vec<u64>) -> Self {
        Self {
            saved: latest[own],
            heard: [own].into(),
            warned: None,
            warned_by: BTreeSet::new(),
            is_warm: false,
            has_heard_warm_hub: false,
            cluster: None,
            own,
            latest,
        }
    }

    pub fn latest(&self) -> Vec<u64> {
        self.latest.clone()
    }

    /// How many hubs have said what they remember.
    pub fn heard(&self) -> usize {
        self.heard.len()
    }

    /// Whether every other hub has just started, and so will make a cold start of its own accord.
    pub fn are_others_cold(&self) -> bool {
        self.heard() == self.latest.len() && !self.has_heard_warm_hub
    }

    /// Begins or ends the warning that this hub's member will start unchecked.
    pub fn set_warning(&mut self, is_warning: bool) {
        self.warned = is_warning.then(|| [self.own].into());
    }

    /// How many hubs have taken in that warning.
    pub fn warned(&self) -> usize {
        self.warned.as_ref().map_or(0, BTreeSet::len)
    }

    pub fn gossip(&self, tip: Tip) -> Gossip {
        Gossip {
            from: self.own,
            stamped: self.is_stamped(),
            latest: self.latest(),
            is_warning: self.warned.is_some(),
            warned_by: self.warned_by.clone(),
            is_warm: self.is_warm,
            cluster: self.cluster,
            tip,
        }
    }

    /// `passes` says whether this hub's archive passes through a tip.
    pub fn hear(&mut self, gossip: Gossip, passes: impl FnOnce(Tip) -> bool) {
        // A hub whose member has never voted remembers nothing, and cannot help to make a majority.
        if gossip.stamped && self.heard.insert(gossip.from) {
            self.has_heard_warm_hub |= gossip.is_warm;
        }
        if let Some(warned) = &mut self.warned
            && gossip.warned_by.contains(&self.own)
        {
            warned.insert(gossip.from);
        }
        match gossip.is_warning {
            true => self.warned_by.insert(gossip.from),
            false => self.warned_by.remove(&gossip.from),
        };
        let clusters = self.cluster.zip(gossip.cluster);
        if clusters.is_some_and(|(own, other)| own != other) && passes(gossip.tip) {
            return;
        }
        for (hub, generation) in gossip.latest.into_iter().enumerate() {
            self.note(hub, generation);
        }
    }

    /// Whether the member has a stamp, and so could be started again.
    pub fn is_stamped(&self) -> bool {
        self.saved > 0
    }

    pub fn note(&mut self, hub: usize, generation: u64) {
        if let Some(latest) = self.latest.get_mut(hub) {
            *latest = generation.max(*latest);
        }
    }

    /// This hub's stamp now durably has `generation`.
    pub fn note_saved(&mut self, generation: u64) {
        self.saved = generation;
        self.note(self.own, generation);
    }

    /// Fails if this hub's disk is known to have been rolled back.
    pub fn check(&self) -> Result<(), &'static str> {
        let behind = self.is_stamped() && self.latest[self.own] > self.saved;
        if behind { Err(ROLLED_BACK) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_clusters_hub_shows_a_rollback_only_if_its_archive_has_more() {
        for (cluster, has_more, is_rolled_back) in
            [(1, false, true), (2, true, true), (2, false, false)]
        {
            let mut own = Generations::new(0, vec![5, 5, 5]);
            let mut other = Generations::new(1, vec![9, 9, 9]);
            (own.cluster, other.cluster) = (Some(1), Some(cluster));
            own.hear(other.gossip(Tip::default()), |_| !has_more);
            assert_eq!(own.check().is_err(), is_rolled_back);
        }
    }
}
