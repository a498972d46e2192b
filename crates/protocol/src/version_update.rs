//! A version on its way from the leader to a site.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Head, verify_inclusion};

#[cfg(doc)]
use crate::Version;
use crate::sealing::CoverChange;
use crate::{CoverTag, Digest, Fact, LogIndex, Presence, Provenance, SiteId};

/// A version as it travels: how it differs from the last one that the site was sent in its session.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VersionUpdate {
    /// See [`Version::log_index`].
    pub log_index: LogIndex,
    /// See [`Version::name`].
    pub name: Digest,
    /// See [`Version::spec`].
    pub spec: Digest,
    /// If it was sent before the site had answered a version that lists covers, the log index of that one.
    /// It then encloses all its covers, and is void if the site gives that one up.
    pub behind: Option<LogIndex>,
    /// [Stands for](crate::ShelvedCover::digest_of_all) the covers that it only lists.
    pub listed: Option<Digest>,
    /// The slots that have changed. The first update of a session has them all.
    pub slots: Arc<[SlotUpdate]>,
}

/// What has become of one hospital's slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SlotUpdate {
    /// The hospital no longer belongs.
    Gone(SiteId),
    /// The version goes without the hospital.
    Empty(Presence),
    /// The site has the contribution's cover already.
    Kept(Presence),
    /// The contribution has this cover.
    Changed(Presence, CoverChange),
    /// The contribution has the [shelved cover](crate::ShelvedCover) with this tag.
    Listed(Presence, CoverTag),
}

/// Half the fingerprint of a cover or of a keyring that a site [has](crate::ToHub::Holds). Every site names
/// two for each hospital to a new leader. A false match could only make the site refuse a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Held([u8; 16]);

impl From<Digest> for Held {
    fn from(Digest(fingerprint): Digest) -> Self {
        Self(std::array::from_fn(|index| fingerprint[index]))
    }
}

impl Provenance {
    /// Whether the ledger with this head has `version`, at its log index.
    pub fn shows(&self, version: &VersionUpdate, head: Head) -> bool {
        let Self { header, .. } = self;
        let fact = Fact::Version { name: version.name };
        header.log_index == version.log_index
            && self.fact.root(fact.leaf()) == header.facts
            && header.log_index.checked_sub(1).is_some_and(|leaf| {
                verify_inclusion(header.leaf(), leaf, head.size, head.root, &self.inclusion)
            })
    }
}
