//! `cluster.json`: how clients find a federation's nodes.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Error, files};

/// The contents of `cluster.json`. Paths are relative to its folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// The authority that clients trust.
    pub ca: PathBuf,
    /// The sites in order, then the hubs.
    pub nodes: Vec<Listing>,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Also the name of its folder.
    pub name: String,
    /// What it is.
    pub role: NodeRole,
    /// Where it serves HTTP.
    pub url: String,
    /// A site's admin token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_file: Option<PathBuf>,
}

/// The two kinds of node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// A hospital's.
    Site,
    /// One that the hospitals share.
    Hub,
}

impl Directory {
    /// Reads the `cluster.json` in `dir`.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(files::DIRECTORY);
        if !path.exists() {
            return Err(Error::NoFederation(dir.into()));
        }
        serde_json::from_str(&files::read(&path)?).map_err(|problem| Error::invalid(&path, problem))
    }

    /// The text of its `cluster.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("our own paths are UTF-8") + "\n"
    }
}
