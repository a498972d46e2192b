//! The two sides of a [handover](super::handover): a hub that stops, and the office that it leaves.

use tamsin_protocol::{Entry, Event};

/// How far a hub has come with stopping.
#[derive(Clone, Copy)]
pub(super) enum Stopping {
    /// It begins no write.
    Pausing,
    /// If it leads, its next write names this successor and is its last.
    Resigning(Option<u8>),
}

/// The last entry that a follower has read is a leader's resignation.
#[derive(Clone, Copy)]
pub(super) struct Vacancy {
    pub(super) successor: Option<u8>,
}

impl Vacancy {
    pub(super) fn left_by(entry: &Entry) -> Option<Self> {
        match entry.events.last() {
            Some(&Event::Resign { successor }) => Some(Self { successor }),
            _ => None,
        }
    }
}
