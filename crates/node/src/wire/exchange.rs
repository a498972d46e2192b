//! What the sending and the receiving half of one link tell each other, and its owner.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tamsin_protocol::Digest;

/// The state that a link's two halves share.
#[derive(Clone, Default)]
pub struct Exchange(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    /// The parts that this end has from an earlier link, until the peer is told.
    kept_here: Option<Vec<Digest>>,
    /// The parts that the peer has from an earlier link, until the sender has taken note.
    kept_by_peer: Option<Vec<Digest>>,
    sending_parts: Option<bool>,
    keeps_order: bool,
}

impl Exchange {
    /// Whether a message with parts has yet to leave this machine. Nothing if there never was one.
    pub fn is_sending_parts(&self) -> Option<bool> {
        self.shared().sending_parts
    }

    /// The owner sets this just before it queues such a message. The sender clears it.
    pub fn set_sending_parts(&self, is_sending: bool) {
        self.shared().sending_parts = Some(is_sending);
    }

    /// While the owner has this set, no message [overtakes](super::Overtaking) another.
    pub fn set_keeps_order(&self, keeps_order: bool) {
        self.shared().keeps_order = keeps_order;
    }

    pub(super) fn keeps_order(&self) -> bool {
        self.shared().keeps_order
    }

    pub(super) fn set_kept_here(&self, digests: Vec<Digest>) {
        self.shared().kept_here = Some(digests);
    }

    pub(super) fn take_kept_here(&self) -> Option<Vec<Digest>> {
        self.shared().kept_here.take()
    }

    pub(super) fn set_kept_by_peer(&self, digests: Vec<Digest>) {
        self.shared().kept_by_peer = Some(digests);
    }

    pub(super) fn take_kept_by_peer(&self) -> Option<Vec<Digest>> {
        self.shared().kept_by_peer.take()
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
