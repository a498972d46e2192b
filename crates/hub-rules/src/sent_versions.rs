//! Which version one session was sent last, and whether its link has room for the next.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tamsin_protocol::{Digest, LogIndex};

use super::relay::{Outline, Relay, Update};

/// A site is sent no version while this many bytes of earlier ones are on their way to it. So a
/// narrow link skips versions, and holds up no other site.
pub(super) const UNDER_WAY_BYTES_MAX: usize = 16 << 10;
/// Nor is it sent one while this many are on their way, however small they are.
const UNDER_WAY_VERSIONS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct SentVersions {
    last: Option<Arc<Outline>>,
    /// Until the first is sent, the fingerprints of the covers and keys that the site has already.
    held: BTreeSet<Digest>,
    /// The log index and the bytes of each that the site has yet to say it has received.
    under_way: VecDeque<(LogIndex, usize)>,
    /// The log index of the last that it has received.
    received: LogIndex,
    /// When the oldest erasure was written that the next version is clean of, and the last was not.
    pub(super) oldest_cleared_at: Option<tamsin_protocol::Millis>,
}

impl SentVersions {
    pub(super) fn note_held(&mut self, fingerprints: Vec<Digest>) {
        if self.last.is_none() {
            self.held = fingerprints.into_iter().collect();
        }
    }

    /// Returns the log indexes of the versions that the site has now received or skipped.
    pub(super) fn note_received(&mut self, log_index: LogIndex) -> RangeInclusive<LogIndex> {
        let before = self.received;
        while let Some((sent, _)) = self.under_way.pop_front_if(|(sent, _)| *sent <= log_index) {
            self.received = sent;
        }
        before + 1..=self.received
    }

    /// What to send now, unless the site has been sent this version or its link has no room.
    pub(super) fn next_update(&mut self, relay: &mut Relay) -> Option<Arc<Update>> {
        let update = match &self.last {
            Some(last) if Arc::ptr_eq(last, &relay.outline) || !self.has_room() => return None,
            Some(last) => relay.update_since(last),
            None => relay.first_update(&std::mem::take(&mut self.held)),
        };
        self.last = Some(Arc::clone(&relay.outline));
        self.under_way
            .push_back((update.version.log_index, update.bytes));
        Some(update)
    }

    fn has_room(&self) -> bool {
        let bytes = self.under_way.iter().map(|&(_, bytes)| bytes);
        bytes.len() < UNDER_WAY_VERSIONS_MAX && bytes.sum::<usize>() < UNDER_WAY_BYTES_MAX
    }
}
