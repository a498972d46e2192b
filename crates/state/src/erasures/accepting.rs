//! Taking requests in, and what the ledger says of who made them.

use std::iter::repeat_n;

use tamsin_protocol::{Account, ErasureRequest, LogIndex, Origin, Pseudonym, SiteId};
use tamsin_tables::both;

use super::indexes::Before;
use super::{Erasure, ErasureKey, Erasures};

impl Erasures {
    /// What [`Self::accept`] must be told with each of these `requests`.
    pub(crate) fn begin_accepting(&mut self, requests: &[ErasureRequest]) -> Vec<Before> {
        let pseudonyms = Vec::from_iter(requests.iter().map(|request| request.pseudonym));
        self.indexes.begin_batch(&pseudonyms)
    }

    /// Call this after the last of them. There were `count_before` erasures before the first.
    pub(crate) fn end_accepting(&mut self, log_index: LogIndex, count_before: usize) {
        let row = |index| (self.all.at(index).0, index as u32);
        let rows = Vec::from_iter((count_before..self.all.len()).map(row));
        let new = Vec::from_iter(count_before..self.all.len());
        // The lists never ask for an index.
        let mut indexes = std::mem::take(&mut self.indexes);
        let list = || {
            self.note_askers(&new);
            self.set_open(log_index, &new);
        };
        both(new.len(), || indexes.end_batch(rows), list);
        self.indexes = indexes;
    }

    pub(crate) fn accept(
        &mut self,
        log_index: LogIndex,
        taken_at: SiteId,
        (request, before): (ErasureRequest, Before),
        restored: bool,
    ) {
        let index = self.all.len();
        let next = u32::try_from(index).expect("there are fewer than four billion erasures");
        if let Some(index) = self.indexes.add(request.pseudonym, before, next) {
            self.changes.push(index);
            return self.accept_again(log_index, index as usize, request);
        }
        let erasure = Erasure {
            taken_at,
            asked_at: request.asked_at.unwrap_or(taken_at),
            accepted_ms: request.accepted_ms,
            asked: request.asked,
            position: request.position,
            reviewed: request.reviewed,
            requester: None,
            restored,
            accepted: log_index,
            cleared: 0,
            fenced: 0,
            first_fenced: 0,
            purged: 0,
            purge_waited: false,
            completed: 0,
            outcome: None,
        };
        self.all.push((request.pseudonym, erasure));
        self.changes.push(index as u32);
        if request.linked {
            self.doubt_person(index);
        }
    }

    fn note_askers(&mut self, indexes: &[usize]) {
        let asker = |index: &usize| self.all.at(*index).1.asked_at;
        for own in indexes.chunk_by(|one, next| asker(one) == asker(next)) {
            self.asked_by.entry(asker(&own[0])).or_default().extend(own);
        }
    }

    /// An identifier that went with its person enters the lists when somebody asks for it by name.
    fn accept_again(&mut self, log_index: LogIndex, index: usize, request: ErasureRequest) {
        self.forget_age(self.age(index));
        let erasure = &mut self.all.at_mut(index).1;
        // Only earlier releases wrote an earlier time here, and what they then reported must stand.
        erasure.accepted_ms = request.accepted_ms.min(erasure.accepted_ms);
        let is_newly_asked = request.asked && !std::mem::replace(&mut erasure.asked, true);
        if erasure.completed == 0 {
            self.open_linked.remove(&index);
            self.set_open(log_index, &[index]);
        } else if is_newly_asked {
            self.completed.push(index as u32);
        }
    }

    /// Makes an erasure say what `account` does. Returns whether that has put another request in its
    /// place among the links, which is possible only until it is assigned.
    pub(crate) fn restate(&mut self, log_index: LogIndex, site: SiteId, account: &Account) -> bool {
        let Account {
            request, origin, ..
        } = *account;
        let index = self.index_of(request.pseudonym);
        let is_rival = !self.request(index).is_same_as(request);
        if self.all.at(index).1.completed != 0 {
            let outcome = &mut self.all.at_mut(index).1.outcome;
            *outcome = account.ending.map(|(_, found)| found).or(*outcome);
            self.completions.push(index as u32);
        }
        if !is_rival {
            return false;
        }
        let age = self.age(index);
        let erasure = &mut self.all.at_mut(index).1;
        erasure.accepted_ms = request.accepted_ms;
        erasure.asked_at = request.asked_at.unwrap_or(site);
        erasure.requester = origin.map(|origin| origin.requester);
        match origin.and_then(|origin| origin.erased_with) {
            Some(cause) => self.causes.insert(index as u32, cause),
            None => self.causes.remove(index as u32),
        }
        let may_move = index >= self.assigned;
        if may_move {
            if self.unresolved_in_order.remove(&(erasure.position, index)) {
                self.unresolved_in_order.insert((request.position, index));
            }
            (erasure.position, erasure.reviewed) = (request.position, request.reviewed);
            (erasure.accepted, erasure.taken_at) = (log_index, site);
        }
        self.note_askers(&[index]);
        if self.forget_age(age) {
            self.set_open(log_index, &[index]);
        }
        may_move
    }

    /// Records the origins of the newest erasures.
    pub(crate) fn attribute(&mut self, runs: &[(usize, Option<Origin>)]) {
        let origins = runs
            .iter()
            .flat_map(|&(count, origin)| repeat_n(origin, count));
        for (index, origin) in (0..self.all.len()).rev().zip(origins.rev()) {
            let erasure = &mut self.all.at_mut(index).1;
            erasure.requester = origin.map(|origin| origin.requester);
            // One list can name two identifiers of a person. It has then asked for each.
            let is_named_too = erasure.asked && !erasure.restored;
            if !is_named_too && let Some(cause) = origin.and_then(|origin| origin.erased_with) {
                self.causes.insert(index as u32, cause);
            }
        }
    }

    /// The requests of the erasures that this one waits for, its own among them.
    pub(crate) fn requests_with(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = ErasureRequest> {
        self.member_indexes(pseudonym)
            .map(|index| self.request(index))
    }

    /// Who and what caused the erasure of `key`, if that was recorded.
    pub fn origin(&self, key: impl ErasureKey) -> Option<Origin> {
        let index = key.index_in(self)?;
        Some(Origin {
            requester: self.all.at(index as usize).1.requester?,
            erased_with: self.causes.get(index),
        })
    }

    /// The log index at which a client asked for `key`, or for the identifier that took it along.
    /// Zero if that request came back from a lost ledger.
    pub fn taken_from_client(&self, key: impl ErasureKey) -> LogIndex {
        let own = self.get(key);
        let position = own.map(|erasure| erasure.position);
        let cause = self.origin(key).and_then(|origin| origin.erased_with);
        cause
            .map_or(own, |cause| self.get(cause))
            .filter(|cause| cause.asked && !cause.restored && Some(cause.position) == position)
            .map_or(0, |cause| cause.accepted)
    }

    /// The identifier whose request took the erasure at `index` with it.
    pub(crate) fn erased_with(&self, index: usize) -> Option<Pseudonym> {
        if let Some(origin) = self.origin(self.located(index)) {
            return origin.erased_with;
        }
        // Earlier releases did not record it, but accepted a request ahead of those that it took.
        let accepted_ms = self.all.at(index).1.accepted_ms;
        let asked = self.persons.members(index).filter(|&member| {
            let (_, erasure) = self.all.at(member);
            erasure.asked && erasure.accepted_ms == accepted_ms
        });
        let first = asked.min().filter(|&first| first != index)?;
        Some(self.all.at(first).0)
    }

    /// The request that erases `pseudonym`, if one was accepted.
    pub fn request_for(&self, pseudonym: Pseudonym) -> Option<ErasureRequest> {
        Some(self.request(self.indexes.get(pseudonym)? as usize))
    }

    pub(super) fn request(&self, index: usize) -> ErasureRequest {
        let (pseudonym, erasure) = self.all.at(index);
        ErasureRequest {
            pseudonym,
            accepted_ms: erasure.accepted_ms,
            asked: erasure.asked,
            linked: self.persons.is_linked(index),
            position: erasure.position,
            reviewed: erasure.reviewed,
            asked_at: Some(erasure.asked_at),
        }
    }
}
