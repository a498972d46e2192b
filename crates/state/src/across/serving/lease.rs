//! How long a lease lasts, also while the hospitals are changing that.
//!
//! A fence must outlast every lease that may be running. So from a change until its
//! [`Event::LeaseSettled`](tamsin_protocol::Event::LeaseSettled), leases are granted for the shorter length, and
//! waited for by the longer. Both follow from the ledger, and so hold across leaders.

use tamsin_protocol::governance::LEASES_MS;
use tamsin_protocol::{LogIndex, Millis};

use crate::State;
use crate::serving::lease_lengths::LeaseLengths;

/// See [`State::away_after_ms`].
const AWAY_AFTER_MS: Millis = 5_000;

impl State {
    /// The length of a lease that the hospitals have agreed on.
    pub fn lease_ms(&self) -> Millis {
        self.federation
            .governance()
            .lease_ms()
            .unwrap_or(self.serving.lease.settled_ms)
    }

    /// The length of a lease that is granted now.
    pub fn granted_lease_ms(&self) -> Millis {
        self.lease_ms().min(self.serving.lease.settled_ms)
    }

    /// The length of the longest lease that may be running.
    pub fn longest_lease_ms(&self) -> Millis {
        self.serving.lease.longest_ms
    }

    /// How long a fence may have to wait for a site that is cut off.
    pub fn fence_wait_ms(&self) -> Millis {
        match self.holds_fences() && self.may_lack_a_lease() {
            true => *LEASES_MS.end(),
            false => self.longest_lease_ms(),
        }
    }

    /// The entry with the last change of the lease, until that has settled.
    pub fn lease_changed_at(&self) -> Option<LogIndex> {
        self.serving.lease.changed_at
    }

    /// How long a site may be silent before it counts as away. Every wait for a site is measured by
    /// this, except the wait for its lease to end, so a longer lease slows nothing else down. A site
    /// whose lease is shorter has stopped serving by then, and counts as away that much sooner.
    pub fn away_after_ms(&self) -> Millis {
        self.lease_ms().min(AWAY_AFTER_MS)
    }

    pub(crate) fn settle_lease(&mut self, changed_at: LogIndex) {
        if self.serving.lease.changed_at == Some(changed_at) {
            self.serving.lease = LeaseLengths::settled(self.lease_ms());
        }
    }
}
