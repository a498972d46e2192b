//! Which of two versions of a resource counts.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;

/// Where one version of a resource was read, and what is known of its age.
#[derive(Clone)]
pub(crate) struct Version {
    pub path: Arc<Path>,
    pub line: usize,
    /// Its export's place among those that were named.
    pub export: usize,
    /// When the server last changed it, if it says.
    pub updated: Option<Timestamp>,
    /// It was deleted, cancelled or entered in error.
    pub is_withdrawn: bool,
    /// A hash of its line.
    pub text: u64,
}

impl Version {
    pub fn new(path: &Arc<Path>, line: usize, export: usize, text: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        text.trim().hash(&mut hasher);
        Self {
            path: Arc::clone(path),
            line,
            export,
            updated: None,
            is_withdrawn: false,
            text: hasher.finish(),
        }
    }

    /// Whether this takes the place of a version that was read before it. The server's times decide
    /// if both have one, and otherwise the order of the exports.
    pub fn supersedes(&self, earlier: &Self) -> Result<bool, String> {
        match self.updated.zip(earlier.updated) {
            Some((this, that)) if this != that => Ok(this > that),
            _ if self.export != earlier.export => Ok(true),
            _ if self.is_withdrawn || earlier.is_withdrawn => Ok(self.is_withdrawn),
            _ if self.text == earlier.text => Ok(false),
            _ => Err(format!(
                "{}, line {} has another version of this resource, and meta.lastUpdated does not \
                 say which is newer; name each export by itself, oldest first",
                earlier.path.display(),
                earlier.line
            )),
        }
    }
}

/// The fields that an export's bookkeeping reads of any resource but an Observation.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Envelope {
    pub resource_type: String,
    meta: Option<Meta>,
    status: Option<serde_json::Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Meta {
    last_updated: Option<String>,
}

impl Envelope {
    pub fn updated(&self) -> Option<Timestamp> {
        self.meta.as_ref()?.last_updated.as_ref()?.parse().ok()
    }

    pub fn is_withdrawn(&self) -> bool {
        let status = self.status.as_ref().and_then(|status| status.as_str());
        matches!(status, Some("entered-in-error" | "cancelled"))
    }
}

/// A Bundle in one of an export's `deleted` files.
#[derive(Deserialize)]
pub(crate) struct Deletions {
    #[serde(default)]
    entry: Vec<Deletion>,
}

#[derive(Deserialize)]
struct Deletion {
    request: Request,
}

#[derive(Deserialize)]
struct Request {
    method: String,
    url: String,
}

impl Deletions {
    /// The type and id of each deleted resource; `None` if the Bundle has anything else.
    pub fn read(text: &str) -> Option<Vec<(String, String)>> {
        let deleted = |Deletion { request }| {
            let url = request.url.split("/_history").next()?;
            let mut segments = url.rsplit('/');
            let (id, kind) = (segments.next()?, segments.next()?);
            let is_plain = request.method == "DELETE" && !url.contains('?') && !id.is_empty();
            is_plain.then(|| (kind.into(), id.into()))
        };
        let bundle: Self = serde_json::from_str(text).ok()?;
        bundle.entry.into_iter().map(deleted).collect()
    }
}
