//! How far one shard's head is behind the store, and the job that is under way for it.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::Pseudonym;
use tamsin_store::Frame;

use super::update::{Edit, Head};
use crate::Timestamp;
use crate::checkpoint::Checkpoint;
use crate::train::replay_queue::PendingId;
use crate::train::trainer::Urgency;

/// What a job was given, to be put back if it fails.
#[derive(Default)]
pub(super) struct InFlight {
    pub edits: Vec<Edit>,
    pub erased: BTreeSet<Pseudonym>,
    pub pending_ids: Vec<PendingId>,
    /// After it, no patient is left in [`Shard::behind`].
    pub catches_up: bool,
    /// It only writes the head to its file.
    pub saves: bool,
    /// The shard has started over, so the result is of no use.
    pub void: bool,
}

#[derive(Default)]
pub(super) struct Shard {
    pub head: Option<Head>,
    /// The head has caught up with the store since it was begun from nothing.
    pub whole: bool,
    /// The head's file, or else when to write one.
    pub saved: Option<Checkpoint>,
    pub save_at: Option<Timestamp>,
    /// The patients for whom the head differs from the store, each with the records that the head
    /// has of them. The job in flight counts as being in the head.
    pub behind: BTreeMap<Pseudonym, Option<Frame>>,
    pub behind_bytes: usize,
    /// Those of them who are erased.
    pub erased: BTreeSet<Pseudonym>,
    pub pending_ids: Vec<PendingId>,
    pub in_flight: Option<InFlight>,
    /// The shard's place in the queue for loads.
    pub turn: u64,
}

impl Shard {
    pub fn is_tainted(&self) -> bool {
        !self.erased.is_empty()
            || self
                .in_flight
                .as_ref()
                .is_some_and(|job| !job.void && !job.erased.is_empty())
    }

    /// Whether the head has anything of a patient or a stay, or may have once the job in flight is in it.
    pub fn has_seen(&self, pseudonym: Pseudonym) -> bool {
        let mut edits = self
            .in_flight
            .iter()
            .filter(|job| !job.void)
            .flat_map(|job| &job.edits);
        self.head
            .as_ref()
            .is_some_and(|head| head.checkpoint.label.has_seen(pseudonym))
            || edits.any(|edit| pseudonym.patient_range().contains(&edit.pseudonym))
    }

    pub fn urgency(&self, now: Timestamp) -> Option<Urgency> {
        if !self.erased.is_empty() || (self.whole && !self.pending_ids.is_empty()) {
            Some(Urgency::Subtraction)
        } else if !self.pending_ids.is_empty() {
            Some(Urgency::Erasure)
        } else {
            (!self.whole || !self.behind.is_empty() || self.save_at.is_some_and(|at| at <= now))
                .then_some(Urgency::Load)
        }
    }

    pub fn put_behind(&mut self, pseudonym: Pseudonym, old: Option<Frame>) {
        self.take_behind(pseudonym);
        self.behind_bytes += old.as_ref().map_or(0, Frame::length_bytes);
        self.behind.insert(pseudonym, old);
    }

    pub fn take_behind(&mut self, pseudonym: Pseudonym) -> Option<Frame> {
        self.behind
            .remove(&pseudonym)
            .flatten()
            .inspect(|old| self.behind_bytes -= old.length_bytes())
    }
}
