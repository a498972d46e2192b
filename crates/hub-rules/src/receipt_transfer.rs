//! Giving a holder, ahead of its welcome, the receipts for what it must purge and no quorum has saved.
//!
//! If the ledger then loses those requests, only the receipts tell why the records are gone. One person can
//! take thousands, so they go in parts, between which the leader goes on leading.

use std::collections::HashSet;
use std::iter::once;

use tamsin_protocol::{Claim, Pseudonym, Receipt, ReceiptKey, SiteId, Subject};
use tamsin_state::State;

use super::work::{Budget, PAIR_WORK};

pub(super) struct ReceiptTransfer {
    site: SiteId,
    /// The site needs no further receipt for the erasures before this index.
    next: usize,
}

impl ReceiptTransfer {
    pub(super) fn new(site: SiteId) -> Self {
        Self { site, next: 0 }
    }

    /// About how many receipts the next part has.
    pub(super) fn cost(&self, state: &State, first_unsaved: usize, budget: Budget) -> usize {
        let (graph, mut receipts) = (state.links().graph(), 0);
        for (_, id) in self.due(state, first_unsaved) {
            receipts += graph.links_among(once(id));
            if receipts >= part_receipts(budget) {
                break;
            }
        }
        receipts
    }

    /// The next part, and whether it is the last for now.
    pub(super) fn take_part(
        &mut self,
        state: &State,
        first_unsaved: usize,
        budget: Budget,
        key: ReceiptKey,
    ) -> (Vec<Receipt>, bool) {
        let membership = state.governance().membership();
        let (mut part, mut covered) = (Vec::new(), HashSet::new());
        let (mut next, mut is_last) = (self.next, true);
        for (index, id) in self.due(state, first_unsaved) {
            let is_covered = covered.contains(&id);
            if !is_covered && part.len() >= part_receipts(budget) {
                is_last = false;
                break;
            }
            next = index + 1;
            if is_covered {
                continue;
            }
            for subject in state.subjects_for(once(id)) {
                if !matches!(&subject, Subject::Remark(each) if !each.remark.has_receipt()) {
                    let sender = subject.sender_key(membership);
                    let receipt = key.issue(subject, sender);
                    covered.extend(receipt.request().map(|request| request.pseudonym));
                    part.push(receipt);
                }
            }
        }
        self.next = next;
        (part, is_last)
    }

    /// A request that a site has given back is safe at that site.
    fn due(&self, state: &State, first_unsaved: usize) -> impl Iterator<Item = (usize, Pseudonym)> {
        let (erasures, site) = (state.erasures(), self.site);
        let first = self.next.max(first_unsaved);
        erasures.owed_from(site, first).filter_map(move |index| {
            let (id, erasure) = erasures.all().at(index);
            let (_, status) = erasures.owed_listing(site, index).listing;
            (status.awaits(Claim::Purged) && !erasure.restored).then_some((index, id))
        })
    }
}

fn part_receipts(budget: Budget) -> usize {
    budget.step.div_ceil(2 * PAIR_WORK)
}
