//! The times that a certificate states, which are always those of the erasure's status.
//!
//! They usually follow from the entries that the certificate proves. If the ledger has lost the entries
//! that first had them, the hub signs them in the [`Supplement`](super::Supplement).

use tamsin_protocol::ErasureStatus;

use super::{Evidence, Holder, Included, Times};
use crate::explanation::timestamp;

impl Times {
    pub(super) fn of(status: &ErasureStatus) -> Option<Self> {
        Some(Self {
            accepted_ms: status.accepted_ms,
            fenced_ms: status.fenced_ms?,
            purged_ms: status.purged_ms?,
            completed_ms: status.completed_ms?,
        })
    }
}

impl Evidence {
    /// The times that the entries show, put in order even if the hub's clock jumped back.
    pub(super) fn proven_times(&self) -> Times {
        let accepted_ms = self.request.accepted_ms;
        let completion = self.completion.header;
        let requests = || self.identifiers().map(|(_, request)| request);
        let time_ms = |entries: &mut dyn Iterator<Item = &Included>| {
            let last = entries.max_by_key(|entry| entry.header.log_index);
            let last = last.unwrap_or(&self.request.place.entry);
            last.header.time_ms.max(accepted_ms)
        };
        // An identifier that nobody held is fenced by its request.
        let fence = self.clearing.iter().map(|clearing| &clearing.fence_place);
        let places = fence.chain(requests().map(|request| &request.place));
        let fenced_ms = time_ms(&mut places.map(|place| &place.entry));
        let first_fence = self.first_fence.as_ref();
        let fenced_ms =
            first_fence.map_or(fenced_ms, |entry| entry.header.time_ms.max(accepted_ms));
        let is_in_time = |holder: &&Holder| !self.has_addendum(holder.site, holder.identifier);
        let in_time = self.holders.iter().filter(is_in_time);
        let purges = in_time.map(|holder| &holder.purge_place().entry);
        let purged_ms = time_ms(&mut purges.chain(&self.end_of_wait));
        let completed_ms = completion.time_ms.max(fenced_ms).max(purged_ms);
        Times {
            accepted_ms,
            fenced_ms,
            purged_ms,
            completed_ms,
        }
    }

    /// The times that lost entries had, if those differ from the proven ones.
    pub(super) fn reported_times(&self) -> Option<Times> {
        self.supplement.as_ref()?.reported_times
    }

    /// What a verifier must take on trust about a purge that waited.
    pub(super) fn explain_end_of_wait(&self) -> Option<String> {
        let ended = self.end_of_wait.as_ref()?.header.log_index;
        let has_waited = self.further.as_ref().is_none_or(|it| it.purge_waited);
        has_waited.then(|| format!(
            "The hub signed that the purge had to wait until entry {ended}, since the patient might \
             have had records under other identifiers than those of this request."
        ))
    }

    /// What a verifier must take on trust about times that the ledger has lost.
    pub(super) fn explain_reported_times(&self) -> Option<String> {
        let proven = self.reported_times().map(|_| self.proven_times())?;
        Some(format!(
            "The hub signed that the summary has the times of entries which the ledger has lost. The \
             entries shown here prove that the erasure was fenced by {}, purged by {} and complete by {}.",
            timestamp(proven.fenced_ms),
            timestamp(proven.purged_ms),
            timestamp(proven.completed_ms)
        ))
    }
}
