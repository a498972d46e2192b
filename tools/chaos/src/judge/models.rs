//! The promises about what predictions are made from.
//!
//! Nobody tells the judge which patients a checkpoint saw. It reasons from time: a checkpoint that
//! was served before anyone asked to erase a patient, and covers that patient's slice, saw them.
//! That leaves the checkpoint that a stale retrain makes *after* the asking. It gives itself away
//! by differing from the one that replaces it, although both should be of the same records.

use std::collections::{BTreeMap, HashMap, HashSet};

use tamsin_client::shapes::State;
use tamsin_protocol::{Digest, ShardId};

use super::history::History;
use super::{Promise, Verdict};
use crate::record::*;

/// When something was behind a prediction.
#[derive(Clone, Copy, Debug)]
struct Service {
    /// It existed by this time.
    first_reply: Micros,
    /// The last prediction to start that used it.
    last: Span,
    /// Where.
    last_site: Site,
}

impl Service {
    fn merge(&mut self, other: Self) {
        self.first_reply = self.first_reply.min(other.first_reply);
        if other.last.0 > self.last.0 {
            (self.last, self.last_site) = (other.last, other.last_site);
        }
    }
}

/// The checkpoints served, by site, shard and number of slices.
type Served = BTreeMap<(Site, ShardId, u32), HashMap<Digest, Service>>;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let versions = versions_are_functions(history, verdict);
    nobody_is_left_out(history, verdict);
    let served = trace(history, &versions, verdict);
    history
        .censuses
        .iter()
        .for_each(|census| checkpoints_are_clean(history, census, &served, verdict));
    retired_checkpoints_stay_retired(history, &served, verdict);
    if history.has_an_end() {
        the_end_is_the_twins(history, verdict);
    }
}

fn versions_are_functions(history: &History, verdict: &mut Verdict) -> HashMap<Digest, Service> {
    let (mut risks, mut versions) = (HashMap::new(), HashMap::new());
    for &(site, span, exchange) in &history.calls {
        let Exchange::Predict(question, Reply::Ok(answer)) = exchange else {
            continue;
        };
        let service = Service {
            first_reply: span.1,
            last: span,
            last_site: site,
        };
        versions
            .entry(answer.version)
            .or_insert(service)
            .merge(service);
        let mut hours = answer.risks.iter().rev().enumerate();
        let kept = hours.all(|(hours_ago, risk)| {
            let bits = *risks
                .entry((site, answer.version, *question, hours_ago))
                .or_insert(risk.to_bits());
            bits == risk.to_bits() && (0.0..=1.0).contains(risk)
        });
        verdict.check(Promise::OneFunction, kept, || {
            format!("site-{site}, {span:?}: {exchange:?}")
        });
    }
    versions
}

/// No hospital lies here. So a site that goes without one's members, as it would with a key that it
/// should have replaced, serves another function than the version names.
///
/// Members that have seen no sepsis have no standing. That can be true only of a newcomer, and of an
/// emptied site until the federation has healed.
fn nobody_is_left_out(history: &History, verdict: &mut Verdict) {
    let has_sepsis = |name: &str, span: Span| {
        let mut founders = history.censuses.iter().filter(|it| it.patients > 0);
        let founder = founders.find(|it| name == format!("site-{}", it.site));
        founder.is_some_and(|it| {
            span.1 < history.first_loss(it.site, &[Disk::Emptied]) || history.is_after_healing(span)
        })
    };
    for (site, span, exchange) in &history.calls {
        if let Exchange::Status(Reply::Ok(status)) = exchange {
            let is_right = status.left_out.iter().all(|(name, reasons)| {
                let shards = reasons.matches("shard ").count().max(1);
                reasons.matches("too few septic hours").count() == shards
                    && !has_sepsis(name, *span)
            });
            verdict.check(Promise::OneFunction, is_right, || {
                format!("site-{site} left out {:?} in {span:?}", status.left_out)
            });
        }
    }
}

fn trace(history: &History, versions: &HashMap<Digest, Service>, verdict: &mut Verdict) -> Served {
    let (mut slots, mut shards) = (HashMap::new(), HashMap::new());
    // Asking earlier is how we learn what a rollback is about to lose. It does not show that the
    // answer lasts.
    let mut known_at_the_end = HashSet::<&Digest>::new();
    for &(site, span, exchange) in &history.calls {
        if let Exchange::Version(name, Reply::Ok(_)) | Exchange::Contribution(name, Reply::Ok(_)) =
            exchange
        {
            known_at_the_end.extend(history.is_after_healing(span).then_some(name));
        }
        match exchange {
            Exchange::Version(name, Reply::Ok(version)) => _ = slots.insert(*name, &version.sites),
            Exchange::Contribution(name, Reply::Ok(contribution)) => {
                shards.insert((format!("site-{site}"), *name), (site, contribution));
            }
            _ => {}
        }
    }
    let mut served = Served::new();
    for (version, &service) in versions {
        // Versions that only the lost entries named are unknown from then on.
        let mut rollbacks = history.knowledge.rollbacks.iter();
        let may_be_lost = rollbacks
            .any(|it| (it.backup.0..it.recovered).contains(&service.first_reply))
            || !history.has_an_end();
        let is_traced = |name| may_be_lost || known_at_the_end.contains(name);
        verdict.check(Promise::Traceable, is_traced(version), || {
            format!("nobody knows version {version}")
        });
        for slot in slots.get(version).into_iter().copied().flatten() {
            let found = shards.get(&(slot.site.clone(), slot.contribution));
            // A removed hospital answers no client.
            let has_left =
                site_number(&slot.site).is_some_and(|site| history.is_removed(site, NEVER));
            let kept =
                may_be_lost || has_left || (found.is_some() && is_traced(&slot.contribution));
            verdict.check(Promise::Traceable, kept, || {
                format!("{slot:?} of {version} is unknown")
            });
            let Some(&(site, contribution)) = found else {
                continue;
            };
            for (id, shard) in contribution.all().filter(|(_, shard)| shard.slices > 0) {
                let checkpoints = served.entry((site, id, shard.slices)).or_default();
                checkpoints
                    .entry(shard.checkpoint)
                    .or_insert(service)
                    .merge(service);
            }
        }
    }
    served
}

fn checkpoints_are_clean(
    history: &History,
    census: &Census,
    served: &Served,
    verdict: &mut Verdict,
) {
    let site = census.site;
    // A site that lost records trains on whatever has been sent again so far, and then time tells
    // us nothing.
    let emptied = history.first_loss(site, &[Disk::Emptied, Disk::Rotten]);
    // Until then, only erasures changed it.
    let loads = history
        .calls
        .iter()
        .filter(|call| call.0 == site && history.may_have_stored(call.1, call.2).is_some());
    let first_load = loads.map(|(_, span, _)| span.0).min().unwrap_or(NEVER);
    let first = |site| (site, ShardId::Member(0), 0);
    for (&(_, shard, slices), checkpoints) in served.range(first(site)..first(site + 1)) {
        let covered = census
            .placed
            .iter()
            .filter(|(_, at)| at.all().any(|(id, slice)| id == shard && slice < slices));
        let mut erasures: Vec<_> = covered
            .map(|&(patient, _)| {
                (
                    history.requested(patient),
                    history.reached(patient, State::Fenced),
                    patient,
                )
            })
            .collect();
        erasures.sort_by_key(|&(requested, ..)| requested);
        let mut by_records = HashMap::new();
        for (digest, service) in checkpoints
            .iter()
            .filter(|(_, service)| service.first_reply < emptied)
        {
            let name = || {
                format!("checkpoint {digest} (site-{site}, {shard}, {slices} slices, {service:?})")
            };
            let asked =
                erasures.partition_point(|&(requested, ..)| requested <= service.first_reply);
            let (maybe_gone, seen) = erasures.split_at(asked);
            let was_fenced = |&(.., patient): &(Micros, Micros, Patient)| {
                history.binds(patient, State::Fenced, service.last)
            };
            let owed = seen.iter().find(|erasure| was_fenced(erasure));
            verdict.check(Promise::Fenced, owed.is_none(), || {
                format!("{} owes to (requested, fenced, patient) {owed:?}", name())
            });
            // If it keeps the promise, we know exactly whom it saw: everyone but the first `asked`.
            if let Some(switches) = switches_before(history, service)
                && service.first_reply < first_load
                && maybe_gone.iter().all(was_fenced)
            {
                let other = *by_records.entry((switches, asked)).or_insert(digest);
                verdict.check(Promise::Exact, other == digest, || {
                    format!(
                        "{} should be of the same records as {other} ({:?})",
                        name(),
                        checkpoints[other]
                    )
                });
            }
        }
    }
}

/// How many times the model had been switched when a checkpoint was trained, if the times at which
/// it served leave no doubt.
fn switches_before(history: &History, service: &Service) -> Option<usize> {
    let switches = history
        .changes
        .windows(2)
        .filter(|pair| pair[0].1.models.serving != pair[1].1.models.serving);
    let at_least = switches
        .clone()
        .filter(|pair| pair[1].0.1 < service.last.0)
        .count();
    let at_most = switches
        .filter(|pair| pair[1].0.0 < service.first_reply)
        .count();
    (at_least >= at_most).then_some(at_most)
}

/// A holder's own word on what saw the patient. It also covers arrivals, and sites that were
/// emptied.
fn retired_checkpoints_stay_retired(history: &History, served: &Served, verdict: &mut Verdict) {
    let services: HashMap<_, _> = served.values().flatten().collect();
    for (.., exchange) in &history.calls {
        let Exchange::Certificate(id, Reply::Ok(Ok(certified))) = exchange else {
            continue;
        };
        let fenced = history.knowledge.first(*id, State::Fenced);
        for (digest, service) in certified
            .retired
            .iter()
            .filter_map(|it| services.get_key_value(it))
        {
            verdict.check(
                Promise::Fenced,
                !history.knowledge.binds(*id, State::Fenced, service.last),
                || {
                    format!(
                        "{id} was fenced at {fenced} and retired {digest}, which had {service:?}"
                    )
                },
            );
        }
    }
}

fn the_end_is_the_twins(history: &History, verdict: &mut Verdict) {
    let mut answered = HashSet::new();
    for &(site, span, exchange) in history
        .calls
        .iter()
        .filter(|call| history.is_after_healing(call.1))
    {
        let Exchange::Predict(question, Reply::Ok(answer)) = exchange else {
            continue;
        };
        answered.insert(site);
        let twin = history
            .twin
            .and_then(|sites| sites.get(site - 1)?.get(*question));
        let same = twin.is_some_and(|twin| {
            twin.version == answer.version && twin.risks.ends_with(&answer.risks)
        });
        verdict.check(Promise::Twin, same, || {
            format!("site-{site}, {span:?}: {answer:?}, but the twin {twin:?}")
        });
    }
    verdict.check(Promise::Recovers, history.healed.is_some(), || {
        "the record ends before healing".into()
    });
    for Census { site, .. } in history
        .censuses
        .iter()
        .filter(|it| !history.is_removed(it.site, NEVER))
    {
        verdict.check(Promise::Recovers, answered.contains(site), || {
            format!("site-{site} never served again")
        });
    }
}
