//! A hospital's part of the candidate, fetched so that another can score the whole of it.
//!
//! Samples are in no version and under no lease. Each says how far its site had come in the ledger,
//! and once the scoring is done, a hub says whether any erasure has overtaken it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use super::{Credentials, Keyring, KeyringTree, Opener, SealedContribution, Sealer};
use crate::model::version_name;
use crate::{Contribution, Digest, LogIndex, Parcel, Part, SiteId, Version, encoded_bytes};

/// What a member or a copy of a key counts for besides its bytes. However short it is, its reader
/// must hash it.
const PART_OVERHEAD_BYTES: usize = 1 << 10;

/// How far a site had come when it began to make a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The name of the candidate's model spec.
    pub candidate: Digest,
    /// The epoch that the site was in.
    pub epoch: u32,
    /// The sample owes nothing to the site's pending erasures up to here.
    pub applied: LogIndex,
}

/// The candidate's contribution, sealed like one that serves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was made.
    pub stamp: Stamp,
    keyring: Arc<Keyring>,
    contribution: SealedContribution,
    members: Vec<Bytes>,
}

impl Sample {
    /// It travels in one message, which leases wait behind.
    pub const BYTES_MAX: usize = 8 << 20;

    /// Whether it is small enough to be sent, and to be opened between two requests for a lease.
    pub fn fits(&self) -> bool {
        let parts = self.members.len().max(self.contribution.parts.len()) + self.keyring.0.len();
        // A member that is listed many times is sent once, but decrypted each time.
        let bytes = encoded_bytes(self).max(self.contribution.relayed_bytes() as usize);
        bytes + parts * PART_OVERHEAD_BYTES <= Self::BYTES_MAX
    }

    /// Seals `contribution` so that only `readers` can open it.
    pub fn seal(
        own: Credentials,
        readers: BTreeMap<SiteId, VerifyingKey>,
        stamp: Stamp,
        contribution: &Contribution,
    ) -> Self {
        let mut sealer = Sealer::new(own, readers);
        let (contribution, parcels) = sealer.seal(own, contribution);
        Self {
            stamp,
            keyring: sealer.keyring(),
            members: parcels.into_values().collect(),
            contribution,
        }
    }

    /// The contribution's name and its shared members, if `site` signed it and it opens.
    pub fn open(
        self,
        own: Credentials,
        site: SiteId,
        others: &BTreeMap<SiteId, VerifyingKey>,
    ) -> Option<(Digest, Arc<[Part]>)> {
        if !self.fits() {
            return None;
        }
        let (spec, name) = (self.stamp.candidate, self.contribution.manifest.name(site));
        let covers = [(site, Arc::new(self.contribution.cover()))].into();
        let alone = Version {
            name: version_name(spec, [name].into_iter()),
            spec,
            ..Version::default()
        };
        let mut opener = Opener::default();
        let copy = KeyringTree::new(self.keyring).copy_for(own.site);
        opener.learn(own, vec![(site, copy)]);
        opener.open(own, &alone, &covers, others, |_| None).ok()?;
        let named = |sealed| (Parcel::of(site, &sealed), sealed);
        opener.take_in(&self.members.into_iter().map(named).collect());
        let mut members = opener.members();
        let (_, parts) = members.others.pop()?;
        members.missing.is_empty().then_some((name, parts))
    }
}

/// What sites ask of a hub about samples.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sampling {
    /// This site's sample, if the hub has a clean one. If not, that site is asked for one.
    Fetch(SiteId),
    /// Whether another site waits for the asker's sample.
    IsWanted,
    /// The asker's sample.
    Give(Box<Sample>),
    /// Whether all of these are still clean.
    AreClean(Vec<(SiteId, Stamp)>),
}
