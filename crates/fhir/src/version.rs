//! Which of two versions of a resource counts.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::Row;

use crate::resources::{Meta, is_withdrawn};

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
            is_subset: false,
            text: hasher.finish(),
        }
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
                 say which is newer; name each export by itself, oldest first",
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

/// An Observation or Encounter that some export withdraws.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Retracted {
    /// A hash of its id. Sites store it, so it must be the same in every release.
    number: u32,
    /// Whether an earlier export has it in force, so that the stay's versions show its removal.
    was_in_force: bool,
}

impl Retracted {
    pub fn new(id: &str, was_in_force: bool) -> Self {
        let hash = blake3::hash(id.as_bytes());
        let number = u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        Self {
            number: number | Row::FIRST_RETRACTION,
            was_in_force,
        }
    }

    /// The row by which a stay shows that it knows of this retraction. If the exports lack the value,
    /// the row also has the site take no value from a stay that does not know of it.
    pub fn row(self) -> Row {
        let mut row = Row::empty(self.number);
        if !self.was_in_force {
            row.values[0] = Row::WITHDRAWN;
        }
        row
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
        self.meta.as_ref().is_some_and(Meta::is_subset)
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
