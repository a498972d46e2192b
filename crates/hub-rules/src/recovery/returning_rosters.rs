//! Puts a removed hospital's roster together again from the keepers' copies.
//!
//! A keeper gives all its copies back in one session, so one leader sees every part. The roster counts as
//! whole once it has the root that its hospital had signed. It is taken even if that hospital has vouched
//! for a shorter one, since the hospital's disk may have gone back.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{Commitment, Event, Pseudonym, RosterStatus, SiteId, Subject};
use tamsin_state::State;
use tamsin_transparency::Hash;

#[derive(Default)]
struct Parts {
    patients: BTreeSet<[u8; 16]>,
    /// The commitments that have yet to be compared with those.
    commitments: Vec<Option<Commitment>>,
}

#[derive(Default)]
pub(crate) struct ReturningRosters(BTreeMap<SiteId, Parts>);

impl ReturningRosters {
    pub(crate) fn take_in(&mut self, state: &State, subject: Subject) {
        let (Subject::Enrolled(site, _) | Subject::FinalRoster(site, _)) = subject else {
            return;
        };
        if state.member(site).is_none() {
            return;
        }
        let parts = self.0.entry(site).or_default();
        match subject {
            Subject::Enrolled(_, Pseudonym(patient)) => _ = parts.patients.insert(patient),
            Subject::FinalRoster(_, commitment) => parts.commitments.push(commitment),
            _ => {}
        }
    }

    /// The events that bring back a roster which has become whole, if one has. They need an entry of their own.
    pub(crate) fn take_events(&mut self, state: &State) -> Vec<Event> {
        for (&site, parts) in self.0.iter_mut().filter(|(site, _)| !state.belongs(**site)) {
            while let Some(commitment) = parts.commitments.pop() {
                let events = parts.take_if_whole(state, site, commitment);
                if !events.is_empty() {
                    return events;
                }
            }
        }
        Vec::new()
    }
}

impl Parts {
    fn take_if_whole(
        &mut self,
        state: &State,
        site: SiteId,
        commitment: Option<Commitment>,
    ) -> Vec<Event> {
        let Some(mut events) = self.changes_to_reach(state, site, commitment) else {
            return Vec::new();
        };
        if self.commitments.is_empty() {
            self.patients.clear();
        }
        let is_unknown = state.erasures().unknown_rosters().contains(&site);
        if is_unknown || !events.is_empty() {
            events.push(Event::RosterReturned { site });
        }
        // No roster is copied while its hospital is unsure, so this one names all whom it has lost since.
        if state.has_unknown_loss(site) {
            let stands = false;
            events.push(Event::UnknownLoss { site, stands });
        }
        events
    }

    /// The events that give the ledger's roster the root of `commitment`, if these parts are enough for that.
    fn changes_to_reach(
        &self,
        state: &State,
        site: SiteId,
        commitment: Option<Commitment>,
    ) -> Option<Vec<Event>> {
        let roster = &state.member(site).expect("only sites have parts").roster;
        let Some(commitment) = commitment else {
            return (roster.root() == Hash::EMPTY && self.patients.is_empty()).then(Vec::new);
        };
        let mut lacking = Vec::from_iter(self.patients.iter().copied());
        lacking.retain(|patient| !roster.contains(patient));
        let mut events = Vec::new();
        if roster.root_with(&lacking) != commitment.root {
            // The ledger may end between a refused load and the taking back of its patients.
            let erasures = state.erasures();
            if !erasures.unknown_rosters().contains(&site) {
                return None;
            }
            let surplus = roster.iter().filter(|id| !self.patients.contains(id));
            let refused = surplus
                .filter(|&id| erasures.listing(site, Pseudonym(id)) == RosterStatus::Held(None))
                .collect_vec();
            let mut rest = roster.clone();
            rest.remove(&refused);
            if rest.root_with(&lacking) != commitment.root {
                return None;
            }
            events.push(Event::Unenrol {
                site,
                pseudonyms: refused.into_iter().map(Pseudonym).collect(),
                commitment,
            });
        }
        if !lacking.is_empty() {
            events.push(Event::Enrol {
                site,
                pseudonyms: lacking.into_iter().map(Pseudonym).collect(),
                commitment,
            });
        }
        Some(events)
    }
}
