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

/// The start of a cover's [digest](ShelvedCover::digest), by which a site finds it. Only
/// [one digest over all](crate::VersionUpdate::listed) shows that the site has found the right ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverTag([u8; 8]);

impl From<Digest> for CoverTag {
    fn from(Digest(digest): Digest) -> Self {
        Self(std::array::from_fn(|index| digest[index]))
    }
}

/// Which of a hospital's covers a site asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WantedCover {
    /// The one with this tag.
    Listed(CoverTag),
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

    /// Stands for all of it.
    pub fn digest(&self) -> Digest {
        Digest::of("tamsin shelved cover 1", &[&encode(self)])
    }

    /// Stands for the covers with these digests, in this order, unless there are none.
    pub fn digest_of_all(digests: &[Digest]) -> Option<Digest> {
        let bytes = Vec::from_iter(digests.iter().flat_map(|digest| digest.0));
        (!digests.is_empty()).then(|| Digest::of("tamsin listed covers 1", &[&bytes]))
    }

    /// What the version would have enclosed.
    pub fn to_change(&self) -> CoverChange {
        CoverChange::clone(&self.0)
    }
}
