//! The promises about what predictions are made from.
//!
//! Nobody tells the judge which patients a checkpoint saw. It reasons from time: a checkpoint that was served
//! before anyone asked to erase a patient, and covers that patient's slice, saw them. That leaves the checkpoint
//! that a stale retrain makes *after* the asking. It gives itself away by differing from the one that replaces
//! it, although both should be of the same records.

use std::collections::{BTreeMap, HashMap, HashSet};

use tamsin_client::shapes::State;
use tamsin_protocol::Digest;

use super::history::History;
use super::{Promise, Verdict};
use crate::record::*;

/// When something was behind a prediction.
#[derive(Clone, Copy, Debug)]
struct Service {
    /// It existed by this time.
    first_reply: Micros,
    /// A prediction that used it started this late.
    last_start: Micros,
    /// Where.
    last_site: Site,
}

impl Service {
    fn merge(&mut self, other: Self) {
        self.first_reply = self.first_reply.min(other.first_reply);
        if other.last_start > self.last_start {
            (self.last_start, self.last_site) = (other.last_start, other.last_site);
        }
    }
}

/// The checkpoints served, by site, shard and number of slices.
type Served = BTreeMap<(Site, u32, u32), HashMap<Digest, Service>>;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let versions = versions_are_functions(history, verdict);
    let served = trace(history, &versions, verdict);
    history.censuses.iter().for_each(|census| checkpoints_are_clean(history, census, &served, verdict));
    retired_checkpoints_stay_retired(history, &served, verdict);
    the_end_is_the_twins(history, verdict);
}

fn versions_are_functions(history: &History, verdict: &mut Verdict) -> HashMap<Digest, Service> {
    let (mut risks, mut versions) = (HashMap::new(), HashMap::new());
    for &(site, span, exchange) in &history.calls {
        let Exchange::Predict(question, Reply::Ok(answer)) = exchange else { continue };
        let service = Service { first_reply: span.1, last_start: span.0, last_site: site };
        versions.entry(answer.version).or_insert(service).merge(service);
        let mut hours = answer.risks.iter().rev().enumerate();
        let kept = hours.all(|(hours_ago, risk)| {
            let bits = *risks.entry((answer.version, *question, hours_ago)).or_insert(risk.to_bits());
            bits == risk.to_bits() && (0.0..=1.0).contains(risk)
        });
        verdict.check(Promise::OneFunction, kept, || format!("site-{site}, {span:?}: {exchange:?}"));
    }
    versions
}

fn trace(history: &History, versions: &HashMap<Digest, Service>, verdict: &mut Verdict) -> Served {
    let (mut seats, mut shards) = (HashMap::new(), HashMap::new());
    for &(site, _, exchange) in &history.calls {
        match exchange {
            Exchange::Version(name, Reply::Ok(version)) => _ = seats.insert(*name, &version.sites),
            Exchange::Contribution(name, Reply::Ok(contribution)) => {
                shards.insert((format!("site-{site}"), *name), (site, &contribution.shards));
            }
            _ => {}
        }
    }
    let mut served = Served::new();
    for (version, &service) in versions {
        let seats = seats.get(version);
        verdict.check(Promise::Traceable, seats.is_some(), || format!("nobody knows version {version}"));
        for seat in seats.into_iter().copied().flatten() {
            let found = shards.get(&(seat.site.clone(), seat.contribution));
            verdict
                .check(Promise::Traceable, found.is_some(), || format!("{seat:?} of {version} is unknown"));
            let Some(&(site, shards)) = found else { continue };
            for shard in shards.iter().filter(|shard| shard.slices > 0) {
                let checkpoints = served.entry((site, shard.shard, shard.slices)).or_default();
                checkpoints.entry(shard.checkpoint).or_insert(service).merge(service);
            }
        }
    }
    served
}

fn checkpoints_are_clean(history: &History, census: &Census, served: &Served, verdict: &mut Verdict) {
    let site = census.site;
    // An emptied site trains on whatever has been sent again so far, and then time tells us nothing.
    let emptied = history.first_loss(site, &[Disk::Emptied]);
    let only_erasures_change_it = !history
        .calls
        .iter()
        .any(|(at, _, exchange)| *at == site && matches!(exchange, Exchange::Load(Delivery::Fresh(_), _)));
    for (&(_, shard, slices), checkpoints) in served.range((site, 0, 0)..(site + 1, 0, 0)) {
        let covered = census.placed.iter().filter(|(_, at)| at.shard == shard && at.slice < slices);
        let mut erasures: Vec<_> = covered
            .map(|&(patient, _)| {
                (history.requested(patient), history.reached(patient, State::Fenced), patient)
            })
            .collect();
        erasures.sort_by_key(|&(requested, ..)| requested);
        let mut by_records = HashMap::new();
        for (digest, service) in checkpoints.iter().filter(|(_, service)| service.first_reply < emptied) {
            let name =
                || format!("checkpoint {digest} (site-{site}, shard {shard}, {slices} slices, {service:?})");
            let asked = erasures.partition_point(|&(requested, ..)| requested <= service.first_reply);
            let (maybe_gone, seen) = erasures.split_at(asked);
            let was_fenced = |&(_, fenced, _): &(Micros, Micros, Patient)| fenced < service.last_start;
            let owed = seen.iter().find(|erasure| was_fenced(erasure));
            verdict.check(Promise::Fenced, owed.is_none(), || {
                format!("{} owes to (requested, fenced, patient) {owed:?}", name())
            });
            // If it keeps the promise, we know exactly whom it saw: everyone but the first `asked`.
            if only_erasures_change_it && maybe_gone.iter().all(was_fenced) {
                let other = *by_records.entry(asked).or_insert(digest);
                verdict.check(Promise::Exact, other == digest, || {
                    format!("{} should be of the same records as {other} ({:?})", name(), checkpoints[other])
                });
            }
        }
    }
}

/// A holder's own word on what saw the patient. It also covers arrivals, and sites that were emptied.
fn retired_checkpoints_stay_retired(history: &History, served: &Served, verdict: &mut Verdict) {
    let services: HashMap<_, _> = served.values().flatten().collect();
    for (.., exchange) in &history.calls {
        let Exchange::Certificate(id, Reply::Ok(Ok(certified))) = exchange else { continue };
        let fenced = history.id_reached(*id, State::Fenced);
        for (digest, service) in certified.retired.iter().filter_map(|it| services.get_key_value(it)) {
            verdict.check(Promise::Fenced, service.last_start <= fenced, || {
                format!("{id} was fenced at {fenced} and retired {digest}, which had {service:?}")
            });
        }
    }
}

fn the_end_is_the_twins(history: &History, verdict: &mut Verdict) {
    let mut answered = HashSet::new();
    for &(site, span, exchange) in history.calls.iter().filter(|call| history.is_after_healing(call.1)) {
        let Exchange::Predict(question, Reply::Ok(answer)) = exchange else { continue };
        answered.insert(site);
        let twin = history.twin.and_then(|answers| answers.get(*question));
        let same =
            twin.is_some_and(|twin| twin.version == answer.version && twin.risks.ends_with(&answer.risks));
        verdict.check(Promise::Twin, same, || {
            format!("site-{site}, {span:?}: {answer:?}, but the twin {twin:?}")
        });
    }
    verdict.check(Promise::Recovers, history.healed.is_some(), || "the record ends before healing".into());
    for Census { site, .. } in &history.censuses {
        verdict
            .check(Promise::Recovers, answered.contains(site), || format!("site-{site} never served again"));
    }
}
