//! The promises about a request's own life.

use std::collections::{HashMap, HashSet};

use tamsin_client::shapes::State;

use super::history::{History, Sighting};
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    states_only_move_forward(history, verdict);
    ids_match_patients(history, verdict);
    nothing_completes_without_a_holder(history, verdict);
    certificates_hold(history, verdict);
    everything_completes(history, verdict);
}

fn states_only_move_forward(history: &History, verdict: &mut Verdict) {
    let rules = [
        (State::Accepted, Promise::Durable),
        (State::Fenced, Promise::Forward),
        (State::Complete, Promise::Forward),
    ];
    for &Sighting { site, span, id, state } in &history.sightings {
        for (known, promise) in rules {
            let since = history.id_reached(id, known);
            if since < span.0 {
                verdict.check(promise, state >= Some(known), || {
                    format!("{id} was {known} at {since}, but site-{site} said {state:?} in {span:?}")
                });
            }
        }
    }
}

fn ids_match_patients(history: &History, verdict: &mut Verdict) {
    let mut owners = HashMap::new();
    for (site, span, exchange) in &history.calls {
        let Exchange::Erase(patients, _, Reply::Ok(receipts)) = exchange else { continue };
        for (patient, receipt) in patients.iter().zip(receipts) {
            let (id, owner) = (history.ids[patient], *owners.entry(receipt.id).or_insert(patient));
            verdict.check(Promise::SameId, id == receipt.id && owner == patient, || {
                format!(
                    "{patient:?} has {id}, but site-{site} gave {}, of {owner:?}, in {span:?}",
                    receipt.id
                )
            });
        }
    }
}

fn nothing_completes_without_a_holder(history: &History, verdict: &mut Verdict) {
    for (&patient, &requested) in &history.requested {
        let complete = history.reached(patient, State::Complete);
        for outage in history.outages.iter().filter(|it| (it.span.0..it.span.1).contains(&requested)) {
            for holder in history.certain_holders(patient).filter(|holder| outage.down.contains(holder)) {
                verdict.check(Promise::NeverEarly, complete > outage.span.1, || {
                    format!("{patient:?} was complete at {complete} without site-{holder}: {outage:?}")
                });
            }
        }
    }
}

fn certificates_hold(history: &History, verdict: &mut Verdict) {
    let patients: HashMap<_, _> = history.ids.iter().map(|(patient, id)| (id, *patient)).collect();
    // A load that was never confirmed may still have made its site a holder.
    let mut sent = HashSet::new();
    for (site, _, exchange) in &history.calls {
        if let Exchange::Load(Delivery::Fresh(patient), _) = exchange {
            sent.insert((*patient, *site));
        }
    }
    for (site, span, exchange) in &history.calls {
        let Exchange::Certificate(id, reply) = exchange else { continue };
        let kept = match (reply, patients.get(id)) {
            (Reply::Ok(Ok(certified)), Some(&patient)) => {
                let may_hold = |site: &Site| {
                    sent.contains(&(patient, *site))
                        || history.holders.get(&patient).is_some_and(|holders| holders.contains_key(site))
                };
                certified.id == *id
                    && certified.holders.iter().all(may_hold)
                    && history.certain_holders(patient).all(|holder| certified.holders.contains(&holder))
            }
            (Reply::Ok(_), _) => false,
            (Reply::Refused(404, _), _) => history.id_reached(*id, State::Accepted) >= span.0,
            (Reply::Refused(409, _), _) => history.id_reached(*id, State::Complete) >= span.0,
            _ if history.is_after_healing(*span) => false,
            _ => continue,
        };
        verdict.check(Promise::Certified, kept, || format!("{id} at site-{site} in {span:?}: {reply:?}"));
    }
}

fn everything_completes(history: &History, verdict: &mut Verdict) {
    let last = history.sightings.iter().filter(|sighting| history.is_after_healing(sighting.span));
    let complete: HashSet<_> = last.filter(|it| it.state == Some(State::Complete)).map(|it| it.id).collect();
    for patient in history.requested.keys() {
        let id = history.ids.get(patient);
        verdict.check(Promise::Recovers, id.is_some_and(|id| complete.contains(id)), || {
            format!("{patient:?} ({id:?}) was not complete after healing")
        });
    }
}
