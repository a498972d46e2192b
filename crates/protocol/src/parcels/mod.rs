//! How members travel: apart from offers and versions, and a few pieces at a time.
//!
//! An offer or a version only lists its members. Whoever lacks one asks for it: the leader asks the
//! hospital that made it, and the other hospitals ask the leader. The asker has one [`Fetch`] under
//! way, and keeps it so small that no other message waits long behind the answer.

mod fetcher;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use fetcher::Fetcher;
use serde::{Deserialize, Serialize};

use crate::{Digest, Part, SiteId};

/// The most bytes that one [`Fetch`] is answered with.
const FETCH_BYTES_MAX: usize = 256 << 10;
/// The most parcels that one [`Fetch`] may name.
const FETCH_PARCELS_MAX: usize = 256;

/// Names one sealed member. Its maker and its length are part of the name, so that what one hospital
/// claims can never stand in for another's member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Parcel {
    /// The hash of the ciphertext. It comes first, so that parcels in order mix all hospitals.
    pub digest: Digest,
    /// The length of the ciphertext.
    pub bytes: u32,
    /// The hospital that made it.
    pub site: SiteId,
}

impl Parcel {
    /// The name of this ciphertext of `site`.
    pub fn of(site: SiteId, sealed: &Bytes) -> Self {
        Self {
            digest: Part::new(sealed.clone()).digest(),
            bytes: u32::try_from(sealed.len()).expect("a budget is far below 4 GiB"),
            site,
        }
    }
}

/// Sealed members, by name.
pub type Parcels = BTreeMap<Parcel, Bytes>;

/// Asks for some bytes of sealed members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Each parcel with how many of its bytes the asker has, the most wanted first.
    pub wanted: Vec<(Parcel, usize)>,
    /// How many bytes the answer may have in all.
    pub bytes: usize,
}

/// The next bytes of one parcel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The parcel's place in [`Fetch::wanted`].
    pub place: usize,
    /// The bytes that follow those which the asker had.
    pub bytes: Bytes,
}

impl Fetch {
    /// As much as was asked for of the parcels that `find` has. It may be nothing.
    pub fn answer<'a>(&self, find: impl Fn(&Parcel) -> Option<&'a Bytes>) -> Vec<Piece> {
        let (mut room, mut pieces) = (self.bytes.min(FETCH_BYTES_MAX), Vec::new());
        for (place, (parcel, start)) in self.wanted.iter().enumerate().take(FETCH_PARCELS_MAX) {
            let Some(sealed) = find(parcel) else {
                continue;
            };
            let length = sealed.len().saturating_sub(*start).min(room);
            if length > 0 {
                room -= length;
                let bytes = sealed.slice(*start..start + length);
                pieces.push(Piece { place, bytes });
            }
        }
        pieces
    }
}
