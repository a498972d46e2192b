//! A holding as the hubs keep it.

use std::array::from_fn;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Checksum, Holding, LOSSES_MAX, Stamp};

const CHECKSUM_BYTES: usize = 28;

/// A [`Holding`] that only its own site can read. Its size shows whether records are missing or
/// were written off, and nothing else.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// A keyed hash of the holding, so that no two are hidden by the same bytes.
    nonce: [u8; 8],
    version: [[u8; 4]; 3],
    held: [u8; CHECKSUM_BYTES],
    lost: [Option<[u8; CHECKSUM_BYTES]>; LOSSES_MAX],
}

impl Holding {
    /// Encrypts it, since the counts would tell a hub how long the patient stayed.
    pub fn seal(&self, secret: &[u8; 32]) -> Seal {
        let plain = postcard::to_stdvec(self).expect("a holding is plain data");
        let hash = blake3::Hasher::new_keyed(secret)
            .update(b"seal nonce")
            .update(&plain)
            .finalize();
        let plain = Seal {
            nonce: part(hash.as_bytes(), 0),
            version: self.stamp.to_bytes(),
            held: encode(self.held),
            lost: self.lost.map(|lost| lost.is_in_use().then(|| encode(lost))),
        };
        plain.masked(secret)
    }
}

impl Seal {
    /// The inverse of [`Holding::seal`], but for the ancestors, which a seal has no room for.
    pub fn open(&self, secret: &[u8; 32]) -> Holding {
        let Self {
            version,
            held,
            lost,
            ..
        } = self.masked(secret);
        Holding {
            stamp: Stamp::from_bytes(version),
            held: decode(held),
            lost: lost.map(|lost| lost.map(decode).unwrap_or_default()).into(),
            ..Holding::default()
        }
    }

    /// Whether it was made with this secret.
    pub fn is_by(&self, secret: &[u8; 32]) -> bool {
        self.open(secret).seal(secret) == *self
    }

    /// Adds the key stream, or takes it away again.
    fn masked(mut self, secret: &[u8; 32]) -> Self {
        let mut stream = blake3::Hasher::new_keyed(secret)
            .update(b"seal mask")
            .update(&self.nonce)
            .finalize_xof();
        let mut mask = [0; size_of::<Self>()];
        stream.fill(&mut mask);
        let lost = self.lost.iter_mut().flatten().flatten();
        let bytes = self
            .version
            .iter_mut()
            .flatten()
            .chain(&mut self.held)
            .chain(lost);
        bytes.zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        self
    }
}

impl fmt::Debug for Seal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Seal").finish_non_exhaustive()
    }
}

fn encode(Checksum { sum, edges, rows }: Checksum) -> [u8; CHECKSUM_BYTES] {
    part(
        &[
            &sum.to_le_bytes()[..],
            &edges.to_le_bytes(),
            &rows.to_le_bytes(),
        ]
        .concat(),
        0,
    )
}

fn decode(bytes: [u8; CHECKSUM_BYTES]) -> Checksum {
    Checksum {
        sum: u128::from_le_bytes(part(&bytes, 0)),
        edges: u64::from_le_bytes(part(&bytes, 16)),
        rows: u32::from_le_bytes(part(&bytes, 24)),
    }
}

fn part<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
    from_fn(|index| bytes[start + index])
}
