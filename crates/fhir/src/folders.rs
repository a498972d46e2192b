//! Which files make up one export, by what their manifests and logs say.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::bulk::ExportError;
use crate::download::{Download, is_log, is_manifest, open_text};
use crate::version::Envelope;

/// The types of resource that a stay is made of.
const OF_A_STAY: [&str; 3] = ["Patient", "Encounter", "Observation"];

/// Whether the manifests and logs among `files` are of several exports in a row.
pub fn are_several_exports(files: &[PathBuf]) -> Result<bool, ExportError> {
    let download = Download::described_in(files)?;
    Ok(download.is_series() || download.repeats_a_request())
}

/// Whether one of the `named` files is a whole export by itself, while another of `all` the files in its folder
/// is of some export too. Nothing then says which of them the `descriptions` there are about.
pub fn is_one_of_several(
    descriptions: &[PathBuf],
    named: &[PathBuf],
    all: &[PathBuf],
) -> Result<bool, ExportError> {
    let download = Download::described_in(descriptions)?;
    let is_by_patient = |(_, request): (_, &str)| request.contains("organizeOutputBy");
    if all.len() < 2 || download.lists(None) || download.request().is_some_and(is_by_patient) {
        return Ok(false);
    }
    let is_whole = |file: &&PathBuf| {
        let kinds = BTreeSet::from_iter(kinds_in(file));
        OF_A_STAY.iter().all(|&kind| kinds.contains(kind))
    };
    let Some(whole) = named.par_iter().find_first(is_whole) else {
        return Ok(false);
    };
    let has_deletions = download.lists(Some("Bundle"));
    let is_further =
        |kind: String| OF_A_STAY.contains(&kind.as_str()) || (kind == "Bundle" && !has_deletions);
    let mut others = all.iter().filter(|&file| file != whole);
    Ok(others.any(|file| kinds_in(file).any(is_further)))
}

/// Whether the `descriptions` state a later time than `stated_ms`, and may be about results in the `unnamed` files.
pub fn may_be_older_than_described(
    descriptions: &[PathBuf],
    unnamed: &[PathBuf],
    stated_ms: u64,
) -> Result<bool, ExportError> {
    let described = Download::described_in(descriptions)?.as_of();
    let has_results = |file: &PathBuf| kinds_in(file).any(|kind| kind == "Observation");
    Ok(
        described.is_some_and(|time| time.as_second() > (stated_ms / 1000) as i64)
            && unnamed.iter().any(has_results),
    )
}

/// The type of each resource in a file. What cannot be read is left for the reader of resources to report.
fn kinds_in(file: &Path) -> impl Iterator<Item = String> {
    let texts = open_text(file).into_iter();
    let lines = texts.flat_map(|text| text.lines().map_while(Result::ok));
    lines.filter_map(|line| Some(serde_json::from_str::<Envelope>(&line).ok()?.resource_type))
}

/// Whether a file is a manifest or a log.
pub fn describes_export(file: &Path) -> bool {
    is_manifest(file) || is_log(file)
}

/// The exports among all the `files` below a folder. They are one, unless they are a series whose
/// exports each lie in a folder of their own, with a manifest or a log that dates them.
pub fn exports_among(files: Vec<PathBuf>) -> Result<Vec<Vec<PathBuf>>, ExportError> {
    if !are_several_exports(&files)? {
        return Ok(vec![files]);
    }
    let descriptions = files.iter().filter(|file| describes_export(file));
    let folders = BTreeSet::from_iter(descriptions.filter_map(|file| file.parent()));
    let mut exports = BTreeMap::<_, Vec<PathBuf>>::new();
    for file in &files {
        let folder = file.ancestors().find(|folder| folders.contains(folder));
        exports.entry(folder).or_default().push(file.clone());
    }
    let exports = Vec::from_iter(exports.into_values());
    for export in &exports {
        if Download::described_in(export)?.as_of().is_none() {
            return Ok(vec![files]);
        }
    }
    Ok(exports)
}
