//! Sends a FHIR export's stays, each of them whole.
//!
//! An hour's record is worked out from all of the hour's observations, and its label from the whole
//! stay. A site keeps neither the observations' ids nor their times, so it cannot merge an
//! increment. It is told what each export says of the stay instead, and takes the stay only if those
//! exports are provably newer than the ones that it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{LoadReply, StaysOptions, Timestamp};
use tamsin_client::{Client, retry};
use tamsin_fhir::Export;
use tamsin_records::{Series, Stay};

use super::add;
use super::remarks::describe_duplicates;
use crate::exit::Exit;
use crate::progress;
use crate::target::PATIENCE;

/// A request ends with the first stay that takes it past this many rows and statements.
const REQUEST_ITEMS: usize = 50_000;
const LINES_SHOWN: usize = 20;

/// The lines, in the file of labels, of the stays that the site refused.
#[derive(Default)]
pub struct Refused {
    blind: BTreeSet<usize>,
    outdated: BTreeSet<usize>,
    under_another_patient: BTreeSet<usize>,
    overlapping: BTreeSet<usize>,
    /// These were stored, although another patient has them too.
    duplicated: BTreeSet<usize>,
}

/// Stays of the same time, which are sent together.
#[derive(Default)]
struct Request {
    time_ms: Option<u64>,
    stays: Vec<Stay>,
    series: Series,
    /// The stays' lines, by their first rows in the request.
    lines: BTreeMap<u64, usize>,
    rows: u64,
    items: usize,
}

/// Sends each stay as of its own time.
pub async fn upload(
    site: &Client,
    export: Export,
    options: StaysOptions,
) -> Result<(LoadReply, Refused)> {
    let (mut total, mut values_removed, mut refused) =
        (LoadReply::default(), 0, Refused::default());
    let bar = progress::bar("stays loaded", Some(export.stays.len() as u64));
    for Request {
        time_ms,
        stays,
        series,
        lines,
        ..
    } in requests(export)
    {
        let options = StaysOptions {
            values_as_of: time_ms.map(Timestamp),
            ..options
        };
        let send = || site.load_exported_stays(&stays, series.clone(), options);
        let reply = retry(PATIENCE, send).await?;
        total = add(total, reply.records);
        values_removed += reply.values_removed;
        for row in &reply.refused {
            let kind = if reply.under_another_patient.binary_search(row).is_ok() {
                &mut refused.under_another_patient
            } else if reply.outdated.binary_search(row).is_ok() {
                &mut refused.outdated
            } else if reply.overlapping.binary_search(row).is_ok() {
                &mut refused.overlapping
            } else {
                &mut refused.blind
            };
            kind.insert(*lines.get(row).context("the site refused an unknown stay")?);
        }
        let duplicated = reply.stays_duplicated.iter();
        refused
            .duplicated
            .extend(duplicated.filter_map(|row| lines.get(row)));
        bar.inc(stays.len() as u64);
    }
    bar.finish_and_clear();
    if values_removed > 0 {
        eprintln!("Removed {values_removed} stored values that the export withdraws or replaces.");
    }
    Ok((total, refused))
}

/// The newest go first, so that a time which the site refuses is refused before anything is stored.
fn requests(export: Export) -> Vec<Request> {
    let stays = export.stays.into_iter().zip(export.provenance);
    let mut stays = Vec::from_iter(
        export
            .times_ms
            .into_iter()
            .zip(stays.zip(export.label_lines)),
    );
    stays.sort_by_key(|(time_ms, _)| Reverse(*time_ms));
    let mut requests = Vec::<Request>::new();
    for (time_ms, ((stay, provenance), line)) in stays {
        let mut request = requests
            .pop_if(|last| last.items <= REQUEST_ITEMS && last.time_ms == time_ms)
            .unwrap_or_else(|| {
                let mut request = Request {
                    time_ms,
                    ..Request::default()
                };
                request.series.times_ms.clone_from(&export.export_times_ms);
                request
            });
        request.lines.insert(request.rows + 1, line);
        request.rows += stay.rows.len() as u64;
        request.items += stay.rows.len() + provenance.statements.len() + provenance.corrected.len();
        let encounter = stay.encounter.clone();
        request.series.stays.insert(encounter, provenance);
        request.stays.push(stay);
        requests.push(request);
    }
    requests
}

impl Refused {
    pub fn ensure_none(&self, labels: &Path) -> Result<()> {
        let blind = "the named exports do not continue those that the site has them from, and may be an \
            increment alone or an older export. Name the full export and then every increment since, \
            each with its manifest. If what you named is whole and is the newest, pass --fhir-replace. \
            An export without a manifest also needs its time as --as-of, if the stored ones had a time";
        let moved = "the site has had these encounters under other patients, and never moves a \
            stay, since erasing the new patient would not reach what the former one's copy left. \
            Take them out of the labels, and see \"Later exports\" in the guide to EHR integration";
        let outdated = "the site has newer values or labels for them, or a newer date of admission, \
            or has had these before and replaced them. Name the newest export and the newest labels. \
            If you have, export the results again, under each filter that you use, and name that too. \
            If a label or a date has truly gone back to an earlier value, give its time with --as-of";
        let overlapping = "the site has their results under another Encounter, of which they are a part \
            or which is a part of them. Label that one instead";
        let reasons = [
            (&self.overlapping, overlapping),
            (&self.blind, blind),
            (&self.outdated, outdated),
            (&self.under_another_patient, moved),
        ];
        let mut text = String::new();
        for (lines, reason) in reasons {
            if !lines.is_empty() {
                let (count, places) = (lines.len(), places(labels, lines));
                text += &format!("{count} stays were NOT loaded ({places}): {reason}.\n");
            }
        }
        if !self.duplicated.is_empty() {
            let places = places(labels, &self.duplicated);
            eprintln!(
                "{} They are those of {places}.",
                describe_duplicates(self.duplicated.len())
            );
        }
        ensure!(
            text.is_empty(),
            "{text}They are stored as before, and any other stays were loaded"
        );
        ensure!(
            self.duplicated.is_empty(),
            Exit::NeedsAttention(
                "the load has finished, but some stays have come under two patients".into()
            )
        );
        Ok(())
    }
}

fn places(labels: &Path, lines: &BTreeSet<usize>) -> String {
    let shown = Vec::from_iter(lines.iter().take(LINES_SHOWN).map(usize::to_string));
    let more = if lines.len() > LINES_SHOWN {
        " and others"
    } else {
        ""
    };
    format!("{}, line {}{more}", labels.display(), shown.join(", "))
}
