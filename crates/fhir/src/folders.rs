//! Which files make up one export: those of one folder with its manifest or log.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::path::{Path, PathBuf};

use crate::bulk::{ExportError, bad_line};
use crate::download::Download;
use crate::log::is_log;
use crate::manifest::is_manifest;
use crate::request::{Kind, Request};
use crate::resources::Resource;
use crate::text::open_text;

/// Whether a file is a manifest or a log.
pub fn describes_export(file: &Path) -> bool {
    is_manifest(file) || is_log(file)
}

/// Whether a file is the manifest or the log of some export, and not merely named like one.
pub fn dates_export(file: &Path) -> bool {
    describes_export(file)
        && Download::described_in(&[file.into()]).is_ok_and(|it| it.as_of().is_some())
}

/// Whether a file begins with a type of resource that no stay is made of.
pub fn begins_with_unused_type(file: &Path) -> bool {
    let first = open_text(file).map(|text| text.lines().next());
    let Ok(Some(Ok(line))) = first else {
        return false;
    };
    matches!(serde_json::from_str(&line), Ok(Resource::Other))
}

/// The files of one folder that has a manifest or a log, with those below it that have none nearer.
struct Part {
    folder: PathBuf,
    files: Vec<PathBuf>,
    requests: Vec<Request>,
    has_resources: bool,
    has_manifest: bool,
}

impl Part {
    /// Whether it has only a manifest or a log, and that is about the files of `other`.
    fn describes(&self, other: &Self) -> bool {
        let mut times = self.requests.iter().filter_map(|it| it.taken).peekable();
        let has_no_time = times.peek().is_none();
        let shares_time = times.any(|time| other.requests.iter().any(|it| it.taken == Some(time)));
        let (is_below, is_above) = (
            self.folder.starts_with(&other.folder),
            other.folder.starts_with(&self.folder),
        );
        !self.has_resources
            && match self.has_manifest {
                true => shares_time && !other.has_manifest && (is_above || is_below),
                false => (shares_time && other.has_manifest) || (has_no_time && is_below),
            }
    }

    /// Whether both are pages of the same answer.
    fn shares_a_request(&self, other: &Self) -> bool {
        self.requests.iter().any(|own| {
            // A page need not quote the request, and only a log has the parameters of a POST.
            let is_same = |its: &Request| {
                let is_alike = match (self.has_manifest, other.has_manifest) {
                    (true, false) => its.is_quoted_by(own),
                    (false, true) => own.is_quoted_by(its),
                    _ => own.url == its.url || own.url.is_none() || its.url.is_none(),
                };
                is_alike && own.taken == its.taken
            };
            own.taken.is_some() && other.requests.iter().any(is_same)
        })
    }
}

/// Refuses the manifests of a series in one folder, since nothing says which file is whose.
pub fn ensure_one_export(files: &[PathBuf]) -> Result<(), ExportError> {
    let mut asked = BTreeMap::new();
    let requests = Download::described_in(files)?.requests();
    for request in requests.iter().filter(|it| it.asks_for(Kind::Observation)) {
        let other: &Request = asked
            .entry(request.selection(Kind::Observation))
            .or_insert(request);
        if other.taken != request.taken && !(other.is_bare() && request.is_bare()) {
            let reason = format!(
                "this export asks for the same results as that of {}, at another time, and \
                     nothing says which of the files are whose; give each export a folder of its own",
                other.file.display()
            );
            return Err(bad_line(&request.file, 1, reason));
        }
    }
    Ok(())
}

/// The exports among all the `files` below a folder. Each folder that has a manifest or a log is one. If none
/// has, they are all one export, which has no time.
pub fn exports_among(files: Vec<PathBuf>) -> Result<Vec<Vec<PathBuf>>, ExportError> {
    let (descriptions, resources): (Vec<_>, Vec<_>) =
        files.iter().partition(|file| describes_export(file));
    let folders = BTreeSet::from_iter(descriptions.iter().filter_map(|file| file.parent()));
    let home = |file: &Path| folders.iter().rfind(|it| file.starts_with(it)).copied();
    let mut homes = BTreeMap::<_, Vec<PathBuf>>::new();
    for file in &files {
        homes.entry(home(file)).or_default().push(file.clone());
    }
    let mut homeless = homes.remove(&None).unwrap_or_default();
    let occupied = BTreeSet::from_iter(resources.iter().filter_map(|file| home(file)));
    let mut parts = Vec::new();
    for (folder, mut files) in homes {
        let folder = folder.expect("the files without a folder were taken out");
        let mut has_resources = occupied.contains(folder);
        // Some programs keep the manifest or the log in a folder of its own, beside the resources.
        if let Some(parent) = folder.parent().filter(|_| !has_resources) {
            let alone = folders.iter().filter(|it| it.starts_with(parent));
            if alone.copied().all(|other| !occupied.contains(other)) {
                let beside = homeless.extract_if(.., |file| file.starts_with(parent));
                let before = files.len();
                files.extend(beside);
                has_resources = files.len() > before;
            }
        }
        parts.push(Part {
            requests: Download::described_in(&files)?.requests(),
            has_manifest: files.iter().any(|file| is_manifest(file)),
            folder: folder.into(),
            has_resources,
            files,
        });
    }
    if let Some(file) = homeless.first().filter(|_| !parts.is_empty()) {
        let reason = "no manifest or log says which export this file is of, although the folder has \
                      exports with one; name each export by itself, oldest first";
        return Err(bad_line(file, 1, reason));
    } else if parts.is_empty() {
        return Ok(vec![homeless]);
    }

    // The log of a whole series ends with its last export, and so says nothing that the folders do not.
    let is_parent = |part: &Part| {
        let mut below = folders.iter().filter(|it| it.starts_with(&part.folder));
        below.any(|folder| *folder != part.folder && occupied.contains(folder))
    };
    parts.retain(|part| part.has_resources || part.has_manifest || !is_parent(part));
    parts.sort_by_key(|part| (!part.has_resources, !part.has_manifest));
    let mut exports = Vec::<Part>::new();
    for part in parts {
        ensure_one_export(&part.files)?;
        let is_same = |other: &&mut Part| part.describes(other) || part.shares_a_request(other);
        match exports.iter_mut().find(is_same) {
            Some(export) => export.files.extend(part.files),
            None => exports.push(part),
        }
    }
    let undated = |part: &&Part| part.requests.iter().all(|it| it.taken.is_none());
    if let Some(part) = exports.iter().find(undated).filter(|_| exports.len() > 1) {
        let reason = match Download::described_in(&part.files)?.faults().first() {
            Some(fault) => format!(
                "the series is partial, since {fault}; download that export again, or move it away \
                 if a later one has its changes"
            ),
            None => {
                "the manifest or log of this export states no transactionTime with its zone, so \
                     its place among the folder's other exports is unknown; name each export by \
                     itself, oldest first"
                    .into()
            }
        };
        return Err(bad_line(&part.files[0], 1, reason));
    }
    Ok(exports.into_iter().map(|export| export.files).collect())
}
