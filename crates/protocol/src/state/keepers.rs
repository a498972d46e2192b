//! Which hospitals guard the ledger, and how many of them must save a decision or be heard.
//!
//! A ledger that has lost its end may name an earlier [`Guard`] than the last. So each new guard
//! confirms nothing until the *handover*: a quorum of the former keepers, or else of all the former
//! members, has saved a head that names it. A survey hears enough of both groups to meet either quorum.
//!
//! A new or recovered ledger does not know which keepers its other histories named. So it begins with
//! none, and the handover to its first needs a quorum of all the members.

use serde::{Deserialize, Serialize};

use super::State;
use crate::{Event, LogIndex, SiteId};

/// The keepers, and all the members when those were named.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Guard {
    pub(crate) keepers: Vec<SiteId>,
    pub(crate) members: Vec<SiteId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Guards {
    /// It is empty in a new or recovered ledger, and in one that only earlier releases have written.
    pub(crate) current: Guard,
    /// The guard before it, until the ledger says that the handover is done.
    pub(crate) former: Option<Guard>,
    /// The entry that named the current guard.
    pub(crate) named_at: LogIndex,
    /// The last entry with a decision of any kind.
    pub(crate) decided_at: LogIndex,
    /// The last entry that may have changed what is said of an erasure.
    pub(crate) stepped_at: LogIndex,
}

impl Guards {
    pub(super) fn dismiss(&mut self) {
        (self.current, self.former) = (Guard::default(), None);
    }

    /// An event counts for both indexes unless it is listed here, so a new kind is guarded by default.
    pub(super) fn note(&mut self, log_index: LogIndex, event: &Event) {
        match event {
            Event::Lead { .. }
            | Event::Join(_)
            | Event::Lapse(_)
            | Event::Describe { .. }
            | Event::Publish(_)
            | Event::HandedOver => {}
            Event::Enrol { .. }
            | Event::Confirm { .. }
            | Event::MarkTrail { .. }
            | Event::Deposit { .. }
            | Event::NoteRuns { .. } => self.decided_at = log_index,
            _ => (self.decided_at, self.stepped_at) = (log_index, log_index),
        }
    }
}

impl State {
    pub(super) fn name_keepers(&mut self, log_index: LogIndex, keepers: &[SiteId]) {
        let guard = Guard {
            keepers: keepers.to_vec(),
            members: self.governance.membership().present().collect(),
        };
        let everyone = Guard {
            keepers: guard.members.clone(),
            members: guard.members.clone(),
        };
        let former = std::mem::replace(&mut self.guards.current, guard);
        let is_first = former.keepers.is_empty();
        self.guards.former = Some(if is_first { everyone } else { former });
        self.guards.named_at = log_index;
    }

    pub(crate) fn guards(&self) -> &Guards {
        &self.guards
    }

    /// The hospitals that keep a sealed copy of every request, link, withdrawal and completion.
    pub fn keepers(&self) -> &[SiteId] {
        &self.guards.current.keepers
    }

    /// With fewer, a request needs no keeper: one hospital that is down must not stop the other.
    pub(crate) fn has_three_hospitals(&self) -> bool {
        self.governance.membership().present().nth(2).is_some()
    }
}

/// How many of `group` must save a decision: most of them, or one of two. A removal does not lower
/// that, because a ledger that had lost the removal would count that hospital in its survey.
pub(crate) fn quorum_of(group: &[SiteId]) -> usize {
    match group.len() {
        2 => 1,
        size => size / 2 + 1,
    }
}

/// Whether those of `group` that `have_saved` a decision are a quorum.
pub(crate) fn is_quorum(group: &[SiteId], have_saved: impl Fn(SiteId) -> bool) -> bool {
    group.iter().filter(|&&site| have_saved(site)).count() >= quorum_of(group)
}

/// Whether those of `group` that `are_heard` include two of every quorum, or are all of it. Then one
/// of them may have gone back in time without knowing it.
pub(crate) fn meets_every_quorum(group: &[SiteId], are_heard: impl Fn(SiteId) -> bool) -> bool {
    let missing = group.iter().filter(|&&site| !are_heard(site)).count();
    !group.is_empty() && missing <= quorum_of(group).saturating_sub(2)
}
