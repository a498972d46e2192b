//! Giving a holder, ahead of its welcome, the receipts for what it must purge and no quorum has saved.
//!
//! If the ledger then loses those requests, only the receipts tell why the records are gone. One person can
//! take thousands, so they go in parts, between which the leader goes on leading.

use std::collections::HashSet;
use std::iter::once;

use tamsin_protocol::{Claim, Pseudonym, Receipt, ReceiptKey, SiteId, Subject};
use tamsin_state::State;
use tamsin_tables::filter_map_in_parts;

use super::work::{Budget, PAIR_WORK};

/// The cost of a part is told from this many erasures.
const SAMPLED_ERASURES: usize = 256;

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
        let (erasures, graph, mut receipts) = (state.erasures(), state.links().graph(), 0);
        let owed = erasures.owed_from(self.site, self.next.max(first_unsaved));
        for (_, id) in self.due(state, &Vec::from_iter(owed.take(SAMPLED_ERASURES))) {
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
        let mut owed = (state.erasures()).owed_from(self.site, self.next.max(first_unsaved));
        let indexes = Vec::from_iter(owed.by_ref().take(budget.step));
        let membership = state.governance().membership();
        let (mut part, mut covered) = (Vec::new(), HashSet::new());
        for (index, id) in self.due(state, &indexes) {
            if covered.contains(&id) {
                continue;
            } else if part.len() >= part_receipts(budget) {
                self.next = index;
                return (part, false);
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
        self.next = indexes.last().map_or(self.next, |last| last + 1);
        (part, owed.next().is_none())
    }

    /// Those of the owed erasures at these `indexes` that need receipts. A request that a site has given back is
    /// safe at that site. After a recovery there are millions of those, so they are read side by side.
    fn due(&self, state: &State, indexes: &[usize]) -> Vec<(usize, Pseudonym)> {
        let erasures = state.erasures();
        filter_map_in_parts(indexes, |&index| {
            let (id, erasure) = erasures.all().at(index);
            let status = || erasures.owed_listing(self.site, index).listing.1;
            (!erasure.restored && status().awaits(Claim::Purged)).then_some((index, id))
        })
    }
}

fn part_receipts(budget: Budget) -> usize {
    budget.step.div_ceil(2 * PAIR_WORK)
}
