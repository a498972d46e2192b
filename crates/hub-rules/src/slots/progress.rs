//! What the leader has of one site: its offers, its pending erasures and its attestations.

use std::collections::VecDeque;

use tamsin_protocol::{Attestation, LogIndex, Millis, SiteId, encoded_bytes};
use tamsin_state::State;

use crate::quota::{OVERHEAD_BYTES, Purpose, Quotas};
use crate::relay::Offer;
use crate::settings::{GRACE_MS, time_limit_ms};

#[derive(Clone, Copy)]
pub(super) struct Pending {
    pub(super) log_index: LogIndex,
    pub(super) written_at: Millis,
    /// For how much of the time since then the hub was not listening. That is not held against the
    /// site, but it does not lengthen the patient's wait either.
    pub(super) excused_ms: Millis,
}

impl Pending {
    pub(super) fn new(log_index: LogIndex, written_at: Millis) -> Self {
        Self {
            log_index,
            written_at,
            excused_ms: 0,
        }
    }
}

#[derive(Default)]
pub(super) struct SiteProgress {
    pub(super) heard_at: Millis,
    pub(super) offer: Option<Offer>,
    /// A newer offer, which waits for room in a version or for the site's quota.
    pub(super) waiting: Option<Offer>,
    /// When an offer was last taken in the site's present session.
    pub(super) taken_at: Option<Millis>,
    /// When it joined, if that was under this leader.
    pub(super) admitted_at: Option<Millis>,
    /// The site's pending erasures that its slot has not [taken in](Offer::taken_in) yet.
    pub(super) pending: VecDeque<Pending>,
    /// Held back until the offers that came before them are published, so that by the time an
    /// erasure is complete, its retrained shard is in a version.
    pub(super) attestations: Vec<Attestation>,
    /// Those that wait for the version on its way.
    pub(super) publishing: Vec<Attestation>,
    /// Those that wait for nothing any more.
    pub(super) released: Vec<Attestation>,
}

/// How soon a waiting offer should be in a version.
pub(super) enum Urgency {
    /// No erasure waits for it.
    Refresh,
    /// One does, so it goes in the hospital's next turn.
    Erasure,
    /// Without it, the hospital could lose its slot, or some site be unable to open the version.
    Immediate,
}

impl SiteProgress {
    pub(super) fn urgency(
        &self,
        state: &State,
        now: Millis,
        is_fit: impl Fn(&Offer) -> bool,
    ) -> Option<Urgency> {
        let waiting = self.waiting.as_ref()?;
        let taken = self.offer.as_ref().filter(|_| self.taken_at.is_some());
        let Some(taken) = taken.filter(|taken| taken.has_key_of(waiting) && is_fit(taken)) else {
            return Some(Urgency::Immediate);
        };
        let is_as_clean = (waiting.applied, waiting.taken_in) == (taken.applied, taken.taken_in);
        if is_as_clean && !self.attests_waiting_offer() {
            return Some(Urgency::Refresh);
        }
        let oldest = self.oldest_pending(taken.taken_in);
        let is_late = oldest.is_some_and(|oldest| now >= oldest.written_at + state.away_after_ms());
        Some(match is_late || now >= self.heard_at + GRACE_MS {
            true => Urgency::Immediate,
            false => Urgency::Erasure,
        })
    }

    /// Whether the site has attested a retraining that only its waiting offer may have. If the taken
    /// offer has every shard, then it or the offer that fences the erasure has the retrained ones.
    pub(super) fn attests_waiting_offer(&self) -> bool {
        let lacks_shards = |taken: &Offer| !taken.is_whole || taken.applied < taken.taken_in;
        !self.attestations.is_empty()
            && self.waiting.is_some()
            && self.offer.as_ref().is_some_and(lacks_shards)
    }

    /// Takes the waiting offer, and returns about how many bytes each site must be sent for it. A site
    /// that is over its quota keeps its last offer, or loses its slot if an erasure will wait no longer.
    pub(super) fn take_offer(
        &mut self,
        quotas: &mut Quotas,
        now: Millis,
        site: SiteId,
        purpose: Purpose,
    ) -> Option<usize> {
        let offer = self.waiting.take_if(|offer| {
            let bytes = encoded_bytes(&offer.manifest) + 2 * OVERHEAD_BYTES;
            quotas.spend(now, site, bytes, purpose)
        })?;
        let bytes = offer.bytes_since(self.offer.as_ref());
        (self.offer, self.taken_at) = (Some(offer), Some(now));
        Some(bytes)
    }

    /// The oldest of the site's pending erasures after `clean_through`.
    pub(super) fn oldest_pending(&self, clean_through: LogIndex) -> Option<&Pending> {
        let mut pending = self.pending.iter();
        pending.find(|erasure| erasure.log_index > clean_through)
    }

    /// Whether an erasure waits for an offer of `site` that the leader has yet to take.
    pub(super) fn owes_offer(&self, state: &State, site: SiteId) -> bool {
        let taken_in = self.offer.as_ref().map_or(0, |offer| offer.taken_in);
        let member = state.member(site).filter(|member| !member.removed);
        member.is_some_and(|it| {
            self.oldest_pending(taken_in.max(it.slot.clean_through))
                .is_some()
        })
    }

    /// Whether an erasure after `clean_through` has been overdue for a whole grace. The next version
    /// must then be clean of it, whatever the holder is waiting for.
    pub(super) fn is_out_of_time(
        &self,
        clean_through: LogIndex,
        state: &State,
        now: Millis,
    ) -> bool {
        self.oldest_pending(clean_through)
            .is_some_and(|oldest| now >= oldest.written_at + time_limit_ms(state))
    }
}
