//! Batches of an audit trail's events, as pieces that only their own site can read.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Key, decrypt, encrypt};
use crate::Digest;
use crate::encoding::encode;
use crate::trail::Deposit;

/// A piece is padded to a multiple of this, so that its size does not give away a name's length.
const PADDING_BYTES: usize = 1_024;
/// Pieces of each size are numbered apart. A batch that is cut twice must not have its pieces mixed.
const FIRST_LARGE_NUMBER: u32 = 1 << 31;

/// How to cut a batch. A piece must cross the link within one request, and each takes a ledger write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PieceSize {
    /// For a link that may be narrow.
    Small,
    /// The most that a hub takes.
    Large,
}

/// What the hubs are told of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BatchKind {
    /// It has no request to erase.
    Routine,
    /// It may have some.
    WithRequests,
    /// It has only requests and decisions, and goes ahead of events for which the trail's quota is used up.
    Ahead,
}

impl Deposit {
    /// Begins each piece of a batch that [goes ahead](BatchKind::Ahead).
    const AHEAD: [u8; 8] = *b"ahead\0\0\0";

    /// Whether the quota for requests pays for it.
    pub fn goes_ahead(&self) -> bool {
        self.piece.starts_with(&Self::AHEAD)
    }

    /// Whether it is a long piece that adds no event by itself. No client's answer may rest on the reply to
    /// it, so that reply waits for no keeper. The one to the batch's last piece covers it.
    pub fn is_mere_part(&self) -> bool {
        self.prefix == self.after.prefix && self.piece.len() >= PieceSize::Small.content_bytes()
    }
}

impl PieceSize {
    /// How much of a batch one piece has at most.
    pub const fn content_bytes(self) -> usize {
        match self {
            Self::Small => Deposit::BYTES_MAX / 8,
            Self::Large => Deposit::BYTES_MAX - 2 * PADDING_BYTES,
        }
    }
}

/// The batch's name, the piece's number in it, and its content.
type Piece = (Digest, u32, Vec<u8>);

/// Cuts a batch into pieces that each fit a [`Deposit`], and encrypts them with the site's secret.
pub fn seal_batch(secret: &Key, batch: &[u8], kind: BatchKind, size: PieceSize) -> Vec<Bytes> {
    let name = name_of(batch);
    let seal = |(content, number): (&[u8], u32)| {
        let mut plain = encode(&(name, number, content));
        plain.resize(plain.len().next_multiple_of(PADDING_BYTES), 0);
        let mut salt = Digest::of("tamsin deposit salt 1", &[secret, &plain]).0;
        let mark = match kind {
            BatchKind::Routine => &Deposit::WITHOUT_REQUESTS[..],
            BatchKind::WithRequests => &[],
            BatchKind::Ahead => &Deposit::AHEAD,
        };
        // The 24 bytes that remain still give each piece a key of its own.
        salt[..mark.len()].copy_from_slice(mark);
        Bytes::from([&salt[..], &encrypt(&key(secret, &salt), &plain)].concat())
    };
    let first_number = match size {
        PieceSize::Small => 0,
        PieceSize::Large => FIRST_LARGE_NUMBER,
    };
    let contents = batch.chunks(size.content_bytes());
    contents.zip(first_number..).map(seal).collect()
}

/// Puts batches together from their pieces, which may come in any order and however often.
#[derive(Default)]
pub struct BatchOpener {
    /// The contents of the batches that still lack a piece, by name and size of piece.
    unfinished: BTreeMap<(Digest, bool), BTreeMap<u32, Vec<u8>>>,
}

impl BatchOpener {
    /// The batches that `pieces` make whole.
    pub fn open(&mut self, secret: &Key, pieces: impl IntoIterator<Item = Bytes>) -> Vec<Vec<u8>> {
        let open = |piece: Bytes| {
            let (salt, sealed) = piece.split_first_chunk()?;
            postcard::from_bytes::<Piece>(&decrypt(&key(secret, salt), sealed)?).ok()
        };
        for (name, number, content) in pieces.into_iter().filter_map(open) {
            let cut = (name, number >= FIRST_LARGE_NUMBER);
            self.unfinished
                .entry(cut)
                .or_default()
                .insert(number, content);
        }
        let mut batches = Vec::new();
        self.unfinished.retain(|&(name, _), contents| {
            let batch = Vec::from_iter(contents.values().map(Vec::as_slice)).concat();
            let is_whole = name_of(&batch) == name;
            batches.extend(is_whole.then_some(batch));
            !is_whole
        });
        batches
    }
}

fn name_of(batch: &[u8]) -> Digest {
    Digest::of("tamsin deposit batch 1", &[batch])
}

fn key(secret: &Key, salt: &Key) -> Key {
    Digest::of("tamsin deposit key 1", &[secret, salt]).0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_batches(secret: &Key, pieces: impl IntoIterator<Item = Bytes>) -> Vec<Vec<u8>> {
        BatchOpener::default().open(secret, pieces)
    }

    #[test]
    fn a_batch_opens_once_its_last_piece_comes() {
        let (batch, mut opener) = (vec![7; 2 * Deposit::BYTES_MAX], BatchOpener::default());
        let mut pieces = seal_batch(&[1; 32], &batch, BatchKind::WithRequests, PieceSize::Large);
        let last = pieces.pop();
        assert!(opener.open(&[1; 32], pieces).is_empty());
        assert!(opener.open(&[1; 32], last) == [batch] && opener.unfinished.is_empty());
    }

    #[test]
    fn a_batch_opens_only_whole_and_only_at_its_own_site() {
        let batch = b"DSR-42".repeat(Deposit::BYTES_MAX / 2);
        let mut pieces = seal_batch(&[1; 32], &batch, BatchKind::Routine, PieceSize::Large);
        for piece in &pieces {
            assert!(piece.len() <= Deposit::BYTES_MAX);
            assert!(!piece.windows(6).any(|bytes| bytes == b"DSR-42"));
        }
        pieces.reverse();
        assert!(open_batches(&[2; 32], pieces.clone()).is_empty());
        assert!(open_batches(&[1; 32], pieces[1..].to_vec()).is_empty());
        pieces.push(pieces[0].clone());
        assert!(open_batches(&[1; 32], pieces) == [batch]);
    }

    #[test]
    fn a_batch_opens_although_it_was_first_begun_in_pieces_of_the_other_size() {
        let batch = b"DSR-42".repeat(Deposit::BYTES_MAX / 2);
        let sealed = |size| seal_batch(&[1; 32], &batch, BatchKind::WithRequests, size);
        let (small, large) = (sealed(PieceSize::Small), sealed(PieceSize::Large));
        for (whole, begun) in [(&small, &large), (&large, &small)] {
            let pieces = whole.iter().chain(&begun[..1]).cloned();
            assert!(open_batches(&[1; 32], pieces) == [batch.clone()]);
        }
    }

    #[test]
    fn a_piece_hides_how_long_a_name_is() {
        let size = |name: &[u8]| {
            seal_batch(&[1; 32], name, BatchKind::WithRequests, PieceSize::Small)[0].len()
        };
        assert_eq!(size(b"ann"), size(b"bartholomew"));
    }
}
