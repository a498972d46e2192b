//! When a new leader's first version, or the first of a new model, can wait no longer.

use tamsin_protocol::{Millis, SiteId};
use tamsin_state::{Member, State};

use super::{CALL_MS, PATIENCE_MS, Slots};
use crate::settings::{GRACE_MS, OVERDUE_FACTOR, time_limit_ms};

impl Slots {
    /// Works out when the erasures that are waiting at a takeover run out of time, without comparing
    /// two hubs' clocks. A hub that followed its predecessor knows that the ledger had not grown for
    /// `quiet_ms` before its own claim. One that did not allows only the time that sites need to offer.
    pub(crate) fn inherit(&mut self, state: &State, now: Millis, quiet_ms: Option<Millis>) {
        let left_ms = |erased_at| {
            let last_ms = state.time_ms(state.last_index() - 1)?;
            let waited_ms = last_ms.saturating_sub(state.time_ms(erased_at)?);
            let left_ms = time_limit_ms(state).saturating_sub(waited_ms);
            Some(quiet_ms.map_or(left_ms.min(CALL_MS), |quiet| left_ms.saturating_sub(quiet)))
        };
        let left_ms = state.erasures().oldest_uncleared().and_then(left_ms);
        self.inherited_due_at = left_ms.map(|left_ms| now + left_ms);
    }

    /// Whether the version in service has a patient whose erasure is overdue, or may be held back.
    pub(crate) fn has_overdue(&self, state: &State, now: Millis) -> bool {
        let is_overdue =
            |(_, written_at)| now >= written_at + OVERDUE_FACTOR * state.away_after_ms();
        self.uncleared(state).any(is_overdue)
            || self.late_since.is_some()
            || !self.held_back.is_empty()
    }

    /// Whether an erasure has run out of time while this leader has yet to make its first version.
    /// A wall clock that is ahead ends leases sooner than it should. No fence depends on it.
    pub(crate) fn is_late_with_first_version(
        &mut self,
        state: &State,
        now: Millis,
        wall_ms: u64,
    ) -> bool {
        let is_out_of_time = |erased_at| {
            let written_ms = state.time_ms(erased_at).unwrap_or(wall_ms);
            wall_ms >= written_ms.saturating_add(time_limit_ms(state))
                || self.inherited_due_at.is_some_and(|due_at| now >= due_at)
        };
        let erasures = state.erasures();
        let is_late =
            self.current.is_none() && erasures.oldest_uncleared().is_some_and(is_out_of_time);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        is_late
    }

    /// When the sites' time to answer a call for offers is over.
    pub(super) fn call_ends_at(&self, state: &State) -> Millis {
        if self.current.is_some() {
            return self.called_at + CALL_MS;
        }
        // A new leader's welcomes, and the answers to them, all cross its links at once.
        let ends_at = self.called_at + (2 * state.away_after_ms()).clamp(CALL_MS, PATIENCE_MS);
        // A late leader grants no lease, so its version must come before the last ones run out.
        let hurried = |since: Millis| (since + state.lease_ms() / 4).max(self.called_at + GRACE_MS);
        ends_at.min(self.late_since.map_or(ends_at, hurried))
    }

    /// Whether the model has just been switched, and the old one may serve on until every site has offered
    /// the new one. A version without a slow site's shards would gain nothing, unless an erasure or a removal
    /// needs it. The wait is limited all the same, or one hospital could undo the others' decision.
    pub(super) fn can_put_off_switch(&self, state: &State, now: Millis) -> bool {
        let spec = || state.plans().serving.spec.name();
        let needs_version = |(site, member): (SiteId, &Member)| {
            member.slot.clean_through < state.erasures().last_erasure(site)
                || (member.removed && member.slot.contribution.is_some())
        };
        now < self.called_at + PATIENCE_MS
            && (self.current.as_ref()).is_some_and(|relay| relay.spec != spec())
            && !state.members().any(needs_version)
            && self.held_back.is_empty()
            && self.sites.values().all(|it| it.attestations.is_empty())
    }

    /// The sites whose slots are not clean of every erasure, and when the oldest of those was written.
    fn uncleared(&self, state: &State) -> impl Iterator<Item = (SiteId, Millis)> {
        state.members().filter_map(|(site, member)| {
            let progress = self.sites.get(&site)?;
            let oldest = progress.oldest_pending(member.slot.clean_through)?;
            Some((site, oldest.written_at))
        })
    }
}
