//! Whether the leader [holds its next write back](crate::gathering).

use tamsin_protocol::Millis;
use tamsin_state::State;

use super::LeaderState;

impl LeaderState {
    /// Until when no write begins, if the leader is waiting for more to put into it.
    pub(crate) fn gathers_until(&self, state: &State, now: Millis) -> Option<Millis> {
        let for_step = self.gathering.step_wait_end(now).filter(|_| {
            let mut sessions = self.sessions.values();
            // A round's signatures take as long as the write of the attestations that it has held up.
            let is_after_round =
                self.intake.holds_attestations_since.is_some() && self.slots.round.is_none();
            awaits_step(state)
                && !is_after_round
                && !sessions.any(|session| session.calls.has_erasure())
        });
        let until = for_step.max(self.gathering.call_wait_end(now))?;
        let is_urgent = !self.is_trusted(state)
            || self.evidence.has_news()
            || self.slots.has_all_offers_for_an_entry(state)
            || self.leases.fence(state, now).is_some();
        (!is_urgent).then_some(until)
    }
}

/// Whether some erasure has yet to be published or fenced.
fn awaits_step(state: &State) -> bool {
    state.watermark() > state.fenced_watermark() || state.erasures().oldest_uncleared().is_some()
}
