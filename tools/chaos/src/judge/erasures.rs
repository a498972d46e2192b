//! The promises about a request's own life.

use std::collections::{HashMap, HashSet};

use tamsin_client::shapes::State;
use tamsin_protocol::Pseudonym;

use super::history::{History, Sighting};
use super::knowledge::Milestone;
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    states_only_move_forward(history, verdict);
    ids_match_patients(history, verdict);
    nothing_completes_without_a_holder(history, verdict);
    a_site_left_out_holds_everyone(history, verdict);
    purges_are_dated(history, verdict);
    certificates_hold(history, verdict);
    if history.has_an_end() {
        everything_completes(history, verdict);
    }
}

fn states_only_move_forward(history: &History, verdict: &mut Verdict) {
    let rules = [
        (State::Accepted, Promise::Durable),
        (State::Fenced, Promise::Forward),
        (State::Complete, Promise::Forward),
    ];
    for &Sighting {
        site,
        span,
        id,
        state,
    } in &history.sightings
    {
        for (known, promise) in rules {
            if history.knowledge.must_show(id, known, span) {
                verdict.check(promise, state >= Some(known), || {
                    let since = history.knowledge.first(id, known);
                    format!(
                        "{id} was {known} at {since}, but site-{site} said {state:?} in {span:?}"
                    )
                });
            }
        }
    }
}

fn ids_match_patients(history: &History, verdict: &mut Verdict) {
    let mut owners = HashMap::new();
    for (site, span, exchange) in &history.calls {
        let Exchange::Erase(patients, _, Reply::Ok(receipts)) = exchange else {
            continue;
        };
        for (patient, receipt) in patients.iter().zip(receipts) {
            let (id, owner) = (
                history.ids[patient],
                *owners.entry(receipt.id).or_insert(patient),
            );
            verdict.check(
                Promise::SameId,
                id == receipt.id && owner == patient,
                || {
                    format!(
                        "{patient:?} has {id}, but site-{site} gave {}, of {owner:?}, in {span:?}",
                        receipt.id
                    )
                },
            );
        }
    }
}

fn nothing_completes_without_a_holder(history: &History, verdict: &mut Verdict) {
    for (&patient, &requested) in &history.requested {
        let complete = history.reached(patient, State::Complete);
        let done = complete.min(history.reached(patient, Milestone::Purged));
        for outage in history
            .outages
            .iter()
            .filter(|it| (it.span.0..it.span.1).contains(&requested))
        {
            for holder in history
                .holders_of_person(patient)
                .filter(|holder| outage.down.contains(holder))
            {
                verdict.check(Promise::NeverEarly, done > outage.span.1, || {
                    format!("{patient:?} was purged by {done} without site-{holder}: {outage:?}")
                });
            }
        }
    }
}

/// Nobody knows whom it holds, so whatever was not complete before the ledger was lost must wait for
/// it.
fn a_site_left_out_holds_everyone(history: &History, verdict: &mut Verdict) {
    // A completion's date is believed only if no later request found the erasure open.
    let mut last_seen_open = HashMap::new();
    for sighting in &history.sightings {
        if sighting.state < Some(State::Complete) {
            let last = last_seen_open.entry(sighting.id).or_insert(0);
            *last = sighting.span.0.max(*last);
        }
    }
    for rollback in &history.knowledge.rollbacks {
        let Some((absent, back)) = rollback.without else {
            continue;
        };
        // No client need have looked in time. Only a run on one machine, with one clock, has rollbacks.
        let dated_earlier = history.standings.iter().filter(|(_, _, id, standing)| {
            let open_ms = last_seen_open.get(id).map_or(0, |at| at / 1_000);
            standing
                .completed_at
                .is_some_and(|ms| open_ms <= ms && ms * 1_000 < rollback.at)
        });
        let dated_earlier: HashSet<_> = dated_earlier.map(|(_, _, id, _)| id).collect();
        let lost = history.ids.iter().filter(|&(&patient, id)| {
            let requested = history.requested(patient);
            let was_complete = history.reached(patient, State::Complete) < rollback.at
                || (requested < rollback.at && dated_earlier.contains(id));
            requested > rollback.backup.1 && !was_complete
        });
        let lost: HashSet<_> = lost.map(|(_, id)| id).collect();
        let must_wait =
            |id, span: Span| lost.contains(id) && rollback.at < span.0 && span.1 < back.0;
        for Sighting {
            site,
            span,
            id,
            state,
        } in &history.sightings
        {
            if must_wait(id, *span) {
                verdict.check(Promise::NeverEarly, *state != Some(State::Complete), || {
                    format!("site-{site} had {id} complete in {span:?}, after {rollback:?}")
                });
            }
        }
        let earlier_purges = purges_before(history, rollback.at);
        for (site, span, id, standing) in &history.standings {
            if must_wait(id, *span) {
                let was_earlier = |purged_ms| earlier_purges.contains(&(*id, purged_ms));
                verdict.check(
                    Promise::NeverEarly,
                    standing.purged_at.is_none_or(was_earlier),
                    || format!("site-{site} had {id} purged in {span:?}, after {rollback:?}"),
                );
            }
        }
        for (site, span, exchange) in &history.calls {
            let Exchange::WaitingFor(id, Reply::Ok(sites)) = exchange else {
                continue;
            };
            if must_wait(id, *span) {
                verdict.check(Promise::NeverEarly, sites.contains(&absent), || {
                    format!(
                        "site-{site} had {id} wait only for {sites:?} in {span:?}, after \
                         {rollback:?}"
                    )
                });
            }
        }
    }
}

/// The erasures that were purged before `lost_at`, each with its date. A date that no client saw by then
/// is believed only if no later request found the erasure without one.
fn purges_before(history: &History, lost_at: Micros) -> HashSet<(Pseudonym, u64)> {
    let mut last_seen_unpurged = HashMap::new();
    for (_, span, id, standing) in &history.standings {
        if standing.purged_at.is_none() {
            let last = last_seen_unpurged.entry(id).or_insert(0);
            *last = span.0.max(*last);
        }
    }
    let believed = history
        .standings
        .iter()
        .filter_map(|(_, span, id, standing)| {
            let purged_ms = standing.purged_at?;
            let unpurged_ms = last_seen_unpurged.get(id).map_or(0, |at| at / 1_000);
            let is_possible = unpurged_ms <= purged_ms && purged_ms * 1_000 < lost_at;
            (span.1 < lost_at || is_possible).then_some((*id, purged_ms))
        });
    believed.collect()
}

/// How long the receipts for a completion may be on their way to the sites that keep them.
const RECEIPTS_US: Micros = 3_000_000;

/// A complete erasure was purged no later. The time is the same at every site. A recovery without
/// the keepers may purge an open erasure again, but gives a complete one the time that it had.
fn purges_are_dated(history: &History, verdict: &mut Verdict) {
    let rollbacks = &history.knowledge.rollbacks;
    let (mut dates, mut final_dates) = (HashMap::new(), HashMap::new());
    for &(site, span, id, standing) in &history.standings {
        let is_complete = standing.state == State::Complete;
        let is_in_order = !is_complete
            || (standing.purged_at.is_some() && standing.purged_at <= standing.completed_at);
        let recoveries = rollbacks.partition_point(|it| it.recovered <= span.0);
        let next_loss = rollbacks.get(recoveries).map_or(NEVER, |it| it.at);
        let date = standing.purged_at.filter(|_| span.1 < next_loss);
        let mut first = date.map(|date| *dates.entry((id, recoveries)).or_insert(date));
        if let Some(date) = date.filter(|_| is_complete) {
            if let Some(&(_, kept)) = final_dates.get(&id).filter(|(at, _)| *at < recoveries) {
                first = Some(kept);
            } else if span.1 + RECEIPTS_US < next_loss {
                final_dates.entry(id).or_insert((recoveries, date));
            }
        }
        verdict.check(Promise::PurgedAt, is_in_order && date == first, || {
            format!("site-{site} said {standing:?} of {id} in {span:?}; at first it was {first:?}")
        });
    }
}

fn certificates_hold(history: &History, verdict: &mut Verdict) {
    let patients = history.patients_by_id();
    for (site, span, exchange) in &history.calls {
        let Exchange::Certificate(id, reply) = exchange else {
            continue;
        };
        let kept = match (reply, patients.get(id)) {
            (Reply::Ok(Ok(certified)), Some(&patient)) => {
                let may_hold =
                    |site: &Site| history.possible_holders(patient).any(|it| it == *site);
                let may_be_forgotten =
                    |site| certified.recovered && history.may_have_forgotten(site, span.1);
                let has_turned_up = |site| {
                    certified.late_holders.contains(&site)
                        && history.may_have_forgotten(site, span.1)
                };
                let omits_none = history.holders_of_person(patient).all(|site| {
                    certified.holders.contains(&site)
                        || has_turned_up(site)
                        || may_be_forgotten(site)
                });
                let is_believable = !certified.recovered
                    || history.knowledge.rollbacks.iter().any(|it| it.at < span.1);
                certified.id == *id
                    && certified.holders.iter().all(may_hold)
                    && certified.late_holders.iter().all(may_hold)
                    && omits_none
                    && is_believable
            }
            (Reply::Ok(_), _) => false,
            (Reply::Refused(404, _), _) => {
                !history.knowledge.must_show(*id, State::Accepted, *span)
            }
            (Reply::Refused(409, _), _) => {
                !history.knowledge.must_show(*id, State::Complete, *span)
            }
            _ if history.is_after_healing(*span) => false,
            _ => continue,
        };
        verdict.check(Promise::Certified, kept, || {
            format!("{id} at site-{site} in {span:?}: {reply:?}")
        });
    }
}

fn everything_completes(history: &History, verdict: &mut Verdict) {
    let last = history
        .sightings
        .iter()
        .filter(|sighting| history.is_after_healing(sighting.span));
    let complete: HashSet<_> = last
        .filter(|it| it.state == Some(State::Complete))
        .map(|it| it.id)
        .collect();
    for patient in history.asked.keys() {
        let id = history.ids.get(patient);
        verdict.check(
            Promise::Recovers,
            id.is_some_and(|id| complete.contains(id)),
            || format!("{patient:?} ({id:?}) was not complete after healing"),
        );
    }
}
