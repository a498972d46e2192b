//! What clients and sites are told of the erasures in the ledger.

use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{
    Asker, CompletionTimes, ErasureStatus, Finding, PersonMark, Pseudonym, Remainder, RosterStatus,
    SiteId, Stage, StatusList, Steps,
};
use tamsin_tables::in_parts;

use crate::State;
use crate::across::persons::previews::Remainders;
use crate::erasures::{Hold, Located};

/// What the erasures of one person must share to have the same status: the person's number, when
/// they took their steps, what they found, and how far a lost history had brought them.
type Likeness = (
    u32,
    [u64; 4],
    Option<Finding>,
    Option<CompletionTimes>,
    Steps,
);

/// Makes many statuses. It looks at a person once, however many of its identifiers are named.
pub(crate) struct Reporter<'a> {
    state: &'a State,
    remainders: Remainders<'a>,
    persons: BTreeMap<Likeness, ErasureStatus>,
    person_marks: BTreeMap<Option<u32>, PersonMark>,
}

impl<'a> Reporter<'a> {
    pub(crate) fn new(state: &'a State) -> Self {
        Self {
            state,
            remainders: Remainders::new(state),
            persons: BTreeMap::new(),
            person_marks: BTreeMap::new(),
        }
    }

    /// A status without [`Asker::mark`], which takes a hash.
    pub(crate) fn unmarked_status(&mut self, erased: Located) -> ErasureStatus {
        let (state, pseudonym) = (self.state, erased.pseudonym);
        let person = state.erasures.covered_number(erased);
        let Some(person) = person.filter(|_| !state.erasures.addenda.has_any(pseudonym)) else {
            return state.status_with(erased, &mut self.remainders);
        };
        let own = state.erasures.at(erased);
        let steps = [own.accepted, own.accepted_ms, own.purged, own.completed];
        let earlier = state.earlier_completion(pseudonym);
        let returned = state.returned_steps(pseudonym);
        let alike = self
            .persons
            .entry((person, steps, own.outcome, earlier, returned));
        let status = alike.or_insert_with(|| state.status_with(erased, &mut self.remainders));
        ErasureStatus {
            pseudonym,
            asker: state.unmarked_asker(erased),
            ..status.clone()
        }
    }

    /// The steps that clients are told an open erasure has taken.
    pub(crate) fn steps(&mut self, erased: Located) -> Steps {
        let (state, status) = (self.state, self.unmarked_status(erased));
        let ErasureStatus {
            fenced_ms,
            purged_ms,
            ..
        } = *status.as_reported();
        let mark = self
            .person_marks
            .entry(state.erasures.covered_number(erased));
        let person = *mark.or_insert_with(|| state.person_mark(erased));
        Steps {
            fenced_ms,
            purged_ms,
            person,
        }
    }

    fn status(&mut self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        let erased = self.state.erasures.locate(pseudonym)?;
        let requester = self.state.erasures.at(erased).requester;
        let mut status = self.unmarked_status(erased);
        status.asker.mark = requester.map(|requester| Asker::mark(pseudonym, requester));
        Some(status)
    }
}

impl State {
    /// What a client is told of the erasure of `pseudonym`, and so of its whole person.
    pub fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        Reporter::new(self).status(pseudonym)
    }

    /// The stage in that status, as it is reported. This is cheap enough to ask at every step.
    pub fn reported_stage(&self, pseudonym: Pseudonym) -> Option<Stage> {
        let erased = self.erasures.locate(pseudonym)?;
        if self.earlier_completion(pseudonym).is_some() {
            return Some(Stage::Complete);
        }
        Some(match self.erasures.stage(erased)? {
            Stage::Accepted if self.standing_steps(erased).fenced_ms.is_some() => Stage::Fenced,
            stage => stage,
        })
    }

    /// What is left of the person whom the erasure of `pseudonym` belongs to.
    pub fn remainder(&self, pseudonym: Pseudonym) -> Remainder {
        let members = self.erasures.covered_members(pseudonym);
        let mut members = members.map(|(member, _)| member);
        let mut remainder = Remainders::new(self).of(members.clone());
        // Its holders may have lost their disks together with the ledger.
        remainder.found |= members.any(|member| self.was_held_earlier(member));
        remainder
    }

    fn unmarked_asker(&self, erased: Located) -> Asker {
        let origin = self.erasures.origin(erased);
        Asker {
            site: self.erasures.at(erased).asked_at,
            erased_with: origin.and_then(|origin| origin.erased_with),
            mark: None,
            taken_in: self.erasures.taken_from_client(erased),
        }
    }

    fn status_with(&self, erased: Located, remainders: &mut Remainders) -> ErasureStatus {
        let (erasures, pseudonym) = (&self.erasures, erased.pseudonym);
        let erasure = erasures.at(erased);
        let stage = erasures.stage(erased).expect("the erasure was found");
        let person = erasures.locate_covered_members(erased);
        let is_open = stage < Stage::Complete;
        let unknown = erasures.unknown_holders(erased).filter(|_| is_open);
        let unknown: Vec<SiteId> = unknown.collect();
        let addenda = self.addenda_of(pseudonym);
        let is_late = |site: &SiteId| addenda.iter().any(|addendum| addendum.site == *site);
        let holders = person.clone().flat_map(|member| {
            let (holders, member) = (erasures.waiting_for(member), member.pseudonym);
            holders.filter(move |&site| {
                is_open || !self.had_attested_in_lost_entries(pseudonym, member, site)
            })
        });
        let holders = holders.filter(|site| is_open || !is_late(site));
        let awaited_unsure = match erasures.hold_of(erased) {
            Some(Hold::UnsureHospital) => self.unsure_members(),
            _ => Vec::new(),
        };
        let awaited = holders.chain(unknown.clone()).chain(awaited_unsure.clone());
        let awaited = awaited.chain(remainders.awaited_elsewhere(erased));
        let waiting_for: Vec<SiteId> = awaited.sorted().dedup().collect();
        assert!(
            is_open || waiting_for.is_empty(),
            "invariant 3: no erasure is complete until every holder has attested"
        );

        // Wall clocks jump, but an erasure's times should still read in order.
        let time_ms = |log_index| Some(self.time_ms(log_index)?.max(erasure.accepted_ms));
        let first_fenced = |member| erasures.at(member).first_fenced;
        let fenced = person.clone().map(first_fenced).max();
        let fenced_ms = fenced.filter(|_| stage >= Stage::Fenced).and_then(time_ms);
        let returned = self.standing_steps(erased);
        let fenced_ms = fenced_ms.map(|ms| returned.fenced_ms.unwrap_or(ms));
        let purged_ms = time_ms(erasure.purged).map(|ms| returned.purged_ms.unwrap_or(ms));
        let completed_ms =
            time_ms(erasure.completed).and_then(|ms| fenced_ms.max(purged_ms).max(Some(ms)));
        let remainder = remainders.of(person.clone().map(|member| member.pseudonym));
        let earlier = self.earlier_completion(pseudonym);
        let members = person.clone().map(|it| (it.pseudonym, erasures.at(it)));
        let first = members
            .filter(|(_, other)| other.asked && other.position != erasure.position)
            .filter(|(_, other)| other.accepted_ms <= erasure.accepted_ms)
            .min_by_key(|(_, other)| (other.accepted_ms, other.position));
        let removed = waiting_for.iter().filter(|&&site| !self.belongs(site));
        ErasureStatus {
            pseudonym,
            asker: self.unmarked_asker(erased),
            follows: first.map(|(id, _)| id),
            stage,
            outcome: erasure.outcome,
            unsure: (awaited_unsure.into_iter().filter(|_| earlier.is_none()))
                .chain(self.unsure_sites(pseudonym, erasure.completed))
                .collect(),
            addenda,
            identifiers: person.count() as u32,
            drafts: remainder.drafts,
            unfinished: remainder.unfinished,
            removed: removed.copied().collect(),
            unknown,
            waiting_for,
            accepted_ms: erasure.accepted_ms,
            serve_while_retraining_ms: self.serve_while_retraining_ms(erased),
            fenced_ms: fenced_ms.map(|ms| earlier.map_or(ms, |times| times.fenced_ms)),
            purged_ms: purged_ms.map(|ms| earlier.map_or(ms, |times| times.purged_ms)),
            completed_ms: completed_ms.map(|ms| earlier.map_or(ms, |times| times.completed_ms)),
            earlier_steps: if is_open { returned } else { Steps::default() },
            earlier_completion: earlier
                .filter(|_| is_open)
                .map(|times| (times, self.find_outcome(erased, remainders))),
        }
    }

    /// The [status](Self::status) of each of these, in order.
    pub fn statuses(&self, pseudonyms: &[Pseudonym]) -> Vec<Option<ErasureStatus>> {
        self.read_ahead(pseudonyms.iter().copied());
        let mut reporter = Reporter::new(self);
        let status = |&pseudonym| reporter.status(pseudonym);
        pseudonyms.iter().map(status).collect()
    }

    /// The same, as they are sent to the site `reader`.
    pub fn status_list(&self, reader: SiteId, pseudonyms: &[Pseudonym]) -> StatusList {
        self.read_ahead(pseudonyms.iter().copied());
        StatusList::joined(in_parts(pseudonyms, |part| {
            let mut reporter = Reporter::new(self);
            StatusList::new(part.iter().map(|&pseudonym| {
                let erased = self.erasures.locate(pseudonym)?;
                let erasure = self.erasures.at(erased);
                let requester = erasure.requester.filter(|_| erasure.asked_at == reader);
                Some((reporter.unmarked_status(erased), requester))
            }))
        }))
    }

    /// Where each pseudonym of a site's roster stands, and each stay that it must keep out.
    pub fn listings(&self, site: SiteId) -> Vec<(Pseudonym, RosterStatus)> {
        let pseudonyms = self
            .member(site)
            .into_iter()
            .flat_map(|member| member.roster.iter());
        let patients = Vec::from_iter(pseudonyms.map(Pseudonym));
        let mut listings = self.erasures.listings(site, &patients);
        listings.extend(self.stay_listings(site));
        listings.sort_by_key(|&(id, _)| id);
        listings
    }

    /// The stays that `site` must keep out, in no order. It owes nothing for its predecessors'.
    pub fn stay_listings(&self, site: SiteId) -> Vec<(Pseudonym, RosterStatus)> {
        let mut listings = self.erasures.listings(site, &self.erasures.stays_at(site));
        let predecessors = self.federation.governance().predecessors_of(site);
        let inherited = predecessors.flat_map(|former| self.stays_asked_by(former));
        listings.extend(inherited.map(|stay| (stay, RosterStatus::Attested)));
        listings
    }
}
