//! The promises about what a site holds.

use std::collections::HashMap;

use tamsin_client::shapes::State;

use super::history::History;
use super::knowledge::Milestone;
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let assurances = assurances(history);
    for &(site, span, exchange) in &history.calls {
        let example = || format!("site-{site}, {span:?}: {exchange:?}");
        let disk_is_intact =
            || span.1 < history.first_loss(site, &[Disk::OldCopy, Disk::Emptied, Disk::Rotten]);
        let must_have_all = || {
            disk_is_intact()
                || history.is_after_healing(span)
                || said_it_lacks_nothing(history, &assurances, site, span)
        };
        match exchange {
            Exchange::Load(
                delivery @ (Delivery::Fresh(patient)
                | Delivery::Repeat(patient)
                | Delivery::Erased(patient)),
                Reply::Ok(loaded),
            ) => {
                if history.binds(*patient, State::Accepted, span) {
                    verdict.check(
                        Promise::Suppressed,
                        loaded.stored + loaded.unchanged == 0,
                        example,
                    );
                } else if span.1 < history.requested(*patient) {
                    let must_have = matches!(delivery, Delivery::Repeat(_)) && must_have_all();
                    let kept = loaded.suppressed == 0 && !(must_have && loaded.stored > 0);
                    verdict.check(Promise::RecordsKept, kept, example);
                }
            }
            Exchange::Load(Delivery::Probe, Reply::Ok(loaded)) if must_have_all() => {
                verdict.check(
                    Promise::RecordsKept,
                    loaded.stored + loaded.suppressed == 0,
                    example,
                );
            }
            Exchange::Placements(patients, Reply::Ok(held)) => {
                for (&patient, held) in patients.iter().zip(held) {
                    if history.binds(patient, Milestone::Purged, span)
                        || history.binds(patient, State::Complete, span)
                    {
                        verdict.check(Promise::Gone, !held, || {
                            format!("site-{site} had {patient:?} in {span:?}")
                        });
                    }
                }
            }
            Exchange::Status(Reply::Ok(status)) if disk_is_intact() => {
                verdict.check(Promise::RecordsKept, !status.records_missing, example);
            }
            _ => {}
        }
    }
    history
        .censuses
        .iter()
        .for_each(|census| losses_are_admitted(history, census, verdict));
}

/// When each site said that it served and lacked no records.
fn assurances(history: &History) -> HashMap<Site, Vec<Span>> {
    let mut assurances = HashMap::<_, Vec<_>>::new();
    for &(site, span, exchange) in &history.calls {
        if let Exchange::Status(Reply::Ok(status)) = exchange
            && status.serving
            && !status.records_missing
        {
            assurances.entry(site).or_default().push(span);
        }
    }
    assurances
}

/// Whether it had said so since its disk last lost anything, and before `span`.
fn said_it_lacks_nothing(
    history: &History,
    assurances: &HashMap<Site, Vec<Span>>,
    site: Site,
    span: Span,
) -> bool {
    let losses = history
        .outages
        .iter()
        .filter(|it| it.disk != Disk::Intact && it.down.contains(&site));
    let last_loss = losses
        .filter(|it| it.span.0 < span.1)
        .map(|it| it.span.0)
        .max()
        .unwrap_or(0);
    assurances
        .get(&site)
        .into_iter()
        .flatten()
        .any(|said| last_loss < said.0 && said.1 < span.0)
}

/// A site that serves has caught up, so it knows what it should hold. Unless it says that records
/// are missing, it has at least every patient whom it confirmed and whom nobody has asked to erase.
fn losses_are_admitted(history: &History, census: &Census, verdict: &mut Verdict) {
    let (mut came, mut went) = (Vec::new(), Vec::new());
    for (&patient, holders) in &history.holders {
        let Some(&since) = holders.get(&census.site) else {
            continue;
        };
        came.extend(matches!(patient, Patient::Arrival(_)).then_some(since));
        went.push(history.requested(patient));
    }
    came.sort_unstable();
    went.sort_unstable();
    let before = |times: &[Micros], time| times.partition_point(|&at| at < time) as u64;
    for &(site, span, exchange) in history
        .calls
        .iter()
        .filter(|(site, ..)| *site == census.site)
    {
        let Exchange::Status(Reply::Ok(status)) = exchange else {
            continue;
        };
        if status.serving && !status.records_missing {
            let least =
                (census.patients + before(&came, span.0)).saturating_sub(before(&went, span.1));
            verdict.check(Promise::RecordsKept, status.patients >= least, || {
                format!("site-{site} should have had {least} patients in {span:?}: {status:?}")
            });
        }
    }
}
