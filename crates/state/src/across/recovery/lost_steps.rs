//! An open erasure keeps the times of its fence and its purge, even if the ledger loses those steps.
//!
//! The keepers get a new [`Account`](tamsin_protocol::Account) after each of the two, and no client hears of the
//! step before they have saved it. A recovered ledger takes the steps again, since a certificate needs
//! their entries, but it reports the times of the [account that stands](super::eras).

use itertools::Itertools;
use tamsin_protocol::{
    CompletionDetail, PersonMark, Pseudonym, RosterStatus, SiteId, Steps, Subject, Vocabulary,
};
use tamsin_tables::filter_map_in_parts;

use crate::State;
use crate::across::erasures::reports::Reporter;
use crate::erasures::Located;
use crate::erasures::late_holdings::Moment;

impl State {
    /// The steps in the account of `pseudonym` that the ledger has adopted.
    pub(crate) fn returned_steps(&self, pseudonym: Pseudonym) -> Steps {
        let account = self.recovery.earlier_completions.accounts.get(pseudonym);
        account.map(|account| account.steps).unwrap_or_default()
    }

    pub(crate) fn person_mark(&self, erased: Located) -> PersonMark {
        let members = self.erasures.locate_covered_members(erased);
        members.map(|member| member.pseudonym).collect()
    }

    /// Those of the returned steps that clients are told of. A fence says nothing of an identifier
    /// that the person has gained since, or may yet gain.
    pub(crate) fn standing_steps(&self, erased: Located) -> Steps {
        let mut steps = self.returned_steps(erased.pseudonym);
        steps.fenced_ms.take_if(|_| {
            let is_complete = self.erasures.at(erased).completed != 0;
            let knows_person = is_complete || self.erasures.is_resolved(erased);
            !knows_person || self.person_mark(erased) != steps.person
        });
        steps
    }

    /// What the keepers save of an erasure's steps. Only its person is left once it is complete.
    pub(crate) fn kept_steps(&self, erased: Located, reporter: &mut Reporter) -> Steps {
        let returned = self.returned_steps(erased.pseudonym);
        if self.completed_ms(erased).is_some() {
            let person = returned.person;
            return Steps {
                person,
                ..Steps::default()
            };
        } else if !self.erasures.at(erased).has_taken_a_step() {
            return returned;
        }
        let reported = reporter.steps(erased);
        std::cmp::max_by_key(returned, reported, |steps| steps.progress())
    }

    /// What the keepers save of the holders that have purged an identifier whose erasure is open.
    pub(crate) fn purge_subjects(&self, erased: Located) -> Vec<Subject> {
        if self.completed_ms(erased).is_some() {
            return Vec::new();
        }
        let identifier = erased.pseudonym;
        let has_purged = |&site: &SiteId| {
            let listing = self.erasures.listing(site, erased);
            matches!(listing, RosterStatus::Purged | RosterStatus::Attested)
        };
        let purges = &self.recovery.earlier_completions.purges;
        let returned = purges.group((identifier, SiteId(0)), |key| key.0);
        let returned = returned.map(|((_, site), ())| site);
        let sites = self.holders_of(erased).filter(has_purged).chain(returned);
        let detail = |site| Subject::Detail(CompletionDetail::Purged { identifier, site });
        sites.sorted().dedup().map(detail).collect()
    }

    /// Whether a receipt shows that `site` had purged `identifier` in a lost history.
    pub(crate) fn had_purged(&self, identifier: Pseudonym, site: SiteId) -> bool {
        let earlier = &self.recovery.earlier_completions;
        earlier.times_of(identifier, Some(site)).is_some()
            || earlier.purges.get((identifier, site)).is_some()
    }

    /// The identifiers and holders that a returned purge of `erasure` did not cover.
    pub(crate) fn late_for_returned_purge(&self, erasure: Pseudonym) -> Vec<(Pseudonym, SiteId)> {
        // In a halt, the receipts that cover a holder may be yet to come.
        let account = self.recovery.earlier_completions.accounts.get(erasure);
        let account =
            account.filter(|account| account.steps.purged_ms.is_some() && !self.is_halted());
        let Some(account) = account else {
            return Vec::new();
        };
        let members = self.erasures.members(erasure).map(|(member, _)| member);
        let is_same_person = PersonMark::from_iter(members.clone()) == account.steps.person;
        let is_covered = |&(identifier, site): &(Pseudonym, SiteId)| {
            let completion = self.earlier_completion(identifier);
            let purged_ms = completion.map(|times| times.purged_ms);
            let purged_ms = purged_ms.or(self.returned_steps(identifier).purged_ms);
            let was_in_time =
                is_same_person || (purged_ms.is_some() && purged_ms <= account.steps.purged_ms);
            let attested_at = self.erasures.first_attestation(site, identifier);
            (was_in_time && self.had_purged(identifier, site))
                || attested_at.is_some_and(|attested_at| attested_at < account.log_index)
        };
        let holdings = members.flat_map(|id| self.holders_of(id).map(move |site| (id, site)));
        holdings.filter(|holding| !is_covered(holding)).collect()
    }

    /// In a halt, has the holders of the open and assigned `erasure` checked against any purge that has come back by
    /// its end. An erasure that is assigned only then is checked at once.
    pub(crate) fn check_purge_after_halt(&mut self, erasure: Pseudonym) {
        if self.is_halted() && self.vocabulary() >= Vocabulary::FOURTH {
            let earlier = &mut self.recovery.earlier_completions;
            earlier.unchecked_purges.push_back(erasure);
        }
    }

    /// Opens the addenda that the purges which a halt has taken back call for.
    pub(crate) fn check_returned_purges(&mut self, now: Moment) {
        let unchecked = std::mem::take(&mut self.recovery.earlier_completions.unchecked_purges);
        let open = filter_map_in_parts(&Vec::from_iter(unchecked), |&erasure| {
            let is_purged = self.returned_steps(erasure).purged_ms.is_some();
            (is_purged && self.completed_ms(erasure).is_none()).then_some(erasure)
        });
        self.find_late_holders(now, &open);
    }
}
