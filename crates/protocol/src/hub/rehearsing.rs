//! Judging a request of links that needs several calls, before the first of them is written.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::CALL_PATIENTS_MAX;
use super::entry_builder::{EntryBuilder, LinkReply};
use super::limited_linking::Sender;
use crate::{Identifier, LinkChange, LinkRefusal, LinkState, PatientLink, Reply};

impl EntryBuilder<'_> {
    /// Answers a [`LinkAction::Rehearse`](crate::LinkAction::Rehearse).
    pub(super) fn rehearse(
        &mut self,
        sender: Sender,
        state: LinkState,
        lists: &[Vec<Identifier>],
    ) -> Result<LinkReply, Reply> {
        if state == LinkState::Withdrawn {
            return match self.first_with_erased(lists) {
                Some(row) => Err(Reply::LinkRefused(row, LinkRefusal::Erased)),
                None => Ok(LinkReply::default()),
            };
        }
        // The real rule has the last word, since it skips a list in which a link was withdrawn.
        let rows = self.rows_of_large_persons(sender, state, lists);
        let suspects = rows.iter().map(|&row| lists[row].clone()).collect_vec();
        let restores = state == LinkState::Restored;
        match self.try_links(sender, &BTreeSet::new(), &suspects, restores) {
            Err(Reply::LinkRefused(place, why)) => Err(Reply::LinkRefused(rows[place], why)),
            other => other.map(|_| LinkReply::default()),
        }
    }

    /// The first rows whose persons may grow too large, as far as they fit one call. Each identifier
    /// is joined only to the first of its list, which makes the same persons with far fewer pairs.
    fn rows_of_large_persons(
        &mut self,
        sender: Sender,
        state: LinkState,
        lists: &[Vec<Identifier>],
    ) -> Vec<usize> {
        let (mut attempt, mut said) = (self.attempt(), BTreeSet::new());
        for (&first, others) in lists.iter().filter_map(|list| list.split_first()) {
            for &other in others {
                for link in self.links_in(&[first, other], sender.author) {
                    // Each repeat would lengthen its pair, and the time would be quadratic.
                    if said.insert(link.ends) {
                        attempt.say_for(sender, PatientLink { state, ..link });
                    }
                }
            }
        }
        let firsts = lists.iter().map(|list| Some(list.first()?.pseudonym));
        let mut links = 0;
        let fits = |&row: &usize| {
            links += LinkChange::links_in(&lists[row]);
            links <= CALL_PATIENTS_MAX
        };
        let rows = self.too_large(sender, &attempt.graph, firsts);
        rows.take_while(fits).collect()
    }
}
