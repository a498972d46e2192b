//! The promises about a person who has several ids, and about those who are not that person.

use std::collections::HashMap;

use tamsin_client::shapes::State;

use super::history::{History, Sighting};
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for &(site, span, exchange) in &history.calls {
        let example = || format!("site-{site}, {span:?}: {exchange:?}");
        match exchange {
            Exchange::Load(Delivery::Fresh(patient) | Delivery::Repeat(patient), Reply::Ok(it))
                if history.people.knows(*patient) =>
            {
                if let Some(promise) =
                    erased_through_a_link(history, *patient, State::Accepted, span)
                {
                    verdict.check(promise, it.stored + it.unchanged == 0, example);
                } else if span.1 < history.requested(*patient) {
                    verdict.check(Promise::NobodyElse, it.suppressed == 0, example);
                }
            }
            Exchange::Placements(patients, Reply::Ok(held)) => {
                for (&patient, &is_held) in patients.iter().zip(held) {
                    check_placement(history, (site, span), patient, is_held, verdict);
                }
            }
            Exchange::Withdraw(pair, reply) => {
                check_withdrawal(history, span, *pair, reply, verdict)
            }
            _ => {}
        }
    }
    linked_ids_share_a_state(history, verdict);
    drafts_are_shown(history, verdict);
    outcomes_are_true(history, verdict);
}

/// The promise by which what `state` says must be true of the patient throughout `span`, although
/// it was another id that was asked for.
pub(super) fn erased_through_a_link(
    history: &History,
    patient: Patient,
    state: State,
    span: Span,
) -> Option<Promise> {
    let others = history.people.possible(patient).into_iter().skip(1);
    let mut erased = others.filter(|&other| history.binds(other, state, span));
    if erased
        .clone()
        .any(|other| history.person(other).contains(&patient))
    {
        return Some(Promise::WholePerson);
    }
    // Approving a late link opens a request, which has its own pace.
    let linked = history.linked_throughout(patient, span);
    let is_due = state == State::Accepted || history.is_after_healing(span);
    (is_due && erased.any(|other| linked.contains(&other))).then_some(Promise::LateLink)
}

fn check_placement(
    history: &History,
    (site, span): (Site, Span),
    patient: Patient,
    is_held: bool,
    verdict: &mut Verdict,
) {
    if !history.people.knows(patient) {
        return;
    }
    let example = || format!("site-{site} held {patient:?} in {span:?}: {is_held}");
    let since = history.holders.get(&patient).and_then(|it| it.get(&site));
    let lost = history.first_loss(site, &[Disk::OldCopy, Disk::Emptied, Disk::Rotten]);
    if let Some(promise) = erased_through_a_link(history, patient, State::Complete, span) {
        verdict.check(promise, !is_held, example);
    } else if since.is_some_and(|&since| since < span.0)
        && span.1 < history.requested(patient).min(lost)
    {
        verdict.check(Promise::NobodyElse, is_held, example);
    }
}

/// It is refused if either end is erased, and only then.
fn check_withdrawal(
    history: &History,
    span: Span,
    pair: [Patient; 2],
    reply: &Reply<()>,
    verdict: &mut Verdict,
) {
    let mut ends = pair.into_iter();
    let kept = match reply {
        Reply::Ok(()) => !ends.any(|end| history.binds(end, State::Accepted, span)),
        Reply::Refused(409, _) => ends.any(|end| history.requested(end) < span.1),
        _ => return,
    };
    verdict.check(Promise::WholePerson, kept, || {
        format!("withdrawing {pair:?} in {span:?}: {reply:?}")
    });
}

fn linked_ids_share_a_state(history: &History, verdict: &mut Verdict) {
    let mut fellows = HashMap::<_, Vec<_>>::new();
    for (&patient, &id) in history.ids.iter().filter(|it| history.people.knows(*it.0)) {
        let others = history.person(patient).into_iter().skip(1);
        let others = others.filter(|&other| history.person(other).contains(&patient));
        fellows.insert(id, others.filter_map(|it| history.ids.get(&it)).collect());
    }
    for sighting in &history.sightings {
        let &Sighting {
            site,
            span,
            id,
            state,
        } = sighting;
        for &&other in fellows.get(&id).into_iter().flatten() {
            for known in [State::Accepted, State::Fenced, State::Complete] {
                if history.knowledge.must_show(other, known, span) {
                    verdict.check(Promise::WholePerson, state >= Some(known), || {
                        format!(
                            "{other} was {known}, but site-{site} had {id} {state:?} in {span:?}"
                        )
                    });
                }
            }
        }
    }
}

/// A link from a client that may not erase is a draft exactly if it is late. The draft stays in
/// sight until its other end is asked for.
fn drafts_are_shown(history: &History, verdict: &mut Verdict) {
    let mut lists = Vec::new();
    for &(site, span, exchange) in &history.calls {
        if let Exchange::Drafts(Reply::Ok(erasures)) = exchange {
            lists.push((site, span, erasures));
        }
    }
    for &(taker, made, exchange) in &history.calls {
        let &Exchange::LinkOnly([erased, other], Reply::Ok(is_draft)) = exchange else {
            continue;
        };
        let tries = Span(history.people.first_try([erased, other]), made.1);
        let kept = match is_draft {
            true => history.requested(erased) < made.1,
            false => !history.binds(erased, State::Accepted, tries),
        };
        verdict.check(Promise::LateLink, kept, || {
            format!("site-{taker}, {made:?}: {exchange:?}")
        });
        let Some(id) = history.ids.get(&erased).filter(|_| is_draft) else {
            continue;
        };
        for &(site, span, erasures) in &lists {
            if site == taker && made.1 < span.0 && span.1 < history.requested(other) {
                verdict.check(Promise::LateLink, erasures.contains(id), || {
                    format!("site-{site} had no draft for {other:?} in {span:?}, made in {made:?}")
                });
            }
        }
    }
}

fn outcomes_are_true(history: &History, verdict: &mut Verdict) {
    let patients = history.patients_by_id();
    for &(site, span, exchange) in &history.calls {
        let Exchange::Outcome(id, Reply::Ok((state, outcome))) = exchange else {
            continue;
        };
        let Some(&patient) = patients.get(id) else {
            continue;
        };
        let may_be_found = history.possible_holders(patient).next().is_some();
        let may_be_missed = history
            .holders_of_person(patient)
            .all(|holder| history.may_have_forgotten(holder, span.1));
        let is_true = match outcome {
            None => true,
            Some(Outcome::Erased) => may_be_found,
            Some(Outcome::NotFound) => may_be_missed,
            Some(Outcome::FoundLater) => may_be_found && may_be_missed,
        };
        let kept = is_true && outcome.is_some() == (*state == State::Complete);
        verdict.check(Promise::Outcome, kept, || {
            format!("site-{site} had {patient:?} {state} and {outcome:?} in {span:?}")
        });
    }
}
