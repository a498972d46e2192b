//! What the ledger records of its [keepers](crate::across::recovery::keepers).
//!
//! A ledger that has lost its end may name an earlier [`Guard`] than the last. So each new guard
//! confirms nothing until the *handover*: a quorum of the former keepers, or else of all the former
//! members, has saved a head that names it. A survey hears enough of both groups to meet either quorum.
//!
//! A new or recovered ledger does not know which keepers its other histories named. So it begins with
//! none, and the handover to its first needs a quorum of all the members.
//!
//! A recovery also brings back removals that too few hospitals had saved. An older copy of the ledger
//! would still count the removed hospitals in its survey, so that first handover counts them too, until
//! a site shows the receipt that a handover gives for each removal.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Event, LogIndex, Reach, SiteId};

/// The keepers, and all the members when those were named.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guard {
    /// The keepers.
    pub keepers: Vec<SiteId>,
    /// The members.
    pub members: Vec<SiteId>,
    /// The removed hospitals that another history of the ledger may have among its members.
    pub doubtfully_removed: Vec<SiteId>,
}

/// What the ledger decided while it had never named a keeper.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BeforeKeepers {
    pub(crate) removed: BTreeSet<SiteId>,
    /// How many changes of requests, and how many completions, there were.
    pub(crate) changes: (usize, usize),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guards {
    /// It is empty in a new or recovered ledger, and in one that only earlier releases have written.
    pub current: Guard,
    /// The guard before it, until the ledger says that the handover is done.
    pub former: Option<Guard>,
    /// The hospitals whose removal a handover has covered, in any history.
    pub(crate) kept_removals: BTreeSet<SiteId>,
    pub(crate) before_keepers: BeforeKeepers,
    /// The hospitals that were removed during a halt, though they may have had the only copy of something.
    pub(crate) given_up: BTreeSet<SiteId>,
    /// The entry that named the current guard.
    pub named_at: LogIndex,
    /// The last entry with a decision of any kind.
    pub decided_at: LogIndex,
    /// The last entry that may have changed what is said of an erasure.
    pub stepped_at: LogIndex,
}

/// A stretch of the history that the keepers save: a removed hospital's patients, and then its commitment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CopiedRoster {
    pub(crate) site: SiteId,
    /// Counted as [`Reach::requests`] is.
    pub(crate) places: Range<usize>,
}

/// What leaders have learned from the keepers, and written down for their successors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeepersWord {
    /// See [`Event::Saved`].
    pub(crate) saved: Option<(LogIndex, Reach)>,
    /// See [`Event::HoldLastSteps`].
    pub(crate) holds_last_steps: bool,
    /// See [`Event::SpokenFor`].
    pub(crate) spoken_for: BTreeSet<SiteId>,
    /// Oldest first.
    pub(crate) copied_rosters: Vec<CopiedRoster>,
    /// The removed hospitals whose rosters have come back from those copies, and that have not vouched since.
    pub(crate) returned_rosters: BTreeSet<SiteId>,
}

impl Guards {
    /// A handover of another history has covered these removals, so one that is under way need not count them.
    pub(crate) fn note_kept_removals(&mut self, sites: &[SiteId]) {
        self.kept_removals.extend(sites);
        if let Some(former) = &mut self.former {
            former.doubtfully_removed.retain(|it| !sites.contains(it));
        }
    }

    pub(crate) fn dismiss(&mut self) {
        (self.current, self.former) = (Guard::default(), None);
    }

    /// An event counts for both indexes unless it is listed here, so a new kind is guarded by default.
    pub(crate) fn note(&mut self, log_index: LogIndex, event: &Event) {
        match event {
            Event::Lead { .. }
            | Event::Resign { .. }
            | Event::Join(_)
            | Event::Lapse(_)
            | Event::Starts(_)
            | Event::Saved { .. }
            | Event::Describe { .. }
            | Event::Publish(_)
            | Event::HandedOver => {}
            Event::Enrol { .. }
            | Event::Unenrol { .. }
            | Event::Confirm { .. }
            | Event::SealsDue { .. }
            | Event::MarkTrail { .. }
            | Event::Deposit { .. }
            | Event::NoteRuns { .. } => self.decided_at = log_index,
            _ => (self.decided_at, self.stepped_at) = (log_index, log_index),
        }
    }
}
