//! The erasures whose [last steps](crate::across::erasures::last_steps) wait for more than their own holders.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Claim, LogIndex, Pseudonym};

use super::persons::ordered;
use super::{ErasureKey, Erasures, Located};

/// What an erasure waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hold {
    /// Records that may be the patient's wait in a draft.
    Draft,
    /// Another request is still erasing an identifier of the patient.
    LinkedErasure,
    /// Nobody is known to have held the patient, but a hospital cannot say whom it has lost.
    UnsureHospital,
    /// See [`Event::HoldLastSteps`](tamsin_protocol::Event::HoldLastSteps).
    Keepers,
}

impl Erasures {
    /// What keeps the erasure of `key` open, if that is more than its own holders and its fence.
    pub(crate) fn hold_of(&self, key: impl ErasureKey) -> Option<Hold> {
        if self.held.is_empty() {
            return None;
        }
        self.held.get(&(key.index_in(self)? as usize)).copied()
    }

    pub(crate) fn hold(&mut self, held: Vec<(Located, Hold)>) {
        for (erased, hold) in held {
            let (index, erasure) = (erased.index as usize, self.at(erased));
            self.held.insert(index, hold);
            if erasure.purged == 0 && !erasure.purge_waited {
                self.all.at_mut(index).1.purge_waited = true;
            }
        }
    }

    /// Has every erasure with this `hold` judged again.
    pub(crate) fn release(&mut self, log_index: LogIndex, hold: Hold) {
        let released = self.held.extract_if(.., |_, own| *own == hold);
        let released = Vec::from_iter(released.map(|(index, _)| index));
        self.complete_if_done(log_index, released);
    }

    /// The drafts or the accounts of `pseudonym` have changed, which may end a hold on its person.
    pub(crate) fn note_news(&mut self, pseudonym: Pseudonym) {
        if !self.held.is_empty() && self.get(pseudonym).is_some() {
            self.news.push(pseudonym);
        }
    }

    /// The erased identifiers whose persons' holds the entry being applied may have ended.
    pub(crate) fn news_for_held(&mut self) -> Vec<Pseudonym> {
        let mut news = std::mem::take(&mut self.news);
        if !self.held.is_empty() {
            news.extend(self.due.iter().map(|&index| self.all.at(index).0));
        }
        news
    }

    /// The erasures to judge as the entry ends: those that have taken a step, and those of
    /// `reconsidered` that were held.
    pub(crate) fn take_due(&mut self, reconsidered: BTreeSet<Pseudonym>) -> Vec<usize> {
        let mut due = std::mem::take(&mut self.due);
        for pseudonym in reconsidered {
            let index = self.index_of(pseudonym);
            due.extend(self.held.remove(&index).map(|_| index));
        }
        ordered(due)
    }

    /// The most that all the holders of one erased identifier have done.
    pub(crate) fn claim_of_all_holders(&self, pseudonym: Pseudonym) -> Option<Claim> {
        let index = self.index_of(pseudonym);
        let erasure = self.all.at(index).1;
        if erasure.completed != 0 || self.is_done(index) {
            return Some(Claim::Retrained);
        }
        (erasure.purged != 0 || self.is_purged(index)).then_some(Claim::Purged)
    }
}
