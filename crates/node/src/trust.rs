//! `trust.json`: the public keys from which everything else about a federation can be checked.

use std::path::Path;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::files::{self, Versioned};

/// The founding keys of a federation. Sites admitted later are vouched for in the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trust {
    /// Names the federation and its log, in everything that is signed.
    pub origin: String,
    /// The keys of `hub-1` onwards.
    pub hubs: Vec<VerifyingKey>,
    /// The keys of `site-1` onwards.
    pub sites: Vec<VerifyingKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    format: u32,
    origin: String,
    hubs: Vec<String>,
    sites: Vec<String>,
}

impl Trust {
    /// Reads a `trust.json`.
    pub fn read(path: &Path) -> Result<Self, Error> {
        Self::parse(&files::read(path)?).map_err(|problem| Error::invalid(path, problem))
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        serde_json::from_str::<Versioned>(text).map_err(|problem| problem.to_string())?.check()?;
        let stored: Stored = serde_json::from_str(text).map_err(|problem| problem.to_string())?;
        let key = |text: &String| {
            let key =
                hex::FromHex::from_hex(text).ok().and_then(|bytes| VerifyingKey::from_bytes(&bytes).ok());
            key.filter(|key| !key.is_weak()).ok_or_else(|| format!("{text:?} is not an Ed25519 public key"))
        };
        let keys = |texts: &[String]| texts.iter().map(key).collect::<Result<Vec<_>, _>>();
        if stored.hubs.is_empty() || stored.sites.is_empty() {
            return Err("a federation has at least one hub and one site".into());
        }
        Ok(Self { origin: stored.origin, hubs: keys(&stored.hubs)?, sites: keys(&stored.sites)? })
    }

    /// The text of its `trust.json`.
    pub fn to_json(&self) -> String {
        let keys = |keys: &[VerifyingKey]| keys.iter().map(hex::encode).collect();
        let (hubs, sites) = (keys(&self.hubs), keys(&self.sites));
        let stored = Stored { format: files::FORMAT, origin: self.origin.clone(), hubs, sites };
        serde_json::to_string_pretty(&stored).expect("strings always serialize") + "\n"
    }
}
