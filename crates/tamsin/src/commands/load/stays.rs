//! Sends a FHIR export's stays, each of them whole.
//!
//! An hour's record is worked out from all of the hour's observations, and its label from the whole
//! stay. A site keeps neither the observations' ids nor their times, so it cannot merge an
//! increment. It is sent each hour's versions instead, and refuses a stay that would change a value
//! whose past they do not show.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{LoadReply, StaysOptions};
use tamsin_client::{Client, retry};
use tamsin_fhir::{Export, StayTimes};
use tamsin_records::Stay;

use super::add;
use crate::progress;
use crate::target::PATIENCE;

/// A request ends with the first stay that takes it past this many rows.
const REQUEST_ROWS: u64 = 50_000;
const LINES_SHOWN: usize = 20;

/// The lines, in the file of labels, of the stays that the site refused.
#[derive(Default)]
pub struct Refused {
    blind: BTreeSet<usize>,
    outdated: BTreeSet<usize>,
    under_another_patient: BTreeSet<usize>,
}

/// Stays of the same times, which are sent together.
struct Request {
    times: Option<StayTimes>,
    stays: Vec<Stay>,
    /// The stays' lines, by their first rows in the request.
    lines: BTreeMap<u64, usize>,
    rows: u64,
}

/// Sends each stay as of its own time.
///
/// A replacement removes what the stay lacks, so it counts only as of when the stay was last whole.
/// If something in it is newer, the stay is then sent again under that time, to keep older exports out.
pub async fn upload(
    site: &Client,
    export: Export,
    options: StaysOptions,
) -> Result<(LoadReply, Refused)> {
    let (mut total, mut values_removed, mut refused) =
        (LoadReply::default(), 0, Refused::default());
    let bar = progress::bar("stays loaded", Some(export.stays.len() as u64));
    let send = async |stays: &[Stay], values_as_of, replace| {
        let options = StaysOptions {
            replace,
            values_as_of,
            ..options
        };
        retry(PATIENCE, || site.load_whole_stays(stays, options)).await
    };
    for Request {
        times,
        stays,
        lines,
        ..
    } in requests(export)
    {
        let (newest, whole) = times.map(|it| (it.newest.into(), it.whole.into())).unzip();
        let judged = if options.replace { whole } else { newest };
        let reply = send(&stays, judged, options.replace).await?;
        total = add(total, reply.records);
        values_removed += reply.values_removed;
        for row in &reply.refused {
            let kind = if reply.under_another_patient.binary_search(row).is_ok() {
                &mut refused.under_another_patient
            } else if reply.outdated.binary_search(row).is_ok() {
                &mut refused.outdated
            } else {
                &mut refused.blind
            };
            kind.insert(*lines.get(row).context("the site refused an unknown stay")?);
        }
        bar.inc(stays.len() as u64);
        if judged != newest && reply.refused.len() < stays.len() {
            let stored =
                std::iter::zip(stays, lines.keys()).filter(|(_, row)| !reply.refused.contains(row));
            send(&Vec::from_iter(stored.map(|(stay, _)| stay)), newest, false).await?;
        }
    }
    bar.finish_and_clear();
    if values_removed > 0 {
        eprintln!("Removed {values_removed} stored values that the export withdraws or replaces.");
    }
    Ok((total, refused))
}

/// The newest go first, so that a time which the site refuses is refused before anything is stored.
fn requests(mut export: Export) -> Vec<Request> {
    for (stay, days) in std::iter::zip(&mut export.stays, &export.dates) {
        if stay.admitted.is_some() && stay.records_that_count() > 0 {
            stay.show_dates(days);
        }
    }
    let stays = std::iter::zip(export.stays, export.label_lines);
    let mut stays = Vec::from_iter(std::iter::zip(export.times, stays));
    stays.sort_by_key(|(times, _)| Reverse(*times));
    let mut requests = Vec::<Request>::new();
    for (times, (stay, line)) in stays {
        let mut request = requests
            .pop_if(|last| last.rows <= REQUEST_ROWS && last.times == times)
            .unwrap_or(Request {
                times,
                stays: Vec::new(),
                lines: BTreeMap::new(),
                rows: 0,
            });
        request.lines.insert(request.rows + 1, line);
        request.rows += stay.rows.len() as u64;
        request.stays.push(stay);
        requests.push(request);
    }
    requests
}

impl Refused {
    pub fn ensure_none(&self, labels: &Path) -> Result<()> {
        let blind = "they would change or remove values or dates that the site has from exports which \
            were not named, as an increment alone or an older export would. Name the full export and \
            then every increment since, oldest first. If what you named is whole and is the newest, \
            pass --fhir-replace. A value that --fhir-replace has changed needs that flag to change \
            again";
        let moved = "the site has had these encounters under other patients, and never moves a \
            stay, since erasing the new patient would not reach what the former one's copy left. \
            Take them out of the labels, and see \"Later exports\" in the guide to EHR integration";
        let outdated = "the site has newer values or labels for them, or a newer date of admission, \
            or has had these before and replaced them. Name the newest export and the newest labels. \
            If you have, export the results again, under each filter that you use, and name that too. \
            If a label or a date has truly gone back to an earlier value, give its time with --as-of";
        let reasons = [
            (&self.blind, blind),
            (&self.outdated, outdated),
            (&self.under_another_patient, moved),
        ];
        let mut text = String::new();
        for (lines, reason) in reasons {
            if !lines.is_empty() {
                let shown = Vec::from_iter(lines.iter().take(LINES_SHOWN).map(usize::to_string));
                let more = if lines.len() > LINES_SHOWN {
                    " and others"
                } else {
                    ""
                };
                text += &format!(
                    "{} stays were NOT loaded ({}, line {}{more}): {reason}.\n",
                    lines.len(),
                    labels.display(),
                    shown.join(", ")
                );
            }
        }
        ensure!(
            text.is_empty(),
            "{text}They are stored as before, and any other stays were loaded"
        );
        Ok(())
    }
}
