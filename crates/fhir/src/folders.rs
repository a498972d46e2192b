//! Which files make up one export, by what their manifests and logs say.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use crate::bulk::ExportError;
use crate::download::{Download, is_log, is_manifest};

/// Whether `file` is a log which says that every file arrived.
pub fn is_log_of_whole_download(file: &Path) -> Result<bool, ExportError> {
    Ok(is_log(file) && Download::described_in(&[file.into()])?.is_finished())
}

/// Whether a file is a manifest or a log.
pub fn describes_export(file: &Path) -> bool {
    is_manifest(file) || is_log(file)
}

/// The exports among all the `files` below a folder. They are one, unless they are a series whose
/// exports each lie in a folder of their own, with a manifest or a log that dates them.
pub fn exports_among(files: Vec<PathBuf>) -> Result<Vec<Vec<PathBuf>>, ExportError> {
    let described = Download::described_in(&files)?;
    if !described.is_series() && !described.repeats_a_request() {
        return Ok(vec![files]);
    }
    let descriptions = files.iter().filter(|file| describes_export(file));
    let folders = BTreeSet::from_iter(descriptions.filter_map(|file| file.parent()));
    let mut exports = BTreeMap::<_, Vec<PathBuf>>::new();
    for file in &files {
        let folder = file.ancestors().find(|folder| folders.contains(folder));
        exports.entry(folder).or_default().push(file.clone());
    }
    let (logs, others): (Vec<_>, Vec<_>) = exports
        .into_values()
        .partition(|part| part.iter().all(|file| is_log(file)));
    let (first_log, mut exports) = (others.len(), Vec::<(Download, Vec<PathBuf>)>::new());
    for (place, part) in others.into_iter().chain(logs).enumerate() {
        let described = Download::described_in(&part)?;
        if described.as_of().is_none() {
            return Ok(vec![files]);
        }
        // A log that lies apart is about the export of its request. If there is none, it is an export without files.
        match exports
            .iter_mut()
            .find(|(other, _)| other.shares_a_request(&described))
        {
            Some((_, export)) if place >= first_log => export.extend(part),
            _ => exports.push((described, part)),
        }
    }
    Ok(exports.into_iter().map(|(_, export)| export).collect())
}
