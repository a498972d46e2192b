//! The asking end: which parcels are missing, and which to ask for next.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use super::window::Window;
use super::{FETCH_PARCELS_MAX, Fetch, Parcel, Parcels, Piece};
use crate::Millis;

/// A fetch names this many more parcels than it has room for, since the peer may lack some.
const SPARE_PARCELS: usize = 4;
/// The pause after an empty answer doubles up to this.
const RETRY_MAX_MS: Millis = 256;

/// The peer sent what was not asked for, or bytes that are not the ones named.
#[derive(Debug, PartialEq, Eq)]
pub struct WrongPiece;

/// Asks a peer for parcels, a few pieces at a time, and puts them together.
#[derive(Default)]
pub struct Fetcher {
    /// Each with the bytes that have arrived.
    missing: BTreeMap<Parcel, Vec<u8>>,
    /// The next fetch begins after this one, so a parcel that the peer lacks holds up no other.
    passed: Option<Parcel>,
    under_way: Option<(Fetch, Millis)>,
    window: Window,
    next_at: Millis,
    retry_ms: Millis,
}

impl Fetcher {
    /// Replaces what is wanted. What has arrived of any other parcel is dropped.
    pub fn want(&mut self, parcels: impl Iterator<Item = Parcel>) {
        let mut before = std::mem::take(&mut self.missing);
        let with_start = |parcel| (parcel, before.remove(&parcel).unwrap_or_default());
        self.missing = parcels.map(with_start).collect();
    }

    /// A fetch on an earlier link will never be answered.
    pub fn begin_session(&mut self) {
        self.under_way = None;
    }

    /// The fetch to send now, if any.
    pub fn next(&mut self, now: Millis) -> Option<Fetch> {
        if self.missing.is_empty() || self.under_way.is_some() || now < self.next_at {
            return None;
        }
        let start = self.passed.map_or(Bound::Unbounded, Bound::Excluded);
        let ahead = self.missing.range((start, Bound::Unbounded));
        let count = self.missing.len().min(FETCH_PARCELS_MAX);
        let (bytes, mut wanted) = (self.window.bytes(now), Vec::new());
        let (mut named_bytes, mut spares) = (0, 0);
        for (&parcel, arrived) in ahead.chain(&self.missing).take(count) {
            spares += usize::from(named_bytes >= bytes);
            if spares > SPARE_PARCELS {
                break;
            }
            named_bytes += parcel.bytes as usize - arrived.len();
            wanted.push((parcel, arrived.len()));
        }
        let fetch = Fetch { wanted, bytes };
        self.under_way = Some((fetch.clone(), now));
        Some(fetch)
    }

    /// Takes the answer to the last fetch, and returns the parcels that it has completed.
    pub fn receive(&mut self, now: Millis, pieces: &[Piece]) -> Result<Parcels, WrongPiece> {
        let (fetch, asked_at) = self.under_way.take().ok_or(WrongPiece)?;
        let bytes = pieces.iter().map(|piece| piece.bytes.len()).sum();
        let took_ms = now.saturating_sub(asked_at);
        self.retry_ms = match bytes == 0 && fetch.bytes > 0 {
            true => (2 * self.retry_ms).clamp(1, RETRY_MAX_MS),
            false => 0,
        };
        self.next_at = now + self.retry_ms + self.window.observe(now, bytes, took_ms);

        let mut complete = Parcels::new();
        for piece in pieces {
            let &(parcel, start) = fetch.wanted.get(piece.place).ok_or(WrongPiece)?;
            // It may have been given up since the fetch, and even be wanted anew.
            let arrived = self.missing.get_mut(&parcel);
            let Some(arrived) = arrived.filter(|arrived| arrived.len() == start) else {
                continue;
            };
            arrived.extend_from_slice(&piece.bytes);
            if arrived.len() >= parcel.bytes as usize {
                let sealed = Bytes::from(std::mem::take(arrived).into_boxed_slice());
                if Parcel::of(parcel.site, &sealed) != parcel {
                    return Err(WrongPiece);
                }
                self.missing.remove(&parcel);
                complete.insert(parcel, sealed);
            }
        }
        let passed = pieces.last().map_or(fetch.wanted.len(), |last| last.place);
        if let Some(&(parcel, _)) = fetch.wanted[..passed].last() {
            self.passed = Some(parcel);
        }
        Ok(complete)
    }
}
