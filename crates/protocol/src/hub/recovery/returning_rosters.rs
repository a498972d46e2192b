//! Puts a removed hospital's roster together again from the keepers' copies.
//!
//! A keeper gives all its copies back in one session, so one leader sees every part. The roster counts as
//! whole once it has the root that its hospital had signed.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_transparency::Hash;

use crate::{Commitment, Event, Pseudonym, SiteId, State, Subject};

#[derive(Default)]
struct Parts {
    /// The patients whom the ledger lacked when their copies came.
    patients: BTreeSet<[u8; 16]>,
    /// The commitments that have yet to be compared with those.
    commitments: Vec<Option<Commitment>>,
}

#[derive(Default)]
pub(in crate::hub) struct ReturningRosters(BTreeMap<SiteId, Parts>);

impl ReturningRosters {
    pub(in crate::hub) fn take_in(&mut self, state: &State, subject: Subject) {
        let (Subject::Enrolled(site, _) | Subject::FinalRoster(site, _)) = subject else {
            return;
        };
        let Some(member) = state.member(site).filter(|_| !state.knows_roster(site)) else {
            return;
        };
        let parts = self.0.entry(site).or_default();
        match subject {
            Subject::Enrolled(_, Pseudonym(patient)) if !member.roster.contains(&patient) => {
                parts.patients.insert(patient);
            }
            Subject::FinalRoster(_, commitment) => parts.commitments.push(commitment),
            _ => {}
        }
    }

    /// The events that bring back a roster which has become whole, if one has. They need an entry of their
    /// own. A hospital that `is_connected` is left to give its roster back itself.
    pub(in crate::hub) fn take_events(
        &mut self,
        state: &State,
        is_connected: impl Fn(SiteId) -> bool,
    ) -> Vec<Event> {
        self.0.retain(|&site, _| !state.knows_roster(site));
        let is_due = |site| !state.belongs(site) && !is_connected(site);
        for (&site, parts) in self.0.iter_mut().filter(|(site, _)| is_due(**site)) {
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
        let roster = &state.member(site).expect("only sites have parts").roster;
        let mut lacking = Vec::from_iter(self.patients.iter().copied());
        lacking.retain(|patient| !roster.contains(patient));
        if roster.root_with(&lacking) != commitment.map_or(Hash::EMPTY, |signed| signed.root) {
            return Vec::new();
        }
        self.patients.clear();
        let mut events = Vec::new();
        if let Some(commitment) = commitment.filter(|_| !lacking.is_empty()) {
            events.push(Event::Enrol {
                site,
                pseudonyms: lacking.into_iter().map(Pseudonym).collect(),
                commitment,
            });
        }
        if state.erasures().unknown_rosters().contains(&site) {
            events.push(Event::RosterReturned { site });
        }
        events
    }
}
