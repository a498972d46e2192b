//! Approvals that take the leader several steps.

use tamsin_protocol::{ApprovedOrder, Position};

use crate::{CutRequests, State};

impl State {
    /// The lists and approvals that have begun.
    pub fn cut_requests(&self) -> &CutRequests {
        &self.persons.cut_requests
    }

    /// Whether the draft with this id is approved, and some of it is yet to be erased.
    pub fn is_approval_under_way(&self, draft: Position) -> bool {
        (self.cut_requests().approved()).any(|order| order.link.position == draft)
    }

    /// Forgets the orders that are carried out, and any whose link a recovery has shown to be taken back.
    pub(crate) fn settle_approvals(&mut self) {
        if self.persons.cut_requests.approved.is_empty() {
            return;
        }
        let is_due = |order: &&ApprovedOrder| {
            let pair = || self.persons.links.pair(order.link.ends);
            self.erasures.get(order.waiting).is_none() && pair().list_of(&order.link).is_some()
        };
        let due = self.cut_requests().approved().filter(is_due);
        self.persons.cut_requests.approved = due.cloned().collect();
    }
}
