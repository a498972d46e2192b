//! Spares a keeper's link the pseudonyms that it has been sent already.
//!
//! Each step of an erasure makes a new copy, and nearly all of a copy's bytes are its
//! [sealed id](crate::copy_batch). So a keeper remembers the sealed ids of the latest erasures, by their *places*
//! in the order of acceptance, and the leader omits those. The keeper fills them in before it saves a batch, and
//! checks the result against a digest. What lies on its disk therefore stands alone, whatever else is lost.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::copy_batch::SealedId;
use crate::encoding::encode;
use crate::packing::{pack, unpack};
use crate::{KeyPrefix, Page, Pseudonym, ReceiptKey, SealedCopies, Subject};

/// A keeper remembers this many sealed ids, which take 8 MB.
const KNOWN_MAX: u32 = 1 << 19;
/// A page that omits more than this is a lying hub's.
const OMITTED_MAX: usize = 1 << 18;
/// The place of a sealed id that is always sent, and never remembered.
const NOWHERE: u32 = u32::MAX;

/// The places whose sealed ids a keeper remembers. It and the leader change this alike with each batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownPlaces {
    start: u32,
    end: u32,
}

impl KnownPlaces {
    fn contains(self, place: u32) -> bool {
        (self.start..self.end).contains(&place)
    }

    /// Returns whether `place` has become the last. Those before a gap are forgotten.
    fn extend(&mut self, place: u32) -> bool {
        let is_later = self.end <= place && place != NOWHERE;
        if is_later {
            let start = if place == self.end { self.start } else { place };
            self.end = place + 1;
            self.start = start.max(self.end.saturating_sub(KNOWN_MAX));
        }
        is_later
    }

    /// The batch as it is sent to the keeper that knows these places, and what that needs to fill it in.
    pub fn abridge(&mut self, batch: &PlacedCopies) -> (SealedCopies, Omission) {
        let PlacedCopies { sealed, places, .. } = batch;
        let (body, ids) = sealed.parts().expect("this release has sealed it");
        let placed = ids.iter().zip(places);
        let unknown = placed.filter_map(|(&id, &place)| (!self.contains(place)).then_some(id));
        let sent = SealedCopies::joined(sealed.turn, sealed.name, body, &Vec::from_iter(unknown));
        places.iter().for_each(|&place| _ = self.extend(place));
        (sent, batch.omission.clone())
    }
}

/// What a keeper needs to make an abridged batch whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omission {
    /// The place of each sealed id, as its distance from the one before. They are compressed.
    places: Box<[u8]>,
    /// A hash of all the batch's sealed ids.
    digest: [u8; 16],
}

/// A batch, and the place of each erasure in it.
pub struct PlacedCopies {
    /// The whole batch.
    pub sealed: SealedCopies,
    places: Vec<u32>,
    omission: Omission,
}

impl ReceiptKey {
    /// Like [`Self::seal`], for batches that can be abridged. An erasure whose place is not given is never omitted.
    pub fn seal_placed(
        &self,
        subjects: impl IntoIterator<Item = (Subject, Option<KeyPrefix>)>,
        place_of: impl Fn(Pseudonym) -> Option<u32>,
    ) -> Vec<PlacedCopies> {
        let place = |(sealed, pseudonyms): (SealedCopies, Vec<Pseudonym>)| {
            let places = pseudonyms.into_iter();
            let places = Vec::from_iter(places.map(|id| place_of(id).unwrap_or(NOWHERE)));
            let before = std::iter::once(&0).chain(&places);
            let distances = (places.iter().zip(before)).map(|(a, &b)| a.wrapping_sub(b) as i32);
            let omission = Omission {
                places: pack(&encode(&Vec::from_iter(distances))).into(),
                digest: digest_of(sealed.parts().expect("it was just sealed").1),
            };
            PlacedCopies {
                sealed,
                places,
                omission,
            }
        };
        self.seal_listing(subjects).into_iter().map(place).collect()
    }
}

fn digest_of(ids: &[SealedId]) -> [u8; 16] {
    let hash = blake3::hash(ids.as_flattened());
    *(hash.as_bytes().first_chunk()).expect("a hash is longer than a digest")
}

/// The sealed ids that a keeper remembers.
#[derive(Clone, Default)]
pub struct KnownIds {
    places: KnownPlaces,
    ids: VecDeque<SealedId>,
}

impl KnownIds {
    /// Which those are.
    pub fn places(&self) -> KnownPlaces {
        self.places
    }

    /// Makes each batch of `page` whole. If that fails, the page must not be saved, and all is forgotten.
    /// So it is when a history begins, since the places may be those of another.
    #[must_use]
    pub fn fill_in(&mut self, page: &mut Page, omissions: &[Omission]) -> bool {
        if page.after.is_none() {
            *self = Self::default();
        }
        let mut room = OMITTED_MAX;
        let is_matched = omissions.len() == page.copies.len();
        let mut batches = page.copies.iter_mut().zip(omissions);
        let is_whole = is_matched
            && batches.all(|(batch, omission)| self.fill(batch, omission, &mut room).is_some());
        if !is_whole {
            *self = Self::default();
        }
        is_whole
    }

    fn fill(
        &mut self,
        batch: &mut SealedCopies,
        omission: &Omission,
        room: &mut usize,
    ) -> Option<()> {
        /// The most bytes that a distance or a length takes.
        const NUMBER_BYTES: usize = 5;
        let (body, sent) = batch.parts()?;
        let encoded = unpack(&omission.places, NUMBER_BYTES * (sent.len() + *room + 1))?;
        let distances: Vec<i32> = postcard::from_bytes(&encoded).ok()?;
        *room = room.checked_sub(distances.len().checked_sub(sent.len())?)?;
        let places = distances.into_iter().scan(0_u32, |place, distance| {
            *place = place.wrapping_add_signed(distance);
            Some(*place)
        });
        let (places, mut sent) = (Vec::from_iter(places), sent.iter());
        let id_at = |&place: &u32| match self.places.contains(place) {
            true => self.ids.get((place - self.places.start) as usize).copied(),
            false => sent.next().copied(),
        };
        let ids: Vec<SealedId> = places.iter().map(id_at).collect::<Option<_>>()?;
        if digest_of(&ids) != omission.digest {
            return None;
        }
        for (place, &id) in places.into_iter().zip(&ids) {
            if self.places.extend(place) {
                let earlier = (place - self.places.start) as usize;
                self.ids.drain(..self.ids.len() - earlier);
                self.ids.push_back(id);
            }
        }
        *batch = SealedCopies::joined(batch.turn, batch.name, body, &ids);
        Some(())
    }
}
