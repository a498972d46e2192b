//! `trust.json`: the public keys and terms from which everything else about a federation can be
//! checked.
//!
//! A federation's name is a hash of the rest of this file. The name is in the ledger's first entry
//! and under every signature, so nodes that differ in any of it can neither accept each other's
//! word nor give their own.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};
use tamsin_protocol::governance::Governance;
use tamsin_protocol::{Digest, HospitalName, SiteId, TrainingPlan};

use crate::{Error, files};

/// The founding keys of a federation. A site admitted later has the approval of earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Stored", into = "Stored")]
pub struct Trust {
    /// Names the federation and its log, in everything that is signed.
    pub origin: String,
    /// The keys of `hub-1` onwards.
    pub hubs: Vec<VerifyingKey>,
    /// The keys of `site-1` onwards.
    pub sites: Vec<VerifyingKey>,
    /// What people call those sites that have a name.
    pub names: BTreeMap<SiteId, HospitalName>,
    /// What else its nodes must agree on.
    pub terms: Terms,
}

/// What a federation was founded with: a digest for each file that could come to differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The check value of the key that pseudonyms are made with.
    pub pseudonym_key: Digest,
    /// Whom a bare patient id names.
    pub ids: IdScope,
    /// The further columns that its records have, in the order in which sites store them.
    pub columns: Vec<String>,
    /// How long leases last.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// How many hospitals must agree to a change; null for a majority of the members at the time.
    pub approvals: Option<NonZeroU16>,
    /// Of the first training plan: the `[founding]` table of `hub.toml`, and the two files below.
    pub founding: Digest,
    /// Of `features.toml`.
    pub features: Digest,
    /// Of `learner.toml`.
    pub learner_settings: Digest,
    /// Only in a twin, whose founders may be newcomers in its original: for the `site-N` of each
    /// of those, the name of its system there. Pseudonyms hash that name, so they are the same.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub twin_systems: BTreeMap<String, String>,
}

/// Where a patient id that names no system is the same person.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IdScope {
    /// At every hospital.
    #[default]
    Shared,
    /// Only at the hospital that it is given to.
    Local,
}

impl Terms {
    /// The terms of a federation that starts with this training plan.
    pub fn new(
        pseudonym_key: Digest,
        ids: IdScope,
        columns: Vec<String>,
        lease: Duration,
        approvals: Option<NonZeroU16>,
        plan: &TrainingPlan,
    ) -> Self {
        Self {
            pseudonym_key,
            ids,
            columns,
            lease,
            approvals,
            founding: plan.name(),
            features: digest(&plan.spec.features),
            learner_settings: digest(&plan.spec.settings),
            twin_systems: BTreeMap::new(),
        }
    }
}

impl Trust {
    /// Names the federation that has these keys, names and terms.
    pub fn new(
        hubs: Vec<VerifyingKey>,
        sites: Vec<VerifyingKey>,
        names: BTreeMap<SiteId, HospitalName>,
        terms: Terms,
    ) -> Self {
        let origin = format!(
            "tamsin/{}",
            hex::encode(&digest(&(&hubs, &sites, &names, &terms)).0[..16])
        );
        Self {
            origin,
            hubs,
            sites,
            names,
            terms,
        }
    }

    /// Reads a `trust.json`.
    pub fn read(path: &Path) -> Result<Self, Error> {
        files::read_json(path)
    }

    /// The text of its `trust.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("strings always serialize") + "\n"
    }

    /// The federation before anything was decided.
    pub fn governance(&self) -> Governance {
        let (origin, terms) = (&self.origin, &self.terms);
        Governance::new(origin, &self.sites, terms.approvals, terms.founding)
    }

    /// Whether this is the check value of the key that pseudonyms are made with.
    pub fn has_pseudonym_key(&self, check_value: Digest) -> bool {
        self.terms.pseudonym_key == check_value
    }
}

fn digest(value: &impl Serialize) -> Digest {
    let bytes = postcard::to_stdvec(value).expect("no sequence here has an unknown length");
    Digest::of("tamsin founding terms 1", &[&bytes])
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    format: u32,
    origin: String,
    hubs: Vec<String>,
    sites: Vec<String>,
    names: BTreeMap<SiteId, HospitalName>,
    terms: Terms,
}

impl From<Trust> for Stored {
    fn from(
        Trust {
            origin,
            hubs,
            sites,
            names,
            terms,
        }: Trust,
    ) -> Self {
        let encode = |keys: Vec<VerifyingKey>| keys.iter().map(hex::encode).collect();
        Self {
            format: files::FORMAT,
            origin,
            hubs: encode(hubs),
            sites: encode(sites),
            names,
            terms,
        }
    }
}

impl TryFrom<Stored> for Trust {
    type Error = String;

    fn try_from(
        Stored {
            origin,
            hubs,
            sites,
            names,
            terms,
            ..
        }: Stored,
    ) -> Result<Self, String> {
        if hubs.is_empty() || sites.is_empty() {
            return Err("a federation has at least one hub and one site".into());
        }
        let key = |text: &String| {
            let key = hex::FromHex::from_hex(text)
                .ok()
                .and_then(|bytes| VerifyingKey::from_bytes(&bytes).ok());
            key.filter(|key| !key.is_weak())
                .ok_or_else(|| format!("{text:?} is not an Ed25519 public key"))
        };
        let decode = |texts: Vec<String>| texts.iter().map(key).collect::<Result<_, _>>();
        let trust = Self::new(decode(hubs)?, decode(sites)?, names, terms);
        if trust.origin != origin {
            return Err("its keys and terms are not those of the federation that it names".into());
        }
        Ok(Self { origin, ..trust })
    }
}
