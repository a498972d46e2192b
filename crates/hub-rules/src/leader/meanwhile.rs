//! Leases while one large entry is on its way to the ledger.
//!
//! The driver touches the ledger meanwhile. A touch that succeeds is a write that followed the
//! asking and came before the entry, so the grants are those that a heartbeat just before the entry
//! would have given. The entry was worked out without them, which only a lapse depends on.

use tamsin_protocol::Event;
use tamsin_state::State;

use super::{LeaderState, Written};
use crate::entry_builder::DeferredReply;
use crate::output::Output;

impl LeaderState {
    /// Notes who has asked for a lease before a touch. `in_flight` are the entry's events.
    pub(crate) fn note_askings(&mut self, state: &State, in_flight: &[Event]) {
        let Some(noted) = &mut self.meanwhile else {
            return;
        };
        noted.clear();
        if self.evidence.has_news() {
            return;
        }
        for (&site, session) in &self.sessions {
            let incarnation = session.incarnation;
            if let Some(asked_at) = session.asked_at
                && state.belongs(site)
                && state.incarnations().contains(&incarnation)
                && !in_flight.contains(&Event::Lapse(incarnation))
            {
                noted.push((session.link, DeferredReply::Grant(incarnation, asked_at)));
            }
        }
    }

    /// That touch has succeeded.
    pub(crate) fn grant_noted(&mut self, touch: &Written, outputs: &mut Vec<Output>) {
        let noted = self.meanwhile.as_mut().map(std::mem::take);
        // The version that clears an erasure waits behind the entry, so leases would keep the patient
        // in service for as long as that takes.
        let noted = noted.filter(|_| !self.slots.has_overdue(touch.state, touch.now));
        for (link, grant) in noted.unwrap_or_default() {
            self.send_deferred(touch, outputs, link, grant);
        }
    }
}
