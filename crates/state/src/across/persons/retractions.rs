//! The withdrawals and cancellations that are later than anything a site can give back.
//!
//! A ledger loses entries only across a cold start. So what it has written since its last cold start
//! is later than every lost entry, whatever the clocks showed.

use tamsin_protocol::LinkState::Restored;
use tamsin_protocol::{PatientLink, Position, Remark};

use crate::{Pair, State};

impl State {
    pub(crate) fn note_retraction(&mut self, link: PatientLink) {
        if !self.recovery.has_surveyed() {
            self.persons.note_from_first_release(link.position);
        }
        // Sites give words back in a halt, or later from an epoch that a halt has ended.
        let is_fresh = !self.is_halted() && link.position.epoch >= self.epoch();
        if !link.holds() && is_fresh && self.is_in_doubt() {
            self.persons.note_fresh_retraction(link);
        }
    }

    /// Once every hospital has been heard, nothing is left to be given back.
    pub(crate) fn settle_retractions(&mut self) {
        if !self.is_in_doubt() {
            self.persons.forget_fresh_retractions();
        }
    }

    /// No link that release 9c4fe45 wrote in this ledger is ahead of this.
    pub fn first_release_until(&self) -> Position {
        self.persons.first_release_until()
    }

    /// What must be noted when `returned` comes back from lost entries. Release 9c4fe45 noted no order, so a
    /// retraction that its ledger lacked may be older than its restorations. Those then become drafts.
    pub fn remarks_for_first_release(&self, pair: &Pair, returned: PatientLink) -> Vec<Remark> {
        if returned.holds() || pair.words().contains(&returned) {
            return Vec::new();
        }
        let own = pair.restorations_until(self.persons.first_release_until());
        Vec::from_iter(own.map(|(list, position)| Remark::Unopposed { list, position }))
    }

    /// The retraction that a restoration which has `returned` from lost entries would overrule in
    /// `pair`, although that retraction is the later of the two.
    pub fn wrongly_overruled(&self, pair: &Pair, returned: PatientLink) -> Option<PatientLink> {
        let fresh = |list| {
            self.persons
                .fresh_retractions()
                .get(&(returned.ends, list))
                .copied()
        };
        // One that this history has overruled itself has nothing left to say.
        let withdrawal = fresh(None).filter(|_| pair.lists().next().is_none());
        let cancellation =
            || fresh(Some(returned.list.hash)).filter(|_| pair.list_of(&returned).is_none());
        withdrawal.or_else(cancellation).filter(|_| {
            returned.state == Restored && pair.with(returned).list_of(&returned).is_some()
        })
    }
}
