//! Finds the files of each FHIR export, and passes over none in silence.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tamsin_fhir::{
    Export, begins_with_unused_type, dates_export, describes_export, ensure_one_export,
    exports_among, is_log, is_manifest,
};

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

/// The exports among `paths`, in the paths' order.
///
/// An export is one folder with its manifest or log, and a parent of such folders is a series. A file or
/// folder that lies within an export is read with that export's manifest. Anything else has no time.
pub fn list_exports(paths: &[PathBuf], labels: &Path) -> Result<Vec<Vec<PathBuf>>> {
    let labels = fs::canonicalize(labels).unwrap_or_default();
    // Each export, with the folder of which it is only the named part.
    let mut exports = Vec::<(Option<PathBuf>, Vec<PathBuf>)>::new();
    let mut searched = HashMap::new();
    for path in paths {
        let mut files = Vec::new();
        if path.is_dir() {
            walk(path, &labels, &mut files)?;
            ensure!(
                !files.is_empty(),
                "found no .ndjson file in {}",
                path.display()
            );
            files.sort();
            if files.iter().any(|file| describes_export(file)) {
                exports.extend(exports_among(files)?.into_iter().map(|files| (None, files)));
                continue;
            }
        } else {
            files.push(path.clone());
        }
        let home = home_of(path, &mut searched)?;
        if is_log(path) && home.as_deref().is_some_and(is_parent_of_exports) {
            continue;
        }
        match exports
            .iter_mut()
            .find(|(other, _)| home.is_some() && *other == home)
        {
            Some((_, named)) => named.extend(files),
            None => exports.push((home, files)),
        }
    }
    let whole = |(home, files): (Option<PathBuf>, _)| match home {
        Some(home) => with_description(&home, files),
        None => Ok(files),
    };
    exports.into_iter().map(whole).collect()
}

/// The nearest folder above `path` that has a manifest or a log. `searched` remembers which folders do.
///
/// A symbolic link and its target may each lie in such a folder.
fn home_of(path: &Path, searched: &mut HashMap<PathBuf, bool>) -> Result<Option<PathBuf>> {
    let unreadable = || format!("cannot read {}", path.display());
    let target = fs::canonicalize(path).with_context(unreadable)?;
    let as_named = std::path::absolute(path).with_context(unreadable)?;
    // What is written before a `..` does not lead to the path.
    let steps = as_named.ancestors();
    let around_name = steps.take_while(|step| !step.ends_with(".."));
    let folders = around_name.filter_map(Path::parent);
    for folder in folders.chain(target.ancestors().skip(1)) {
        let folder = fs::canonicalize(folder).with_context(unreadable)?;
        // Further up, a file may be called a manifest for another reason.
        let is_beside = !target.is_dir() && target.parent() == Some(&folder);
        let is_description = if is_beside {
            describes_export
        } else {
            dates_export
        };
        let has_one = || descriptions_in(&folder).any(|file| is_description(&file));
        if *searched.entry(folder.clone()).or_insert_with(has_one) {
            return Ok(Some(folder));
        }
    }
    Ok(None)
}

/// Whether `folder` has exports in its folders, and no resources or manifest of its own.
fn is_parent_of_exports(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    descriptions_in(folder).all(|file| is_log(&file))
        && entries.any(|entry| descriptions_in(&entry.path()).any(|file| describes_export(&file)))
}

/// The files of `folder` itself that are named as a manifest or a log may be.
fn descriptions_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.map(|entry| entry.path());
    files.filter(|file| !is_hidden(file) && (has_resources(file) || is_manifest(file)))
}

/// Adds the manifests and logs of the export in `home` to those of its files that were `named`.
///
/// Nothing says which files a manifest is about, so all of them must be named.
fn with_description(home: &Path, mut named: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    let known = BTreeSet::from_iter(named.iter().flat_map(fs::canonicalize));
    let is_unnamed = |file: &PathBuf| !fs::canonicalize(file).is_ok_and(|it| known.contains(&it));
    let mut folders = vec![home.to_owned()];
    while let Some(folder) = folders.pop() {
        let (descriptions, resources): (Vec<_>, Vec<_>) =
            descriptions_in(&folder).partition(|file| describes_export(file));
        if folder != home && !descriptions.is_empty() {
            continue;
        }
        let mut needed = resources.iter().filter(|it| !begins_with_unused_type(it));
        if let Some(file) = needed.find(|file| is_unnamed(file)) {
            bail!(
                "the manifest or log in {} may be about {} too, which is not named. Name that \
                 folder, or give each export a folder of its own with its manifest",
                home.display(),
                file.display()
            );
        }
        named.extend(descriptions.into_iter().filter(is_unnamed));
        let entries = fs::read_dir(&folder);
        let entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
        let paths = entries.flatten().map(|entry| entry.path());
        folders.extend(paths.filter(|path| path.is_dir() && !is_hidden(path)));
    }
    ensure_one_export(&named)?;
    Ok(named)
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
