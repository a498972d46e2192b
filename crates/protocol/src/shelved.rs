//! Covers that sites collect from the hubs' shelves, so that a storm's bases cross several lines.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::{encode, encoded_bytes};
use crate::sealing::{Cover, CoverChange};
use crate::{Digest, LogIndex, SiteId};

/// A longer cover is mostly a list of members, of which a version changes few.
const BYTES_MAX: usize = 8 << 10;
/// No cover with more parts than this is so short.
const PARTS_MAX: usize = BYTES_MAX / 100;

/// A whole cover, which needs no earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShelvedCover(Arc<CoverChange>);

/// Which of a hospital's covers a site asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WantedCover {
    /// The one with this [digest](ShelvedCover::digest).
    Listed(Digest),
    /// The one that its maker has marked for this [round](crate::ToSite::Round), or for a later one.
    OfRound(LogIndex),
}

/// What a site asks of a hub's shelf.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantedCovers {
    /// By maker.
    pub covers: BTreeMap<SiteId, WantedCover>,
    /// The hub looks for no more of them once its answer has so many bytes.
    pub enough_bytes: usize,
}

impl ShelvedCover {
    /// About the length of a cover that has only a base.
    pub const USUAL_BYTES: usize = 1 << 10;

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
