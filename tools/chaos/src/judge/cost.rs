//! What faults cost clients, in refusals and waiting.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tamsin_client::shapes::State;

use super::history::History;
use crate::record::*;

/// A request counts against the last fault that began before it, until this long after that fault
/// ended.
const AFTERMATH: Micros = 3_000_000;

pub(super) const HEADINGS: &str = " times  predictions  failed  erasures   accepted \
    ms     fenced ms   complete ms  (median/longest)";

/// What the requests suffered that were sent during one kind of fault, or just after.
#[derive(Debug, Default, Serialize)]
pub struct Cost {
    times: u64,
    /// Sent to sites that the fault did not take down.
    predictions: u64,
    /// Those of them that were refused or not answered.
    predictions_failed: u64,
    erasures: usize,
    accepted: Waits,
    fenced: Waits,
    complete: Waits,
}

/// From the first send until a client knew.
#[derive(Debug, Default, Serialize)]
struct Waits {
    median_ms: u64,
    longest_ms: u64,
}

pub(super) fn by_fault(history: &History) -> BTreeMap<String, Cost> {
    let blame = |sent: Micros| {
        let begun = &history.outages[..history
            .outages
            .partition_point(|outage| outage.span.0 <= sent)];
        let outage = begun
            .last()
            .filter(|outage| sent < outage.span.1 + AFTERMATH);
        outage.map_or(("none", &[][..]), |outage| {
            (outage.kind.as_str(), &outage.down[..])
        })
    };
    let mut costs = BTreeMap::<&str, (Cost, Vec<Patient>)>::new();
    history
        .outages
        .iter()
        .for_each(|outage| costs.entry(&outage.kind).or_default().0.times += 1);
    for (site, span, exchange) in &history.calls {
        let has_failed = match exchange {
            Exchange::Predict(_, reply) => !matches!(reply, Reply::Ok(_)),
            Exchange::Standby(..) => false,
            _ => continue,
        };
        let (kind, down) = blame(span.0);
        if !down.contains(site) && !history.is_removed(*site, span.1) {
            let (cost, _) = costs.entry(kind).or_default();
            cost.predictions += 1;
            cost.predictions_failed += u64::from(has_failed);
        }
    }
    for (&patient, &sent) in &history.requested {
        costs.entry(blame(sent).0).or_default().1.push(patient);
    }
    let finish = |(kind, (cost, patients)): (&str, (Cost, Vec<Patient>))| {
        let [accepted, fenced, complete] = [State::Accepted, State::Fenced, State::Complete]
            .map(|state| waits(history, &patients, state));
        (
            kind.to_owned(),
            Cost {
                erasures: patients.len(),
                accepted,
                fenced,
                complete,
                ..cost
            },
        )
    };
    costs.into_iter().map(finish).collect()
}

fn waits(history: &History, patients: &[Patient], state: State) -> Waits {
    let spans = patients
        .iter()
        .map(|&patient| (history.requested(patient), history.reached(patient, state)));
    let mut waits_ms: Vec<_> = spans
        .filter(|&(_, to)| to != NEVER)
        .map(|(from, to)| to.saturating_sub(from) / 1000)
        .collect();
    waits_ms.sort_unstable();
    let at = |wait: Option<&u64>| wait.copied().unwrap_or_default();
    Waits {
        median_ms: at(waits_ms.get(waits_ms.len() / 2)),
        longest_ms: at(waits_ms.last()),
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:>6}{:>13}{:>8}{:>10}",
            self.times, self.predictions, self.predictions_failed, self.erasures
        )?;
        [&self.accepted, &self.fenced, &self.complete]
            .iter()
            .try_for_each(|waits| {
                write!(
                    f,
                    "{:>14}",
                    format!("{}/{}", waits.median_ms, waits.longest_ms)
                )
            })
    }
}
