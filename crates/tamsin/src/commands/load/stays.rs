//! Sends a FHIR export's stays, each of them whole.
//!
//! An hour's record is worked out from all of the hour's observations, and its label from the whole
//! stay. A site keeps neither the observations' ids nor their times, so it cannot merge an
//! increment. It refuses a stay that would lose a value instead.

use std::path::Path;

use anyhow::{Result, bail};
use tamsin_client::shapes::LoadReply;
use tamsin_client::{Client, retry};
use tamsin_fhir::Export;

use super::add;
use crate::progress;
use crate::target::PATIENCE;

/// A request ends with the first stay that takes it past this many rows.
const REQUEST_ROWS: u64 = 50_000;
const LINES_SHOWN: usize = 20;

/// Also returns the lines, in the file of labels, of the stays that the site refused.
pub async fn upload(
    site: &Client,
    export: &Export,
    replace: bool,
) -> Result<(LoadReply, Vec<usize>)> {
    let (mut total, mut values_removed, mut refused) = (LoadReply::default(), 0, Vec::new());
    let bar = progress::bar("stays loaded", Some(export.stays.len() as u64));
    let mut start = 0;
    while start < export.stays.len() {
        let (mut first_rows, mut rows) = (Vec::new(), 0);
        for stay in &export.stays[start..] {
            first_rows.push(rows + 1);
            rows += stay.rows.len() as u64;
            if rows > REQUEST_ROWS {
                break;
            }
        }
        let stays = &export.stays[start..start + first_rows.len()];
        let reply = retry(PATIENCE, || site.load_whole_stays(stays, replace)).await?;
        total = add(total, reply.records);
        values_removed += reply.values_removed;
        let lines = first_rows.iter().zip(&export.label_lines[start..]);
        let refused_lines = lines.filter(|(row, _)| reply.refused.binary_search(row).is_ok());
        refused.extend(refused_lines.map(|(_, line)| line));
        bar.inc(stays.len() as u64);
        start += stays.len();
    }
    bar.finish_and_clear();
    if values_removed > 0 {
        eprintln!("Removed {values_removed} stored values that the export withdraws or replaces.");
    }
    Ok((total, refused))
}

pub fn ensure_none_refused(mut lines: Vec<usize>, labels: &Path) -> Result<()> {
    if lines.is_empty() {
        return Ok(());
    }
    lines.sort_unstable();
    let shown = Vec::from_iter(lines.iter().take(LINES_SHOWN).map(usize::to_string)).join(", ");
    let more = if lines.len() > LINES_SHOWN {
        " and others"
    } else {
        ""
    };
    bail!(
        "{} stays were NOT loaded ({}, line {shown}{more}): the site holds values of them that this \
         export lacks, as an incremental export would. They are stored as before, and any other \
         stays were loaded. Name the full export and then every increment since, oldest first, or \
         export these encounters without `_since`. If the export is whole and the source has \
         deleted those values, pass --fhir-replace",
        lines.len(),
        labels.display()
    )
}
