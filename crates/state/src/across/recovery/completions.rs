//! A completion never changes, even if the ledger loses it.
//!
//! Its outcome is fixed in the entry that completes it, and a holder that it does not cover gets an
//! [addendum](crate::across::erasures::addenda). Sites keep a hub's receipt for each [`Completion`], and give it back
//! to a ledger that has lost entries. A receipt never completes anything: the erasure takes its steps
//! again, so that it has a certificate. But it ends with the times and the outcome of the
//! [account that stands](super::eras).

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{
    Account, Completion, CompletionDetail, CompletionTimes, Finding, LogIndex, PatientLink,
    Pseudonym, SiteId, Subject,
};
use tamsin_tables::{filter_map_in_parts, map_in_parts};

use super::recorded_persons::member_details;
use crate::across::erasures::reports::Reporter;
use crate::across::persons::previews::Remainders;
use crate::erasures::Located;
use crate::erasures::late_holdings::Moment;
use crate::{ErasureKey, State};

/// Taking back what the ledger has lost.
impl State {
    /// Reads side by side what has come back of these erasures, and whether the ledger has them.
    pub fn read_returned_ahead(&self, erasures: impl Iterator<Item = Pseudonym> + Clone) {
        if self.epoch() > 0 {
            self.erasures.read_indexes_ahead(erasures.clone());
            self.recovery.earlier_completions.read_ahead(erasures);
        }
    }

    /// Of several for one identifier and holder, the first of the earliest counts.
    pub(crate) fn restore_completions(&mut self, completions: &[Completion]) {
        let row = |it: &Completion| ((it.pseudonym, it.holder), it.times);
        let mut rows = filter_map_in_parts(completions, |it| self.is_earliest(it).then(|| row(it)));
        rows.sort_by_key(|&(key, times)| (key, times.completed_ms));
        rows.dedup_by_key(|&mut (key, _)| key);
        self.recovery.earlier_completions.times.insert_all(rows);
    }

    pub(crate) fn restore_detail(&mut self, now: Moment, detail: CompletionDetail) {
        if !self.lacks_detail(detail) {
            return;
        }
        let epoch = self.epoch();
        let earlier = &mut self.recovery.earlier_completions;
        match detail {
            CompletionDetail::Unsure { completed_ms, site } => {
                earlier.unsure.insert((completed_ms, site), now.log_index);
            }
            CompletionDetail::Purged { identifier, site } => {
                earlier.purges.insert((identifier, site), ());
            }
            CompletionDetail::Member { person, identifier } => {
                earlier.members.insert((person, identifier), ());
            }
            CompletionDetail::StoredNothing { identifier, site } => {
                earlier.stored_nothing.insert((identifier, site), ());
            }
            CompletionDetail::OnlyEnrolled { identifier, site } => {
                earlier.only_enrolled.insert((identifier, site), ());
            }
            CompletionDetail::Unwritten { identifier, site } => {
                earlier.unwritten.insert((identifier, site), epoch);
            }
            CompletionDetail::Addendum(holding, times, era) => {
                self.restore_addendum(now, holding, times, era);
            }
        }
    }

    /// Whether the ledger should take `completion` back. One that it has reported itself stands.
    pub fn lacks_completion(&self, completion: &Completion) -> bool {
        !self.erasures.is_complete(completion.pseudonym) && self.is_earliest(completion)
    }

    /// Whether the ledger should take `detail` back.
    pub fn lacks_detail(&self, detail: CompletionDetail) -> bool {
        let earlier = &self.recovery.earlier_completions;
        match detail {
            CompletionDetail::Unsure { completed_ms, site } => {
                earlier.unsure.get((completed_ms, site)).is_none()
            }
            CompletionDetail::Member { person, identifier } => {
                earlier.members.get((person, identifier)).is_none()
            }
            // Outside a halt, the ledger may have lacked the erasure and let a load through.
            CompletionDetail::StoredNothing { identifier, site } => {
                self.is_halted() && earlier.stored_nothing.get((identifier, site)).is_none()
            }
            CompletionDetail::OnlyEnrolled { identifier, site } => {
                earlier.only_enrolled.get((identifier, site)).is_none()
            }
            CompletionDetail::Unwritten { identifier, site } => {
                let is_said = earlier.unwritten.get((identifier, site)) == Some(self.epoch());
                self.epoch() > 0 && !self.knows_roster(site) && !is_said
            }
            CompletionDetail::Purged { identifier, site } => !self.had_purged(identifier, site),
            CompletionDetail::Addendum(holding, times, era) => {
                self.lacks_addendum(holding, times.is_some(), era)
            }
        }
    }

    /// Whether `completion` is earlier than any that the ledger knows of.
    fn is_earliest(&self, completion: &Completion) -> bool {
        let earlier = &self.recovery.earlier_completions;
        let restored = earlier.times_of(completion.pseudonym, completion.holder);
        let restored_ms = restored.map(|times| times.completed_ms);
        let erasure = self.erasures.get(completion.pseudonym);
        let erasure = erasure.filter(|_| self.earlier_ending(completion.pseudonym).is_none());
        let written_ms = erasure.and_then(|erasure| self.time_ms(erasure.completed));
        let mut known_ms = restored_ms.into_iter().chain(written_ms);
        known_ms.all(|known_ms| completion.times.completed_ms < known_ms)
    }

    /// When the erasure of `pseudonym` was complete in a lost history.
    pub fn earlier_completion(&self, pseudonym: Pseudonym) -> Option<CompletionTimes> {
        let account = self.recovery.earlier_completions.accounts.get(pseudonym);
        if let Some(account) =
            account.filter(|account| account.era.is_known() || account.ending.is_some())
        {
            return account.ending.map(|(times, _)| times);
        }
        // Earlier releases gave no accounts, and reported a completion before any site had saved it.
        let completions = self.recovery.earlier_completions.of(pseudonym);
        let follows_request = |times: &CompletionTimes| {
            let erasure = self.erasures.get(pseudonym);
            erasure.is_none_or(|erasure| erasure.accepted_ms <= times.completed_ms)
        };
        let times = completions.map(|(_, times)| times);
        times.filter(follows_request).min()
    }

    /// The times and the outcome in the account of `pseudonym` that the ledger has adopted.
    pub(crate) fn earlier_ending(
        &self,
        pseudonym: Pseudonym,
    ) -> Option<(CompletionTimes, Finding)> {
        self.recovery
            .earlier_completions
            .accounts
            .get(pseudonym)?
            .ending
    }

    /// What sites have given back of the completion of `pseudonym`. Those sites may drop their copies,
    /// so the keepers need these even while the erasure is taking its steps again.
    pub(crate) fn given_back_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = Subject> {
        let earlier = self.earlier_completion(pseudonym).into_iter();
        let unsure = earlier.flat_map(move |CompletionTimes { completed_ms, .. }| {
            let sites = self
                .recovery
                .earlier_completions
                .unsure_at(completed_ms, LogIndex::MAX);
            sites.map(move |site| CompletionDetail::Unsure { completed_ms, site })
        });
        let members = member_details(self.recorded_person(pseudonym).unwrap_or_default());
        let details = self
            .addendum_details(pseudonym)
            .chain(unsure)
            .chain(members);
        let completions = self.recovery.earlier_completions.of(pseudonym);
        let completions = completions.map(move |(holder, times)| Completion {
            pseudonym,
            holder,
            times,
        });
        details
            .map(Subject::Detail)
            .chain(completions.map(Subject::Completion))
    }

    /// Whether a hospital held `pseudonym` in a lost history, or cannot rule that out.
    pub(crate) fn was_held_earlier(&self, pseudonym: Pseudonym) -> bool {
        self.was_surely_held_earlier(pseudonym) || self.may_have_been_stored_earlier(pseudonym)
    }

    /// Whether a hospital held `pseudonym` in a lost history. It may have lost its disk since.
    pub(crate) fn was_surely_held_earlier(&self, pseudonym: Pseudonym) -> bool {
        let mut completions = self.recovery.earlier_completions.of(pseudonym);
        completions.any(|(holder, _)| holder.is_some())
            || self.recovery.held_earlier.get(pseudonym).is_some()
    }

    /// Whether a hospital held `key` in any history.
    pub fn was_ever_held(&self, key: impl ErasureKey) -> bool {
        self.holders_of(key).next().is_some() || self.was_held_earlier(key.pseudonym())
    }

    pub(crate) fn holders_of(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let attested = self.erasures.emptied_sites(key);
        let waiting = self.erasures.waiting_for(key);
        attested.chain(waiting.filter(move |&site| !self.had_stored_nothing(key.pseudonym(), site)))
    }

    /// What sites keep of the complete identifiers of these persons. Identifiers that earlier requests
    /// erased are included, or their holders would later seem to have turned up since.
    pub(crate) fn completion_subjects(&self, erased: Vec<Located>) -> Vec<Subject> {
        let mut seen = BTreeSet::new();
        let persons = erased.into_iter().filter(|&erased| {
            let person = self.erasures.person_number(erased);
            person.is_none_or(|person| seen.insert(person))
        });
        let members = persons.flat_map(|erased| self.erasures.locate_members(erased));
        let (mut subjects, mut unsure) = (Vec::new(), BTreeSet::new());
        let (mut reporter, mut listed) = (Reporter::new(self), BTreeSet::new());
        for erased in members.unique_by(|member| member.pseudonym) {
            let (pseudonym, status) = (erased.pseudonym, reporter.unmarked_status(erased));
            // The details come first, so that whoever has a completion has them too.
            subjects.extend(self.addendum_details(pseudonym).map(Subject::Detail));
            subjects.extend(self.claims_of_nothing(erased));
            let (Some(completed_ms), Some(purged_ms), Some(fenced_ms), Some(outcome)) = (
                status.completed_ms,
                status.purged_ms,
                status.fenced_ms,
                status.outcome,
            ) else {
                continue;
            };
            for site in status.unsure {
                if unsure.insert((completed_ms, site)) {
                    let detail = CompletionDetail::Unsure { completed_ms, site };
                    subjects.push(Subject::Detail(detail));
                }
            }
            let (steps, identifiers) = self.steps_of_complete(erased);
            if listed.insert(steps.person) {
                subjects.extend(member_details(identifiers).map(Subject::Detail));
            }
            let holders = self.holders_of(erased);
            let in_time = holders.filter(|&site| !self.erasures.addenda.has_own(pseudonym, site));
            let mut holders: Vec<_> = in_time.map(Some).collect();
            if holders.is_empty() {
                holders.push(None);
            }
            let times = CompletionTimes {
                completed_ms,
                purged_ms,
                fenced_ms,
            };
            subjects.push(Subject::Account(Account {
                era: self.standing_era(erased),
                request: self.erasures.request_at(erased),
                origin: self.erasures.origin(erased),
                ending: Some((times, outcome)),
                steps,
                serve_while_retraining_ms: self.serve_while_retraining_ms(erased),
            }));
            subjects.extend(holders.into_iter().map(|holder| {
                Subject::Completion(Completion {
                    pseudonym,
                    holder,
                    times,
                })
            }));
        }
        subjects
    }
}

/// What a completion says, and whom it covers.
impl State {
    /// Fixes the outcome of each erasure that the entry being applied has completed.
    pub(crate) fn conclude(&mut self, now: Moment, completions_before: usize) {
        let completed = self.erasures.completed_after(completions_before);
        let lacks_outcome = |&erased: &Located| self.erasures.at(erased).completed == now.log_index;
        let completed = completed.filter(lacks_outcome).collect_vec();
        self.read_returned_ahead(completed.iter().map(|erased| erased.pseudonym));
        // Nearly all of a storm were held, and have no earlier history.
        let is_plain = |&erased: &Located| {
            self.earlier_completion(erased.pseudonym).is_none() && self.was_ever_held(erased)
        };
        let mut remainders = Remainders::new(self);
        let outcome = |(&erased, is_plain)| match is_plain {
            true => Finding::Erased,
            false => self.find_outcome(erased, &mut remainders),
        };
        let outcomes = completed.iter().zip(map_in_parts(&completed, is_plain));
        let outcomes = outcomes.map(outcome).collect_vec();
        for (&erased, outcome) in completed.iter().zip(outcomes) {
            self.erasures.set_outcome(erased, outcome);
        }
        // Its receipts may have come back only after its holders were assigned.
        if self.epoch() > 0 {
            let amended = self.erasures.completed_after(completions_before);
            let amended = amended.map(|erased| erased.pseudonym);
            let complete = amended.filter(|&pseudonym| self.erasures.is_complete(pseudonym));
            self.find_late_holders(now, &complete.collect_vec());
        }
    }

    pub(crate) fn find_outcome(&self, erased: Located, remainders: &mut Remainders) -> Finding {
        let pseudonym = erased.pseudonym;
        if let Some((_, outcome)) = self.earlier_ending(pseudonym) {
            return outcome;
        }
        // The receipts of earlier releases name the holders, but not the outcome.
        let mut located = self.erasures.locate_members(erased);
        let mut members = located.clone().map(|member| member.pseudonym);
        let is_found = match self.earlier_completion(pseudonym) {
            Some(_) => members.any(|member| {
                let is_covered = |site| self.covers(pseudonym, member, site);
                self.was_held_earlier(member) || self.holders_of(member).any(is_covered)
            }),
            None => {
                located.any(|member| self.was_ever_held(member)) || remainders.of(members).found
            }
        };
        match is_found {
            true => Finding::Erased,
            false => Finding::NotFound,
        }
    }

    /// Opens an addendum for each holder of these erasures' persons that a completion does not cover,
    /// or else the purge.
    pub(crate) fn find_late_holders(&mut self, now: Moment, erased: &[Pseudonym]) {
        // A recovery asks this of millions, and finds none. An addendum never uncovers a holder.
        let covered = map_in_parts(erased, |&erasure| self.covered_earlier(erasure));
        for (&erasure, covered) in erased.iter().zip(covered) {
            if let Some(covered) = covered {
                self.erasures.stop_aging(covered);
                continue;
            }
            let was_complete = self.earlier_completion(erasure).is_some();
            // In a halt, the receipts that cover a holder may be yet to come.
            if !self.erasures.is_assigned(erasure) {
                continue;
            } else if was_complete {
                self.erasures.stop_aging(erasure);
            } else if !self.erasures.is_complete(erasure) {
                self.check_purge_after_halt(erasure);
                let late = [
                    self.erasures.late_for_purge(erasure),
                    self.late_for_returned_purge(erasure),
                ];
                for (identifier, site) in late.concat() {
                    if self.holders_of(identifier).contains(&site) {
                        self.open_addendum(now, erasure, site, identifier);
                    }
                }
                continue;
            }
            let members = self.erasures.members(erasure).map(|(member, _)| member);
            self.open_addenda_among(now, erasure, &members.collect_vec());
        }
    }

    /// Finds an assigned `erasure`, if a completion in a lost history covers all the holders of its person.
    fn covered_earlier(&self, erasure: Pseudonym) -> Option<Located> {
        let is_covered = |(identifier, _)| {
            (self.holders_of(identifier)).all(|site| self.covers(erasure, identifier, site))
        };
        let are_all_covered = self.earlier_completion(erasure).is_some()
            && self.erasures.is_assigned(erasure)
            && self.erasures.members(erasure).all(is_covered);
        are_all_covered.then(|| self.erasures.locate(erasure))?
    }

    /// A request of its own has erased further identifiers of this person. An earlier erasure that
    /// found nobody names their holders, or it would go on saying that the person was never held.
    /// Any other that is purged names those that still have records.
    pub(crate) fn amend_earlier(&mut self, now: Moment, person: &[Pseudonym]) {
        self.amend_those_purged(now, person);
        for &member in person {
            let outcome = self
                .erasures
                .get(member)
                .and_then(|erasure| erasure.outcome);
            if outcome == Some(Finding::NotFound) {
                self.open_addenda_among(now, member, person);
            }
        }
    }

    /// The same for links whose ends were both erased already, and so lead to no further request.
    pub(crate) fn amend_those_linked(&mut self, now: Moment, links: &[PatientLink]) {
        // A link that comes back to a halted ledger is followed by the receipts of its addenda.
        if self.is_halted() {
            return;
        }
        let mut seen = BTreeSet::new();
        for link in links {
            let is_erased = |end| self.erasures.is_assigned(end);
            if link.ends.into_iter().all(is_erased) && !seen.contains(&link.ends[0]) {
                let person = self
                    .persons
                    .links
                    .graph()
                    .walk(link.ends[0], |_, to| is_erased(to));
                self.amend_earlier(now, &person.iter().copied().collect_vec());
                seen.extend(person);
            }
        }
    }

    fn open_addenda_among(&mut self, now: Moment, erasure: Pseudonym, identifiers: &[Pseudonym]) {
        for &identifier in identifiers {
            for site in self.holders_of(identifier).collect_vec() {
                if !self.covers(erasure, identifier, site) {
                    self.open_addendum(now, erasure, site, identifier);
                }
            }
        }
    }

    /// Whether `site` had attested for `identifier` as part of the first completion of `erasure`.
    fn covers(&self, erasure: Pseudonym, identifier: Pseudonym, site: SiteId) -> bool {
        let (Some(own), Some(other)) = (self.erasures.get(erasure), self.erasures.get(identifier))
        else {
            return false;
        };
        let had_attested_by = |log_index: LogIndex| {
            let mut attestations = self.erasures.attestations(identifier);
            attestations.any(|(attester, attested)| attester == site && attested <= log_index)
        };
        if own.completed != 0 && !had_attested_by(own.completed) {
            return self.had_attested_in_lost_entries(erasure, identifier, site);
        }
        let Some(earlier) = self.earlier_completion(erasure) else {
            let mut person = self.erasures.covered_members(erasure);
            return person.any(|(id, _)| id == identifier);
        };
        let is_of_earlier_request = other.accepted_ms < own.accepted_ms;
        let receipt = self
            .recovery
            .earlier_completions
            .times_of(identifier, Some(site));
        // The ledger takes no receipt for an erasure whose completion it has not lost.
        let kept_ms = self.time_ms(other.completed);
        let was_kept = kept_ms.is_some_and(|kept_ms| kept_ms <= earlier.completed_ms)
            && self.earlier_completion(identifier).is_none();
        match receipt {
            Some(times) => is_of_earlier_request || times.completed_ms <= earlier.completed_ms,
            None if was_kept && had_attested_by(other.completed) => true,
            // If that holder was late for this erasure too, a receipt of its own says so.
            None => is_of_earlier_request && self.erasures.addenda.has_own(identifier, site),
        }
    }

    /// Whether a receipt shows that `site` did its part for a completion that the ledger has lost. If
    /// it lists `identifier` again, from a backup, it purges as after any restore and is not late.
    pub(crate) fn had_attested_in_lost_entries(
        &self,
        erasure: Pseudonym,
        identifier: Pseudonym,
        site: SiteId,
    ) -> bool {
        let receipt = self
            .recovery
            .earlier_completions
            .times_of(identifier, Some(site));
        let times = receipt.zip(self.completed_ms(erasure));
        let mut person = self.erasures.covered_members(erasure);
        times.is_some_and(|(receipt, completed_ms)| receipt.completed_ms <= completed_ms)
            && person.any(|(member, _)| member == identifier)
    }

    /// The holders that have listed the person of a complete erasure again, after the ledger had lost
    /// their attestations, each with its new fence. Nothing until all of them have attested again.
    pub fn returned_holders(
        &self,
        erasure: Pseudonym,
    ) -> Option<Vec<(SiteId, Pseudonym, crate::Fence)>> {
        let (completed, mut returned) = (self.erasures.get(erasure)?.completed, Vec::new());
        for (identifier, _) in self.erasures.covered_members(erasure) {
            let attested = self.erasures.attestations(identifier);
            let since = attested.filter_map(|(site, at)| (at > completed).then_some(site));
            for site in since.chain(self.erasures.waiting_for(identifier)) {
                if self.erasures.addenda.follows(erasure, site, identifier) {
                    continue;
                } else if !self.erasures.has_attested(site, identifier) {
                    return None;
                }
                let round = self.erasures.round(identifier);
                returned.push((
                    site,
                    identifier,
                    self.erasures.fences(identifier).nth(round)?,
                ));
            }
        }
        Some(returned)
    }

    /// When the erasure of `key` was first complete, in any history.
    pub fn completed_ms(&self, key: impl ErasureKey) -> Option<u64> {
        let erasure = self.erasures.get(key)?;
        let written_ms = self.time_ms(erasure.completed);
        match self.earlier_completion(key.pseudonym()) {
            Some(times) => Some(times.completed_ms),
            None => written_ms.map(|written_ms| written_ms.max(erasure.accepted_ms)),
        }
    }

    /// The hospitals that could not say whom they had lost or held when the erasure of `pseudonym` was first
    /// complete. It became so in this ledger at `completed`.
    pub(crate) fn unsure_sites(&self, pseudonym: Pseudonym, completed: LogIndex) -> Vec<SiteId> {
        let Some(CompletionTimes { completed_ms, .. }) = self.earlier_completion(pseudonym) else {
            let mut sites = self.recovery.unknown_losses.as_of(completed);
            sites.extend(self.sites_unexplained_for(pseudonym, completed));
            sites.extend(self.recovery.written_off.as_of(completed));
            return Vec::from_iter(BTreeSet::from_iter(sites));
        };
        let through = if completed == 0 {
            LogIndex::MAX
        } else {
            let adopted = self.recovery.earlier_completions.accounts.get(pseudonym);
            adopted.map_or(completed, |account| account.log_index.max(completed))
        };
        self.recovery
            .earlier_completions
            .unsure_at(completed_ms, through)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;

    use super::*;
    use tamsin_protocol::{
        Budget, Entry, ErasureRequest, Event, Genesis, Layout, ModelSpec, TrainingPlan,
    };

    #[test]
    fn counting_the_overdue_does_not_go_through_the_erasures_that_were_complete_before() {
        let spec = ModelSpec {
            learner: String::new(),
            seed: 0,
            features: String::new(),
            settings: String::new(),
            base: None,
        };
        let (layout, budget) = (
            Layout {
                shards: 1,
                slices: 1,
            },
            Budget::NONE,
        );
        let mut state = State::new(&Genesis {
            origin: "test".into(),
            sites: vec![SigningKey::from_bytes(&[1; 32]).verifying_key()],
            plan: TrainingPlan {
                spec,
                layout,
                budget,
            },
            lease_ms: 1,
            approvals: None,
        });
        let [complete, open] = [1, 2].map(|number| Pseudonym([number; 16]));
        let completion = Completion {
            pseudonym: complete,
            holder: None,
            times: CompletionTimes {
                completed_ms: 1,
                purged_ms: 1,
                fenced_ms: 1,
            },
        };
        let erase = Event::Erase {
            site: SiteId(1),
            requests: vec![
                ErasureRequest::new(complete, 0),
                ErasureRequest::new(open, 0),
            ],
            restored: true,
        };
        let halt = Event::Halt { epoch: 1 };
        let events = vec![
            halt,
            erase,
            Event::WereComplete(vec![completion]),
            Event::Resume,
        ];
        state.apply(&Entry { time_ms: 2, events });
        assert_eq!(state.erasures.open().len(), 2);
        assert_eq!(Vec::from_iter(state.erasures.aging()), [&(0, 1)]);
    }
}
