//! The promises about whom the serving members have seen, for a learner whose members tell.
//!
//! A probe gets two risks for each patient. They differ exactly if a member that has seen the
//! patient had a vote, so these rules need nobody's word on versions or checkpoints.

use std::collections::HashSet;

use serde::Serialize;
use tamsin_client::shapes::State;

use super::history::History;
use super::links::erased_through_a_link;
use super::{Promise, Verdict};
use crate::record::*;

/// What probes showed of held patients while load and faults went on. Members are dropped while
/// they retrain, and a run in which none served would have had none to go stale.
#[derive(Debug, Default, Serialize)]
pub struct Recall {
    /// How often a site was asked about a patient whom its members should come to know.
    pub asked: u64,
    /// How often they did know them.
    pub revealed: u64,
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let Some(telltale) = history.telltale else {
        return;
    };
    let mut recall = Recall::default();
    for &(site, span, exchange) in &history.calls {
        let Exchange::Probe(patients, Reply::Ok(risks)) = exchange else {
            continue;
        };
        let is_settled = span.1 <= telltale.settled_until || history.is_after_healing(span);
        let left_out = left_out_at_the_end(history, site, span);
        for (&patient, [plain, faint]) in patients.iter().zip(risks) {
            let is_revealed = plain.to_bits() != faint.to_bits();
            let example = || format!("site-{site}, {span:?}: {patient:?} got {plain} and {faint}");
            if history.binds(patient, State::Fenced, span)
                || erased_through_a_link(history, patient, State::Fenced, span).is_some()
            {
                verdict.check(Promise::Forgotten, !is_revealed, example);
            } else if span.1 < history.requested(patient) {
                // Nobody has asked to erase this patient, so a draft of theirs still waits at the end.
                let is_set_aside =
                    history.is_after_healing(span) && history.people.has_draft(patient);
                let is_known = !is_set_aside
                    && is_served_at(history, telltale.members, patient, (site, span), &left_out);
                if is_settled {
                    verdict.check(Promise::Remembered, is_revealed == is_known, example);
                } else if is_known {
                    recall.asked += 1;
                    recall.revealed += u64::from(is_revealed);
                }
            }
        }
    }
    verdict.check(Promise::Remembered, recall.revealed > 0, || {
        "no member knew a held patient under load, so none could have been found stale".into()
    });
    verdict.recall = Some(recall);
}

/// The hospitals whose members the site left out once it had settled. `one-function` allows that only of a
/// newcomer that has seen no sepsis.
fn left_out_at_the_end<'a>(history: &History<'a>, site: Site, span: Span) -> HashSet<&'a str> {
    if !history.is_after_healing(span) {
        return HashSet::new();
    }
    let statuses = history
        .calls
        .iter()
        .filter_map(|&(at, asked, exchange)| match exchange {
            Exchange::Status(Reply::Ok(status)) if at == site => Some((asked.0, status)),
            _ => None,
        });
    let last = statuses.max_by_key(|&(asked, _)| asked);
    HashSet::from_iter(
        last.iter()
            .flat_map(|(_, status)| status.left_out.keys().map(String::as_str)),
    )
}

/// Whether the site serves the members of a hospital that had confirmed the patient's records.
fn is_served_at(
    history: &History,
    members: Members,
    patient: Patient,
    (site, span): (Site, Span),
    left_out: &HashSet<&str>,
) -> bool {
    let mut holders = history.holders.get(&patient).into_iter().flatten();
    holders.any(|(&holder, &since)| {
        let is_served = (members == Members::Shared || holder == site)
            && !left_out.contains(format!("site-{holder}").as_str());
        is_served && since < span.0 && !history.is_removed(holder, span.1)
    })
}
