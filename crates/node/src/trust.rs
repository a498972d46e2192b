//! `trust.json`: the public keys from which everything else about a federation can be checked.

use std::path::Path;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::{Error, files};

/// The founding keys of a federation. A site admitted later is vouched for by an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Stored", into = "Stored")]
pub struct Trust {
    /// Names the federation and its log, in everything that is signed.
    pub origin: String,
    /// The keys of `hub-1` onwards.
    pub hubs: Vec<VerifyingKey>,
    /// The keys of `site-1` onwards.
    pub sites: Vec<VerifyingKey>,
}

impl Trust {
    /// Reads a `trust.json`.
    pub fn read(path: &Path) -> Result<Self, Error> {
        files::read_json(path)
    }

    /// The text of its `trust.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("strings always serialize") + "\n"
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    format: u32,
    origin: String,
    hubs: Vec<String>,
    sites: Vec<String>,
}

impl From<Trust> for Stored {
    fn from(Trust { origin, hubs, sites }: Trust) -> Self {
        let encode = |keys: Vec<VerifyingKey>| keys.iter().map(hex::encode).collect();
        Self { format: files::FORMAT, origin, hubs: encode(hubs), sites: encode(sites) }
    }
}

impl TryFrom<Stored> for Trust {
    type Error = String;

    fn try_from(Stored { origin, hubs, sites, .. }: Stored) -> Result<Self, String> {
        if hubs.is_empty() || sites.is_empty() {
            return Err("a federation has at least one hub and one site".into());
        }
        let key = |text: &String| {
            let key =
                hex::FromHex::from_hex(text).ok().and_then(|bytes| VerifyingKey::from_bytes(&bytes).ok());
            key.filter(|key| !key.is_weak()).ok_or_else(|| format!("{text:?} is not an Ed25519 public key"))
        };
        let decode = |texts: Vec<String>| texts.iter().map(key).collect::<Result<_, _>>();
        Ok(Self { origin, hubs: decode(hubs)?, sites: decode(sites)? })
    }
}
