//! Finds the files of each FHIR export, and passes over none in silence.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tamsin_fhir::{Export, describes_export, exports_among, is_log_of_whole_download, is_manifest};

const RESOURCE_ENDINGS: [&str; 4] = [".ndjson", ".ndjson.gz", ".jsonl", ".jsonl.gz"];
/// What downloads, generators and file managers leave beside the resources, in lower case.
const COMPANION_ENDINGS: [&str; 8] = [
    ".log",
    ".md",
    ".html",
    ".toml",
    ".sha256",
    ".md5",
    ".crc",
    ":zone.identifier",
];
#[rustfmt::skip]
const COMPANION_NAMES: [&str; 10] = [
    "log.txt", "parameters.json", "_success", "thumbs.db", "desktop.ini", "readme", "license", "changelog",
    "sha256sums", "md5sums",
];

/// One export for each path, in the paths' order. A folder's export is every file below it, unless those are a series.
pub fn list_exports(paths: &[PathBuf], labels: &Path) -> Result<Vec<Vec<PathBuf>>> {
    let labels = fs::canonicalize(labels).unwrap_or_default();
    let list = |path: &PathBuf| {
        if !path.is_dir() {
            ensure!(
                !is_manifest(path),
                "{} only lists an export's files; name the folder that has them",
                path.display()
            );
            return Ok(vec![path.clone()]);
        }
        let mut files = Vec::new();
        walk(path, &labels, &mut files)?;
        ensure!(
            !files.is_empty(),
            "found no .ndjson file in {}",
            path.display()
        );
        files.sort();
        Ok(files)
    };
    let (mut exports, mut folders) = (Vec::new(), BTreeSet::new());
    for path in paths {
        // Nothing says which of the named files a manifest or a log is about, so it dates none of them.
        let folder = std::path::absolute(path)?.with_file_name("");
        if path.is_file() && folders.insert(folder.clone()) && has_description(&folder) {
            eprintln!(
                "Not checking the named files against the manifest or log in {}; name each export by \
                 a folder of its own for that.",
                folder.display()
            );
        }
        if !(path.is_file() && is_log_of_whole_download(path)?) {
            exports.extend(exports_among(list(path)?)?);
        }
    }
    Ok(exports)
}

/// Refuses to replace from `paths` that leave a manifest or a log nearby unread.
///
/// A replacement without a time counts as the newest, although that file may say that it is old. Nothing
/// shows which files it is about, so it cannot date them either.
pub fn ensure_no_time_is_hidden(paths: &[PathBuf], exports: &[Vec<PathBuf>]) -> Result<()> {
    let mut searched = BTreeSet::new();
    for path in paths {
        let mut files = exports.iter().flatten();
        if path.is_dir() && files.any(|file| file.starts_with(path) && describes_export(file)) {
            continue;
        }
        // Some downloads put the resources into a folder below the manifest.
        let levels = if path.is_dir() { 1 } else { 2 };
        // A symbolic link and its target may each lie beside the manifest.
        let link = path
            .is_symlink()
            .then(|| std::path::absolute(path))
            .transpose()?;
        let places = Vec::from_iter(link.into_iter().chain([fs::canonicalize(path)?]));
        for folder in places
            .iter()
            .flat_map(|place| place.ancestors().skip(1).take(levels))
        {
            ensure!(
                !(searched.insert(folder.to_owned()) && has_description(folder)),
                "the manifest or log in {} does not date {}, so --fhir-replace could remove newer \
                 records. Name each export by the folder that has its manifest, or give the \
                 export's own transactionTime with --as-of",
                folder.display(),
                path.display()
            );
        }
    }
    Ok(())
}

fn has_description(folder: &Path) -> bool {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = entries.map(|entry| entry.path());
    files.any(|file| (has_resources(&file) || is_manifest(&file)) && describes_export(&file))
}

fn walk(folder: &Path, labels: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    let unreadable = || format!("cannot read {}", folder.display());
    for entry in fs::read_dir(folder).with_context(unreadable)? {
        let path = entry.with_context(unreadable)?.path();
        if is_hidden(&path) || (is_companion(&path) && !path.is_dir()) {
            eprintln!("Not reading {}.", path.display());
        } else if path.is_dir() {
            walk(&path, labels, files)?;
        } else if has_resources(&path) || is_manifest(&path) {
            files.push(path);
        } else if !fs::canonicalize(&path).is_ok_and(|path| path == labels) {
            bail!(
                "{} is not an .ndjson or .ndjson.gz file, which has one resource on each line; \
                 unpack or rename it if it is a part of the export, call it manifest.json if it is \
                 the server's manifest, and otherwise move it away",
                path.display()
            );
        }
    }
    Ok(())
}

fn lower_case_name(path: &Path) -> String {
    path.file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .to_lowercase()
}

fn has_resources(path: &Path) -> bool {
    let name = lower_case_name(path);
    RESOURCE_ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// Editors and archivers keep old copies and metadata under such names.
fn is_hidden(path: &Path) -> bool {
    let name = lower_case_name(path);
    name.starts_with('.') || name == "__macosx"
}

fn is_companion(path: &Path) -> bool {
    let name = lower_case_name(path);
    let is_named = |known: &&str| name == *known || name.strip_suffix(".txt") == Some(known);
    COMPANION_NAMES.iter().any(is_named)
        || COMPANION_ENDINGS
            .iter()
            .any(|ending| name.ends_with(ending))
}

/// Refuses an export that says that it lacks something, unless the operator has accepted that.
pub fn ensure_whole(export: &Export, may_be_partial: bool, replaces: bool) -> Result<()> {
    ensure!(
        !(replaces && export.begins_with_increment),
        "the first export's manifest says that it was made with _since, so --fhir-replace would \
         remove the values from before that time; name the full export first"
    );
    let gaps = String::from_iter(export.gaps.iter().map(|gap| format!("\n  {gap}")));
    if gaps.is_empty() {
        return Ok(());
    }
    ensure!(
        may_be_partial,
        "the export is partial, so its stays may lack results:{gaps}\nDownload or export it again. \
         If the labels are right and nothing of their stays is missing, pass --fhir-partial"
    );
    ensure!(
        !(replaces && export.may_lack_results),
        "the export is partial, so --fhir-replace could remove good values:{gaps}"
    );
    eprintln!("Loading a PARTIAL export:{gaps}");
    Ok(())
}

/// Tells somebody who names a FHIR export among tables what it needs.
pub fn refuse_unlabelled(paths: &[PathBuf]) -> Result<()> {
    if let Some(file) = paths.iter().find_map(|path| first_resources(path)) {
        bail!(
            "nothing was loaded: {} looks like a part of a FHIR export, which needs --fhir-labels \
             FILE, a table of patient_id,encounter_id,sepsis_onset",
            file.display()
        );
    }
    Ok(())
}

/// A folder that cannot be read is left for the reader of tables to report.
fn first_resources(path: &Path) -> Option<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        return (has_resources(path) && path.exists()).then(|| path.into());
    };
    let paths = entries.flatten().map(|entry| entry.path());
    paths
        .filter(|path| !is_hidden(path))
        .find_map(|path| first_resources(&path))
}
