//! Covers that sites collect from the hubs that do not lead, so that a storm's bases cross several lines.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::{encode, encoded_bytes};
use crate::sealing::{Cover, CoverChange};
use crate::{Digest, SiteId};

/// A longer cover is mostly a list of members, of which a version changes few.
const BYTES_MAX: usize = 8 << 10;
/// No cover with more parts than this is so short.
const PARTS_MAX: usize = BYTES_MAX / 100;

/// A whole cover, which needs no earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShelvedCover(Arc<CoverChange>);

/// For each of some hospitals, the [digest](ShelvedCover::digest) of one of its covers.
pub type WantedCovers = BTreeMap<SiteId, Digest>;

impl ShelvedCover {
    /// Nothing if the cover is too long for a shelf.
    pub fn of(cover: &Cover) -> Option<Self> {
        let whole = (cover.part_count() <= PARTS_MAX).then(|| cover.whole())?;
        Some(Self(Arc::new(whole))).filter(Self::fits)
    }

    /// Whether a hub has room for it.
    pub fn fits(&self) -> bool {
        self.bytes() <= BYTES_MAX
    }

    /// Its length on a link.
    pub fn bytes(&self) -> usize {
        encoded_bytes(self)
    }

    /// What a version [lists](crate::SlotUpdate::Listed) in its place.
    pub fn digest(&self) -> Digest {
        Digest::of("tamsin shelved cover 1", &[&encode(self)])
    }

    /// What the version would have enclosed.
    pub fn to_change(&self) -> CoverChange {
        CoverChange::clone(&self.0)
    }
}
