//! The ids of a standby's public records that name no system, encrypted.
//!
//! Where each hospital numbers its own patients, such an id has another pseudonym at each. A hospital that
//! joins later has a numbering that nobody could foresee, so no hash can stand in for the ids.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_node::{IdScope, SiteConfig};
use tamsin_protocol::{Digest, cipher};
use tamsin_records::PatientId;

#[derive(Serialize, Deserialize)]
pub(super) struct BareIds {
    /// A keyed hash of the list, so that each list has a key of its own.
    name: Digest,
    sealed: Vec<u8>,
}

impl BareIds {
    /// Nothing if each of these ids means the same at every hospital.
    pub(super) fn seal(site: &SiteConfig, patients: &[&PatientId]) -> Option<Self> {
        let ids = patients.iter().map(|patient| patient.split());
        let bare = ids.filter_map(|(system, value)| system.is_none().then_some(value));
        let bare = BTreeSet::from_iter(bare);
        if bare.is_empty() || site.trust.terms.ids == IdScope::Shared {
            return None;
        }
        let plain = postcard::to_stdvec(&bare).expect("plain data can be encoded");
        let name = Digest::of("tamsin standby ids 1", &[&site.secret, &plain]);
        let sealed = cipher::encrypt(&key(site, name), &plain);
        Some(Self { name, sealed })
    }

    /// Nothing at another site than the one that sealed them.
    pub(super) fn open(&self, site: &SiteConfig) -> Option<Vec<String>> {
        let plain = cipher::decrypt(&key(site, self.name), &self.sealed)?;
        postcard::from_bytes(&plain).ok()
    }
}

fn key(site: &SiteConfig, name: Digest) -> [u8; 32] {
    Digest::of("tamsin standby ids key 1", &[&site.secret, &name.0]).0
}
