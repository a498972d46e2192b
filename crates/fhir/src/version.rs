//! Which of two versions of a resource counts.

use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::digest_of;

use crate::meta::Meta;
use crate::resources::{is_withdrawn, printable};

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
    /// The server says that it has left fields out.
    pub is_subset: bool,
    /// A hash of its line, or of the id of what it deletes. Sites store what is made of it.
    pub text: u64,
}

impl Version {
    pub fn new(path: &Arc<Path>, line: usize, export: usize, text: &str) -> Self {
        Self {
            path: Arc::clone(path),
            line,
            export,
            updated: None,
            is_withdrawn: false,
            is_subset: false,
            text: digest_of(text.trim().as_bytes()),
        }
    }

    /// Whether an earlier export has this very version.
    pub fn repeats(&self, earlier: &Self) -> bool {
        self.text == earlier.text && self.export > earlier.export
    }

    /// Whether this takes the place of a version that was read before it.
    pub fn supersedes(&self, earlier: &Self) -> Result<bool, String> {
        let age = |version: &Self| Age {
            updated: version.updated,
            export: version.export,
            is_withdrawn: version.is_withdrawn,
        };
        let is_repeat = (self.text == earlier.text).then_some(false);
        age(self).supersedes(age(earlier)).or(is_repeat).ok_or_else(|| {
            format!(
                "{}, line {} has another version of this resource, and meta.lastUpdated does not \
                 say which is newer; give each export a folder of its own",
                earlier.path.display(),
                earlier.line
            )
        })
    }
}

/// What orders the versions of a resource, in exports and in a CDS Hooks call alike.
#[derive(Clone, Copy)]
pub(crate) struct Age {
    pub updated: Option<Timestamp>,
    pub export: usize,
    pub is_withdrawn: bool,
}

impl Age {
    /// Whether this takes the place of a version that was read before it, if that can be told. The
    /// server's times decide if both have one, and otherwise the order of the exports.
    pub fn supersedes(self, earlier: Self) -> Option<bool> {
        match self.updated.zip(earlier.updated) {
            Some((this, that)) if this != that => Some(this > that),
            _ if self.export != earlier.export => Some(true),
            _ if self.is_withdrawn || earlier.is_withdrawn => Some(self.is_withdrawn),
            _ => None,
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

impl Envelope {
    pub fn updated(&self) -> Option<Timestamp> {
        self.meta.as_ref()?.updated()
    }

    pub fn is_subset(&self) -> bool {
        self.meta.as_ref().is_some_and(|meta| meta.is_subset)
    }

    pub fn is_withdrawn(&self) -> bool {
        is_withdrawn(self.status.as_ref().and_then(|status| status.as_str()))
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

/// A resource of which a server exports only that it is deleted, with a mark in its `meta`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct SoftDeletion {
    pub resource_type: String,
    pub id: String,
    meta: Meta,
}

impl SoftDeletion {
    /// Nothing if the line is no such resource. A mark that speaks of deletion in another way is refused.
    pub fn read(text: &str) -> Result<Option<Self>, String> {
        if !text.contains("elet") && !text.contains("ELET") {
            return Ok(None);
        }
        let Ok(resource) = serde_json::from_str::<Self>(text) else {
            return Ok(None);
        };
        if resource.kind().is_none() {
            return Ok(None);
        }
        match &resource.meta.doubtful_mark {
            Some(name) => Err(format!(
                "meta has {}, which may say that this resource is deleted, in a form that is not \
                 read; list each deletion in a Bundle of DELETE requests instead",
                printable(name)
            )),
            None => Ok(resource.meta.is_deleted.then_some(resource)),
        }
    }

    /// The name of its type, if stays are made of that type or depend on it.
    pub fn kind(&self) -> Option<&'static str> {
        let kinds = ["Patient", "Encounter", "Observation", "Location"];
        kinds.into_iter().find(|&kind| kind == self.resource_type)
    }

    /// When it was deleted, if the server says.
    pub fn updated(&self) -> Option<Timestamp> {
        self.meta.updated()
    }
}
