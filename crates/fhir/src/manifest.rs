//! A server's manifest, which lists the files of its answer to one request.

use std::path::Path;

use serde::Deserialize;

use crate::bulk::{ExportError, bad_line};
use crate::inventory::{DELETIONS, Listed, Listing, OUTCOMES};
use crate::request::Request;
use crate::text::open_text;

/// One manifest. A long answer has several.
pub(crate) struct Page {
    pub request: Request,
    pub files: Listing,
    pub is_first: bool,
    pub is_last: bool,
    /// Manifests of Bulk Data's first version have no place for deletions.
    pub can_list_deletions: bool,
}

/// Some servers leave out an empty list.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Manifest {
    transaction_time: Option<String>,
    request: Option<String>,
    output: Option<Vec<File>>,
    deleted: Option<Vec<File>>,
    error: Option<Vec<File>>,
    /// The later name of `error`.
    outcome: Option<Vec<File>>,
    link: Option<Vec<Link>>,
}

#[derive(Deserialize)]
struct File {
    url: String,
    #[serde(flatten)]
    listed: Listed,
}

#[derive(Deserialize)]
struct Link {
    relation: String,
}

/// Whether a file is named as an export's manifest is.
pub fn is_manifest(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let name = name.to_lowercase();
    name.contains("manifest") && name.ends_with(".json")
}

impl Page {
    pub fn read(path: &Path) -> Result<Self, ExportError> {
        let text = open_text(path).map_err(|error| ExportError::Read(path.into(), error))?;
        let refusal = |line: usize, fault: &str| {
            let reason = format!("not the manifest of a bulk export ({fault}); download it again");
            bad_line(path, line.max(1), reason)
        };
        let manifest: Manifest = serde_json::from_reader(text)
            .map_err(|error| refusal(error.line(), &error.to_string()))?;
        if manifest.output.is_none() && manifest.transaction_time.is_none() {
            return Err(refusal(1, "it has no `output` and no `transactionTime`"));
        }
        let can_list_deletions = manifest.deleted.is_some();
        let mut files = Listing::new();
        for (list, kind) in [
            (manifest.output, None),
            (manifest.deleted, Some(DELETIONS)),
            (manifest.error, Some(OUTCOMES)),
            (manifest.outcome, Some(OUTCOMES)),
        ] {
            for File { url, mut listed } in list.into_iter().flatten() {
                listed.kind = kind.map(Into::into).or(listed.kind);
                files.insert(url, listed);
            }
        }
        let links = |relation| {
            manifest
                .link
                .iter()
                .flatten()
                .any(|it| it.relation == relation)
        };
        Ok(Self {
            request: Request::new(path, manifest.request, manifest.transaction_time),
            files,
            is_first: !links("previous") && !links("prev"),
            is_last: !links("next"),
            can_list_deletions,
        })
    }
}
