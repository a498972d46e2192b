//! What clients knew, and since when.

use std::collections::HashMap;
use std::hash::Hash;

use tamsin_client::shapes::State;
use tamsin_protocol::Token;

use crate::record::*;

/// Later than anything in a record.
pub(super) const NEVER: Micros = Micros::MAX;

/// A reply that told an erasure's state. `None` is "no such erasure".
pub(super) struct Sighting {
    pub site: Site,
    pub span: Span,
    pub id: Token,
    pub state: Option<State>,
}

/// A record, indexed.
#[derive(Default)]
pub(super) struct History<'a> {
    pub calls: Vec<(Site, Span, &'a Exchange)>,
    pub censuses: Vec<&'a Census>,
    pub outages: Vec<&'a Outage>,
    pub healed: Option<Micros>,
    pub twin: Option<&'a [Answer]>,
    /// When each patient's erasure was first sent.
    pub requested: HashMap<Patient, Micros>,
    pub ids: HashMap<Patient, Token>,
    pub sightings: Vec<Sighting>,
    /// The sites that confirmed records of each patient, and since when.
    pub holders: HashMap<Patient, HashMap<Site, Micros>>,
    /// When a reply first showed each erasure to be in a state, or beyond it.
    reached: HashMap<(Token, State), Micros>,
}

fn keep_earliest<K: Eq + Hash>(times: &mut HashMap<K, Micros>, key: K, time: Micros) {
    times.entry(key).and_modify(|known| *known = time.min(*known)).or_insert(time);
}

impl<'a> History<'a> {
    pub(super) fn of(events: &'a [Event]) -> Self {
        let mut history = Self::default();
        for event in events {
            match event {
                Event::Format(_) => {}
                Event::Census(census) => {
                    history.censuses.push(census);
                    for (patient, _) in &census.placed {
                        history.holders.entry(*patient).or_default().insert(census.site, 0);
                    }
                }
                Event::Call(site, span, exchange) => history.learn(*site, *span, exchange),
                Event::Outage(outage) => history.outages.push(outage),
                Event::Healed(at) => history.healed = Some(*at),
                Event::Twin(answers) => history.twin = Some(answers),
            }
        }
        history.outages.sort_by_key(|outage| outage.span.0);
        history
    }

    fn learn(&mut self, site: Site, span: Span, exchange: &'a Exchange) {
        self.calls.push((site, span, exchange));
        match exchange {
            Exchange::Erase(patients, _, reply) => {
                patients.iter().for_each(|&patient| keep_earliest(&mut self.requested, patient, span.0));
                let Reply::Ok(receipts) = reply else { return };
                for (&patient, receipt) in patients.iter().zip(receipts) {
                    self.ids.entry(patient).or_insert(receipt.id);
                    self.see(Sighting { site, span, id: receipt.id, state: Some(receipt.state) });
                }
            }
            Exchange::Lookup(ids, Reply::Ok(states)) => {
                ids.iter().zip(states).for_each(|(&id, &state)| self.see(Sighting { site, span, id, state }));
            }
            Exchange::Certificate(id, Reply::Ok(_)) => {
                self.see(Sighting { site, span, id: *id, state: Some(State::Complete) });
            }
            Exchange::Load(Delivery::Fresh(patient), Reply::Ok(loaded)) if loaded.suppressed == 0 => {
                keep_earliest(self.holders.entry(*patient).or_default(), site, span.1);
            }
            _ => {}
        }
    }

    fn see(&mut self, sighting: Sighting) {
        for state in [State::Accepted, State::Fenced, State::Complete] {
            if sighting.state >= Some(state) {
                keep_earliest(&mut self.reached, (sighting.id, state), sighting.span.1);
            }
        }
        self.sightings.push(sighting);
    }

    /// When a client first knew that the erasure had reached `state`.
    pub(super) fn id_reached(&self, id: Token, state: State) -> Micros {
        self.reached.get(&(id, state)).copied().unwrap_or(NEVER)
    }

    /// The same, for a patient's erasure.
    pub(super) fn reached(&self, patient: Patient, state: State) -> Micros {
        self.ids.get(&patient).map_or(NEVER, |&id| self.id_reached(id, state))
    }

    /// Until this moment, nobody had asked for the patient's erasure.
    pub(super) fn requested(&self, patient: Patient) -> Micros {
        self.requested.get(&patient).copied().unwrap_or(NEVER)
    }

    /// The sites that had confirmed records of the patient before anyone asked for the erasure.
    pub(super) fn certain_holders(&self, patient: Patient) -> impl Iterator<Item = Site> {
        let requested = self.requested(patient);
        let holders = self.holders.get(&patient).into_iter().flatten();
        holders.filter(move |(_, since)| **since < requested).map(|(&site, _)| site)
    }

    /// When the site first suffered one of these fates.
    pub(super) fn first_loss(&self, site: Site, disks: &[Disk]) -> Micros {
        let lost = |outage: &&&Outage| disks.contains(&outage.disk) && outage.down.contains(&site);
        self.outages.iter().find(lost).map_or(NEVER, |outage| outage.span.0)
    }

    pub(super) fn is_after_healing(&self, span: Span) -> bool {
        self.healed.is_some_and(|healed| span.0 >= healed)
    }
}

/// What is undocumented about a reply, if anything is. Whether a 404 or 409 is *true* is for other rules.
pub(super) fn oddity(exchange: &Exchange) -> Option<String> {
    fn of<T>(reply: &Reply<T>, allowed: &[u16], well_formed: impl Fn(&T) -> bool) -> Option<String> {
        match reply {
            Reply::Ok(value) => (!well_formed(value)).then(|| "a list of the wrong length".into()),
            Reply::Refused(status, kind) => {
                (*status != 503 && !allowed.contains(status)).then(|| format!("{status} {kind}"))
            }
            Reply::Silence => None,
            Reply::Garbled(reason) => Some(reason.clone()),
        }
    }
    match exchange {
        Exchange::Predict(_, reply) => of(reply, &[], |answer| !answer.risks.is_empty()),
        Exchange::Load(_, reply) => of(reply, &[], |_| true),
        Exchange::Erase(patients, _, reply) => of(reply, &[], |list| list.len() == patients.len()),
        Exchange::Lookup(ids, reply) => of(reply, &[], |list| list.len() == ids.len()),
        Exchange::Certificate(_, reply) => of(reply, &[404, 409], |_| true),
        Exchange::Placements(patients, reply) => of(reply, &[], |list| list.len() == patients.len()),
        Exchange::Status(reply) => of(reply, &[], |_| true),
        Exchange::Version(_, reply) => of(reply, &[404], |_| true),
        Exchange::Contribution(_, reply) => of(reply, &[404], |_| true),
    }
}
