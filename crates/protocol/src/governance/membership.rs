//! Who belongs to the federation.

use std::collections::BTreeSet;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::{Digest, SiteId};

/// Every hospital that was ever admitted, and which of them have been removed. Both only grow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub(super) keys: Vec<VerifyingKey>,
    pub(super) removed: BTreeSet<SiteId>,
}

impl Membership {
    /// The identity of a site that was ever admitted.
    pub fn key(&self, site: SiteId) -> Option<&VerifyingKey> {
        self.keys.get(usize::from(site.0).checked_sub(1)?)
    }

    /// Whether the site was admitted, and then removed.
    pub fn is_removed(&self, site: SiteId) -> bool {
        self.removed.contains(&site)
    }

    /// Whether the site was admitted, and has not been removed.
    pub fn is_present(&self, site: SiteId) -> bool {
        self.key(site).is_some() && !self.is_removed(site)
    }

    /// The sites that belong now, in order.
    pub fn present(&self) -> impl Iterator<Item = SiteId> {
        let all = self.all().map(|(site, _)| site);
        all.filter(|&site| !self.is_removed(site))
    }

    /// Every site ever admitted, in order.
    pub fn all(&self) -> impl Iterator<Item = (SiteId, &VerifyingKey)> {
        (1..).map(SiteId).zip(&self.keys)
    }

    /// The site whose identity this is.
    pub fn site_of(&self, key: &[u8; 32]) -> Option<SiteId> {
        let (site, _) = self.all().find(|(_, known)| known.as_bytes() == key)?;
        Some(site)
    }

    /// Whether the sites' numbers have run out.
    pub fn is_full(&self) -> bool {
        self.keys.len() + 1 >= u16::MAX.into()
    }

    pub(super) fn electorate(&self) -> Electorate {
        Electorate {
            sites: self.keys.len() as u16,
            keys: digest(&self.keys),
            removed: self.removed.clone(),
        }
    }

    /// Whether `electorate` gives its numbers to the same hospitals.
    pub(super) fn began_as(&self, electorate: &Electorate) -> bool {
        (self.keys.get(..electorate.sites.into())).map(digest) == Some(electorate.keys)
    }
}

fn digest(keys: &[VerifyingKey]) -> Digest {
    let keys: Vec<&[u8]> = keys.iter().map(|key| &key.as_bytes()[..]).collect();
    Digest::of("tamsin electorate 1", &keys)
}

/// A membership in brief. Approvers sign it, so that a hub cannot show their approvals to somebody
/// from whom it has hidden part of the federation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Electorate {
    pub(super) sites: u16,
    keys: Digest,
    pub(super) removed: BTreeSet<SiteId>,
}

impl Electorate {
    pub(super) fn present(&self) -> impl Iterator<Item = SiteId> {
        let all = (1..=self.sites).map(SiteId);
        all.filter(|site| !self.removed.contains(site))
    }

    /// Whether it knows of every admission and removal that `earlier` does.
    pub(super) fn follows(&self, earlier: &Self) -> bool {
        self.sites >= earlier.sites && self.removed.is_superset(&earlier.removed)
    }
}
