//! How many new bytes the next version may bring.
//!
//! After an erasure, a site needs the new version before the older one's lease has run out.
//! So only one version is under way at a time, and it is kept small enough to cross the links in a
//! fraction of a lease. Offers that do not fit wait for a later one.

use crate::Millis;

/// A version should take this part of a lease at most.
const LEASE_DIVISOR: Millis = 5;
/// The allowance of a leader that knows nothing recent of its links.
const FIRST_ALLOWANCE_BYTES: u64 = 64 << 10;
/// Links that are busy for this long may never be free, as when their sites hang. One more version
/// then goes ahead, since an erasure may be waiting for it.
const RELAYING_MAX_MS: Millis = 30_000;

pub(super) struct Pace {
    /// Whether the links are still busy with the last version.
    pub(super) is_relaying: bool,
    /// When they were last free, or were last given new bytes.
    busy_since: Millis,
    allowance_bytes: u64,
    /// When a version last bore the allowance out.
    measured_at: Millis,
    /// The new bytes that the next version has so far.
    taken_bytes: u64,
    /// The new bytes of the version that is under way, and when it was sent.
    under_way: Option<(u64, Millis)>,
}

impl Pace {
    pub(super) fn new(now: Millis) -> Self {
        Self {
            is_relaying: false,
            busy_since: now,
            allowance_bytes: FIRST_ALLOWANCE_BYTES,
            measured_at: 0,
            taken_bytes: 0,
            under_way: None,
        }
    }

    /// Learns from the last version, if that has now left.
    pub(super) fn measure(&mut self, now: Millis, lease_ms: Millis) {
        if !self.is_relaying {
            self.busy_since = now;
        }
        if now >= self.measured_at + lease_ms {
            self.allowance_bytes = self.allowance_bytes.min(FIRST_ALLOWANCE_BYTES);
        }
        let Some((bytes, sent_at)) = self.under_way.take_if(|_| !self.is_relaying) else {
            return;
        };
        let (took_ms, aim_ms) = (now.saturating_sub(sent_at), lease_ms / LEASE_DIVISOR);
        let fitting_bytes = bytes.saturating_mul(aim_ms) / took_ms.max(1);
        // A small version vanishes into buffers, which says little about a large one.
        if took_ms > aim_ms || 2 * bytes >= self.allowance_bytes {
            (self.allowance_bytes, self.measured_at) = (fitting_bytes.min(2 * bytes), now);
        }
    }

    /// Takes an offer with this many new bytes into the next version, if it fits. One always does.
    pub(super) fn take(&mut self, now: Millis, bytes: u64) -> bool {
        let fits = self.taken_bytes == 0 || self.taken_bytes + bytes <= self.allowance_bytes;
        let is_taken = fits && (!self.is_relaying || now >= self.busy_since + RELAYING_MAX_MS);
        self.taken_bytes += if is_taken { bytes } else { 0 };
        is_taken
    }

    pub(super) fn allowance_bytes(&self) -> u64 {
        self.allowance_bytes
    }

    /// Whether the next version has an offer that does not fit even by itself.
    pub(super) fn is_oversized(&self) -> bool {
        self.taken_bytes > self.allowance_bytes
    }

    pub(super) fn forget_taken(&mut self) {
        self.taken_bytes = 0;
    }

    /// The next version's parts are given to the links.
    pub(super) fn sent(&mut self, now: Millis) {
        if self.taken_bytes > 0 {
            self.busy_since = now;
            self.under_way = Some((std::mem::take(&mut self.taken_bytes), now));
        }
    }
}
