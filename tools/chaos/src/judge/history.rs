//! What clients knew, and since when.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use tamsin_client::shapes::State;
use tamsin_protocol::{Digest, Pseudonym};

use super::knowledge::{Knowledge, Milestone};
use super::people::People;
use crate::record::*;

/// A reply that told an erasure's state. `None` is "no such erasure".
pub(super) struct Sighting {
    pub site: Site,
    pub span: Span,
    pub id: Pseudonym,
    pub state: Option<State>,
}

/// A record, indexed.
#[derive(Default)]
pub(super) struct History<'a> {
    pub calls: Vec<(Site, Span, &'a Exchange)>,
    pub censuses: Vec<&'a Census>,
    pub outages: Vec<&'a Outage>,
    pub changes: Vec<(Span, &'a Arrangement)>,
    pub damaged: Vec<&'a Damaged>,
    pub stuck: Vec<&'a str>,
    pub telltale: Option<Telltale>,
    /// The version of the standby model at each site that has one.
    pub standbys: HashMap<Site, Digest>,
    pub healed: Option<Micros>,
    pub twin: Option<&'a [Vec<Answer>]>,
    /// When each patient's erasure was first sent.
    pub asked: HashMap<Patient, Micros>,
    /// From when it may have been under way, by that request or through a link.
    pub requested: HashMap<Patient, Micros>,
    pub people: People,
    pub ids: HashMap<Patient, Pseudonym>,
    pub sightings: Vec<Sighting>,
    /// Those of them that also told the times.
    pub standings: Vec<(Site, Span, Pseudonym, Standing)>,
    /// The sites that confirmed records of each patient, and since when.
    pub holders: HashMap<Patient, HashMap<Site, Micros>>,
    /// The sites that were sent records of each patient. A load that was never confirmed may still
    /// have made its site a holder.
    recipients: HashMap<Patient, HashSet<Site>>,
    /// Every try at each patient's erasure.
    requests: HashMap<Patient, Vec<Span>>,
    pub knowledge: Knowledge<'a>,
}

fn keep_earliest<K: Eq + Hash>(times: &mut HashMap<K, Micros>, key: K, time: Micros) {
    times
        .entry(key)
        .and_modify(|known| *known = time.min(*known))
        .or_insert(time);
}

impl<'a> History<'a> {
    pub(super) fn of(events: &'a [Event]) -> Self {
        let rollbacks = events.iter().filter_map(|event| match event {
            Event::Rollback(rollback) => Some(rollback),
            _ => None,
        });
        let mut history = Self {
            knowledge: Knowledge::new(rollbacks.collect()),
            ..Self::default()
        };
        for event in events {
            match event {
                Event::Format(_) | Event::Rollback(_) => {}
                Event::Census(census) => {
                    history.censuses.push(census);
                    for (patient, _) in &census.placed {
                        history
                            .holders
                            .entry(*patient)
                            .or_default()
                            .insert(census.site, 0);
                    }
                }
                Event::Standby(site, version) => _ = history.standbys.insert(*site, *version),
                Event::Telltale(telltale) => history.telltale = Some(*telltale),
                Event::Call(site, span, exchange) => history.learn(*site, *span, exchange),
                Event::Outage(outage) => history.outages.push(outage),
                Event::Change(span, arrangement) => history.changes.push((*span, arrangement)),
                Event::Damaged(damaged) => history.damaged.push(damaged),
                Event::Stuck(what) => history.stuck.push(what),
                Event::Healed(at) => history.healed = Some(*at),
                Event::Twin(answers) => history.twin = Some(answers),
            }
        }
        history.outages.sort_by_key(|outage| outage.span.0);
        history.changes.sort_by_key(|(span, _)| span.0);
        history.requested = history.people.spread(&history.asked);
        for &(site, span, exchange) in &history.calls {
            if let Some(patient) = history.may_have_stored(span, exchange) {
                history.recipients.entry(patient).or_default().insert(site);
            }
        }
        history
    }

    fn learn(&mut self, site: Site, span: Span, exchange: &'a Exchange) {
        self.calls.push((site, span, exchange));
        self.people.learn(site, span, exchange);
        match exchange {
            Exchange::Erase(patients, _, reply) => {
                for &patient in patients {
                    keep_earliest(&mut self.asked, patient, span.0);
                    self.requests.entry(patient).or_default().push(span);
                }
                let Reply::Ok(receipts) = reply else { return };
                for (&patient, receipt) in patients.iter().zip(receipts) {
                    self.ids.entry(patient).or_insert(receipt.id);
                    self.see(Sighting {
                        site,
                        span,
                        id: receipt.id,
                        state: Some(receipt.state),
                    });
                }
            }
            Exchange::Lookup(ids, Reply::Ok(standings)) => {
                for (&id, &standing) in ids.iter().zip(standings) {
                    let state = standing.map(|it| it.state);
                    self.see(Sighting {
                        site,
                        span,
                        id,
                        state,
                    });
                    self.standings
                        .extend(standing.map(|it| (site, span, id, it)));
                    if standing.is_some_and(|it| it.purged_at.is_some()) {
                        self.knowledge.learn(id, Milestone::Purged, span);
                    }
                }
            }
            Exchange::Certificate(id, Reply::Ok(_)) => {
                self.see(Sighting {
                    site,
                    span,
                    id: *id,
                    state: Some(State::Complete),
                });
            }
            Exchange::Load(Delivery::Fresh(patient), Reply::Ok(loaded))
                if loaded.suppressed == 0 =>
            {
                keep_earliest(self.holders.entry(*patient).or_default(), site, span.1);
            }
            _ => {}
        }
    }

    fn see(&mut self, sighting: Sighting) {
        for state in [State::Accepted, State::Fenced, State::Complete] {
            if sighting.state >= Some(state) {
                self.knowledge.learn(sighting.id, state, sighting.span);
            }
        }
        self.sightings.push(sighting);
    }

    /// When a client first knew that the patient's erasure had reached `state`.
    pub(super) fn reached(&self, patient: Patient, state: impl Into<Milestone>) -> Micros {
        self.ids
            .get(&patient)
            .map_or(NEVER, |&id| self.knowledge.first(id, state))
    }

    /// Whether what `state` promises must be true of the patient throughout `span`.
    pub(super) fn binds(&self, patient: Patient, state: impl Into<Milestone>, span: Span) -> bool {
        self.ids
            .get(&patient)
            .is_some_and(|&id| self.knowledge.binds(id, state, span))
    }

    /// The patient of whom this call may have stored something new, whatever its reply.
    pub(super) fn may_have_stored(&self, span: Span, exchange: &Exchange) -> Option<Patient> {
        match *exchange {
            Exchange::Load(Delivery::Fresh(patient), _) => Some(patient),
            Exchange::Load(Delivery::Erased(patient), _)
                if !self.binds(patient, State::Accepted, span) =>
            {
                Some(patient)
            }
            _ => None,
        }
    }

    /// What was in force throughout `span`, unless it was being changed.
    pub(super) fn arrangement(&self, span: Span) -> Option<&'a Arrangement> {
        let (change, arrangement) = self
            .changes
            .iter()
            .rfind(|(change, _)| change.0 <= span.1)?;
        (change.1 < span.0).then_some(*arrangement)
    }

    /// Whether the site's removal had begun by then.
    pub(super) fn is_removed(&self, site: Site, at: Micros) -> bool {
        self.changes
            .iter()
            .any(|(change, it)| change.0 <= at && it.sites.removed.contains(&site))
    }

    /// Whether the site has a reason to deny its own admin: it was removed, or its list of tokens
    /// is damaged.
    pub(super) fn may_deny(&self, site: Site, span: Span) -> bool {
        let is_damaged = |it: &&Damaged| {
            it.file == "access.toml"
                && site_number(&it.node) == Some(site)
                && it.span.0 < span.1
                && span.0 < it.span.1
        };
        self.is_removed(site, span.1) || self.damaged.iter().any(is_damaged)
    }

    /// Until this moment, nobody had asked to erase the patient, or an id that was linked to them.
    pub(super) fn requested(&self, patient: Patient) -> Micros {
        self.requested.get(&patient).copied().unwrap_or(NEVER)
    }

    /// The sites that had confirmed records of the patient before anyone asked for the erasure.
    pub(super) fn certain_holders(&self, patient: Patient) -> impl Iterator<Item = Site> {
        let requested = self.requested(patient);
        let holders = self.holders.get(&patient).into_iter().flatten();
        holders
            .filter(move |(_, since)| **since < requested)
            .map(|(&site, _)| site)
    }

    pub(super) fn patients_by_id(&self) -> HashMap<Pseudonym, Patient> {
        self.ids
            .iter()
            .map(|(&patient, &id)| (id, patient))
            .collect()
    }

    /// The patient, first, and every id that their erasure certainly covers.
    pub(super) fn person(&self, patient: Patient) -> Vec<Patient> {
        let requested = self.requested(patient);
        self.linked_throughout(patient, Span(requested, NEVER))
    }

    /// The patient, and every id that is certainly linked to them throughout `span`.
    pub(super) fn linked_throughout(&self, patient: Patient, span: Span) -> Vec<Patient> {
        self.people.reach(patient, |link| {
            link.confirmations()
                .any(|(confirmed, _)| confirmed.1 < span.0)
        })
    }

    /// The sites that must attest to the patient's erasure.
    pub(super) fn holders_of_person(&self, patient: Patient) -> impl Iterator<Item = Site> {
        let person = self.person(patient).into_iter();
        person.flat_map(|id| self.certain_holders(id))
    }

    /// The sites that may.
    pub(super) fn possible_holders(&self, patient: Patient) -> impl Iterator<Item = Site> {
        self.people.possible(patient).into_iter().flat_map(|id| {
            let confirmed = self.holders.get(&id).into_iter().flat_map(HashMap::keys);
            confirmed
                .chain(self.recipients.get(&id).into_iter().flatten())
                .copied()
        })
    }

    /// A recovery forgets a holder only if that site's disk was lost as well.
    pub(super) fn may_have_forgotten(&self, holder: Site, by: Micros) -> bool {
        let lost = self.first_loss(holder, &[Disk::OldCopy, Disk::Emptied]);
        let mut rollbacks = self.knowledge.rollbacks.iter();
        rollbacks.any(|it| it.at < by && lost < it.recovered.min(by))
    }

    /// When the site first suffered one of these fates.
    pub(super) fn first_loss(&self, site: Site, disks: &[Disk]) -> Micros {
        let lost = |outage: &&&Outage| disks.contains(&outage.disk) && outage.down.contains(&site);
        self.outages
            .iter()
            .find(lost)
            .map_or(NEVER, |outage| outage.span.0)
    }

    /// A run that gets stuck has broken a promise already, and stops there.
    pub(super) fn has_an_end(&self) -> bool {
        self.stuck.is_empty()
    }

    pub(super) fn is_after_healing(&self, span: Span) -> bool {
        self.healed.is_some_and(|healed| span.0 >= healed)
    }
}

/// What is undocumented about a reply, if anything is. Whether a 404 or 409 is *true* is for other
/// rules.
pub(super) fn undocumented(exchange: &Exchange, may_deny: bool) -> Option<String> {
    fn of<T>(
        reply: &Reply<T>,
        allowed: &[u16],
        well_formed: impl Fn(&T) -> bool,
    ) -> Option<(u16, String)> {
        match reply {
            Reply::Ok(value) => {
                (!well_formed(value)).then(|| (200, "a list of the wrong length".into()))
            }
            Reply::Refused(status, kind) => {
                (*status != 503 && !allowed.contains(status)).then(|| (*status, kind.clone()))
            }
            Reply::Silence => None,
            Reply::Garbled(reason) => Some((200, reason.clone())),
        }
    }
    let (status, what) = match exchange {
        Exchange::Standby(_, standby) => of(&Reply::Ok(&standby.answer), &[], |answer| {
            !answer.risks.is_empty()
        }),
        Exchange::Predict(_, reply) => of(reply, &[], |answer| !answer.risks.is_empty()),
        Exchange::Probe(patients, reply) => of(reply, &[], |list| list.len() == patients.len()),
        Exchange::Load(_, reply) => of(reply, &[], |_| true),
        Exchange::Erase(patients, _, reply) => of(reply, &[], |list| list.len() == patients.len()),
        Exchange::Lookup(ids, reply) => of(reply, &[], |list| list.len() == ids.len()),
        Exchange::WaitingFor(_, reply) => of(reply, &[404], |_| true),
        Exchange::Outcome(_, reply) => of(reply, &[404], |_| true),
        Exchange::Link(_, reply) => of(reply, &[], |_| true),
        Exchange::LinkOnly(_, reply) => of(reply, &[], |_| true),
        Exchange::Drafts(reply) => of(reply, &[], |_| true),
        Exchange::Withdraw(_, reply) => of(reply, &[409], |_| true),
        Exchange::Models(reply) => of(reply, &[], |_| true),
        Exchange::Sites(reply) => of(reply, &[], |_| true),
        Exchange::Certificate(_, reply) => of(reply, &[404, 409], |_| true),
        Exchange::Placements(patients, reply) => {
            of(reply, &[], |list| list.len() == patients.len())
        }
        Exchange::Status(reply) => of(reply, &[], |_| true),
        Exchange::Version(_, reply) => of(reply, &[404], |_| true),
        Exchange::Contribution(_, reply) => of(reply, &[404], |_| true),
    }?;
    (!(may_deny && [401, 403].contains(&status))).then(|| format!("{status} {what}"))
}
