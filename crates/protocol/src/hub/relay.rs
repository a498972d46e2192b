//! What a hub keeps of contributions: sealed bytes, which it lines up and passes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::model::version_name;
use crate::sealing::{KeyringTree, SealedContribution};
use crate::{Budget, Digest, LogIndex, Part, Presence, SiteId, Slot, Version};

/// Keyrings, by the site that made each.
pub(super) type Keyrings = BTreeMap<SiteId, Arc<KeyringTree>>;

/// A contribution that owes nothing to its site's pending erasures up to `applied`.
pub(super) struct Offer {
    pub(super) applied: LogIndex,
    pub(super) name: Digest,
    pub(super) contribution: Arc<SealedContribution>,
    pub(super) keyring: Arc<KeyringTree>,
    cover: Part,
}

impl Offer {
    /// Nothing if no honest site could have sent it.
    pub(super) fn new(
        site: SiteId,
        applied: LogIndex,
        contribution: Arc<SealedContribution>,
        keyring: Arc<KeyringTree>,
    ) -> Option<Self> {
        (contribution.manifest.is_possible() && contribution.keyring == keyring.root).then(|| {
            Self {
                applied,
                name: contribution.manifest.name(site),
                cover: contribution.cover(site),
                contribution,
                keyring,
            }
        })
    }

    /// How many of its bytes the sites lack, if they have the site's offer `before`.
    pub(super) fn bytes_since(&self, before: Option<&Self>) -> u64 {
        let known: BTreeSet<Digest> = (before.iter())
            .flat_map(|before| &before.contribution.members)
            .map(Part::digest)
            .collect();
        let parts = self.contribution.members.iter().chain([&self.cover]);
        let new = parts.filter(|part| !known.contains(&part.digest()));
        new.map(|part| part.bytes().len() as u64).sum()
    }

    /// What a hub can see of its members' cost. The room for a base is not charged.
    pub(super) fn cost(&self) -> Budget {
        let bytes = self.contribution.relayed_bytes();
        Budget::relaying(bytes.saturating_sub(Budget::BASE_BYTES))
    }
}

/// A hospital's place in a version.
pub(super) struct Place<'a> {
    pub(super) site: SiteId,
    pub(super) slot: Slot,
    pub(super) offer: Option<&'a Offer>,
    /// If not, the model lacks nothing without it.
    pub(super) has_patients: bool,
}

/// A version, with all that sites need to open it.
pub(super) struct Relay {
    pub(super) version: Version,
    pub(super) keyrings: Keyrings,
    covers: BTreeMap<SiteId, Digest>,
}

impl Relay {
    /// The version of these slots, one for each hospital that belongs, in order.
    pub(super) fn new(spec: Digest, slots: &[Place]) -> Self {
        let offers = || (slots.iter()).filter_map(|place| Some((place.site, place.offer?)));
        let parts = offers().flat_map(|(_, offer)| {
            [&offer.cover]
                .into_iter()
                .chain(&offer.contribution.members)
        });
        let presence = |place: &Place| {
            let coverage = place.slot.coverage;
            Presence {
                site: place.site,
                shards_serving: coverage.whole_shards + coverage.partial_shards,
                shards_total: place.slot.shards,
                share_serving: place.has_patients.then(|| coverage.share()),
            }
        };
        let version = Version {
            log_index: 0,
            name: version_name(spec, offers().map(|(_, offer)| offer.name)),
            spec,
            presence: slots.iter().map(presence).collect(),
            parts: parts.cloned().collect(),
        };
        Self {
            version,
            keyrings: (offers().map(|(site, offer)| (site, Arc::clone(&offer.keyring)))).collect(),
            covers: (offers().map(|(site, offer)| (site, offer.cover.digest()))).collect(),
        }
    }

    /// Whether it has just this of `site`. A contribution keeps its name under a new key, but not
    /// its cover.
    pub(super) fn has(&self, site: SiteId, offer: Option<&Offer>) -> bool {
        self.covers.get(&site).copied() == offer.map(|offer| offer.cover.digest())
    }

    /// The keyrings that those who were sent `before` have nothing of.
    pub(super) fn keyrings_since(&self, before: Option<&Self>) -> Keyrings {
        let known = |site| Some(before?.keyrings.get(site)?.root);
        (self.keyrings.iter())
            .filter(|(site, keyring)| known(site) != Some(keyring.root))
            .map(|(&site, keyring)| (site, Arc::clone(keyring)))
            .collect()
    }
}
