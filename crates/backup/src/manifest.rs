//! What a backup says of itself.
//!
//! A newer backup need not have all that an older one has: the node may have lost its disk in between.
//! So each backup is compared with the one before it when it is made, and lists those that it is
//! proved to contain. A restore passes over only those, and only those are ever deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tamsin_office::backup::Extent as TrailExtent;

use crate::error::{At, Error, Result, refuse};
use crate::{files, layout};

/// The first entry of each backup.
pub(crate) const FILE: &str = "backup.json";
const FORMAT: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    format: u32,
    pub owner: Owner,
    pub extent: Extent,
    /// The times of the earlier backups of this kind that have nothing which this one lacks. Of a
    /// site's records, it lacks those that were erased or replaced since.
    pub contains: BTreeSet<String>,
    /// Whether the site was not shown to have all the records that it had confirmed.
    #[serde(default)]
    pub may_lack_records: bool,
    /// With a site's records, the epoch and the size of the ledger that it had last seen.
    #[serde(default)]
    pub head: Option<(u32, u64)>,
}

/// Whose a backup is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// As in `site-1`.
    pub node: String,
    pub federation: String,
    /// The node's public key, in hexadecimal.
    pub identity: String,
}

impl Manifest {
    /// For the files in `staged`. It follows the backup of that time and manifest, if there is one.
    pub fn new(
        owner: &Owner,
        staged: &Path,
        extent: Extent,
        previous: Option<(&str, Self)>,
    ) -> Result<Self> {
        let mut contains = BTreeSet::new();
        if let Some((time, previous)) = previous
            && previous.owner == *owner
            && previous.extent.is_within(staged)?
        {
            contains = previous.contains;
            contains.insert(time.into());
        }
        Ok(Self {
            format: FORMAT,
            owner: owner.clone(),
            extent,
            contains,
            may_lack_records: false,
            head: None,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("a manifest has only strings as keys")
    }

    pub fn decode(backup: &Path, json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let unsound = |error| Error::unsound(backup, format!("its {FILE} is not valid ({error})"));
        let Versioned { format } = serde_json::from_slice(json).map_err(unsound)?;
        if format != FORMAT {
            refuse!(
                "{} has format {format}, and this release reads format {FORMAT}; restore it with \
                 the release that made it",
                backup.display()
            );
        }
        serde_json::from_slice(json).map_err(unsound)
    }
}

/// How far each part of a backup goes that only ever grows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The length and the hash of each such file.
    files: BTreeMap<String, (u64, String)>,
    trail: Option<TrailExtent>,
    #[serde(default)]
    newest: Newest,
}

/// What a site's recovery logs have last heard of the ledger. They write that over what they heard before.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Newest {
    /// The epoch and the size of the latest head.
    head: Option<(u32, u64)>,
    /// The hash of each configuration.
    configurations: BTreeSet<String>,
}

impl Newest {
    fn in_office(office: &Path) -> Result<Self> {
        let mut newest = Self::default();
        for name in files::files_under(office)? {
            let file = office.join(name);
            if file.ends_with("heads") {
                let head = tamsin_site::backup::head_in(files::parent_of(&file)).at(&file)?;
                newest.head = newest.head.max(head);
            } else if file.ends_with("configuration") {
                let hash = files::hash_of_start(&file, files::length_of(&file)?)?;
                newest.configurations.extend(hash);
            }
        }
        Ok(newest)
    }

    fn is_within(&self, office: &Path) -> Result<bool> {
        let other = Self::in_office(office)?;
        Ok(self.head < other.head
            || (self.head == other.head && self.configurations.is_subset(&other.configurations)))
    }
}

impl Extent {
    /// That of the files in `staged`, whose trail goes that far.
    pub fn of(staged: &Path, trail: Option<TrailExtent>) -> Result<Self> {
        let mut files = BTreeMap::new();
        for name in files::files_under(staged)? {
            // A trail that is damaged has no extent, and then counts byte for byte.
            let is_covered = trail.is_some() && layout::is_trail_database(&name);
            if !is_covered && !layout::is_rewritten(&name) {
                let length = files::length_of(&staged.join(&name))?;
                let hash = files::hash_of_start(&staged.join(&name), length)?;
                files.extend(hash.map(|hash| (name, (length, hash))));
            }
        }
        let newest = Newest::in_office(&staged.join(layout::OFFICE))?;
        Ok(Self {
            files,
            trail,
            newest,
        })
    }

    /// Whether the files in `folder` have all of this, and perhaps more.
    pub fn is_within(&self, folder: &Path) -> Result<bool> {
        for (name, (length, hash)) in &self.files {
            if files::hash_of_start(&folder.join(name), *length)?.as_ref() != Some(hash) {
                return Ok(false);
            }
        }
        let office = folder.join(layout::OFFICE);
        Ok(self.newest.is_within(&office)?
            && (self.trail.as_ref()).is_none_or(|trail| trail.is_within(&office)))
    }
}
