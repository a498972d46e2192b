//! One patient's records as they lie in a segment file.
//!
//! ```text
//! magic 4 | body length 4 | token 16 | sequence 8 | revision 4 | rows 4 | beginnings 4
//!   | fingerprint 16 | check 16 | body
//! ```
//!
//! The check covers the header and the fingerprint covers the body. Both are keyed, so a client cannot
//! send measurements that a scan would take for a frame.

use std::sync::Arc;

use tamsin_protocol::{Holding, Token};

use super::chart::{Chart, take};
use crate::keys::Secret;

/// Frames start at multiples of this, which is how a scan finds the next one after damage.
pub(super) const ALIGNMENT_BYTES: usize = 16;
const MAGIC: [u8; 4] = *b"TRF1";
const CHECKED_BYTES: usize = 60;

/// What the index keeps of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    /// A keyed hash of the token and all the records.
    pub fingerprint: u128,
    pub rows: u32,
    pub beginnings: u32,
    pub revision: u32,
}

impl Summary {
    pub fn holding(&self) -> Holding {
        let Self { fingerprint, rows, beginnings, revision } = *self;
        Holding { revision, rows, beginnings, digest: fingerprint as u64 }
    }
}

/// A patient's encoded records, known to be intact.
#[derive(Clone)]
pub(crate) struct Frame {
    pub token: Token,
    /// Of two frames of one patient, the later has the greater sequence number.
    pub sequence: u64,
    pub summary: Summary,
    body: Arc<[u8]>,
}

impl Frame {
    /// A frame whose revision is yet to be decided.
    pub fn new(secret: &Secret, token: Token, sequence: u64, chart: &Chart) -> Self {
        let body = chart.encode();
        let summary = Summary {
            fingerprint: fingerprint(secret, token, &body),
            rows: chart.rows() as u32,
            beginnings: chart
                .stays
                .iter()
                .fold(0, |bits, (&encounter, rows)| bits | secret.beginning(encounter, rows)),
            revision: 0,
        };
        Self { token, sequence, summary, body: body.into() }
    }

    pub fn chart(&self) -> Chart {
        Chart::decode(&self.body).expect("the fingerprint shows that `Chart::encode` wrote this")
    }

    /// How much of a segment the frame takes.
    pub fn length_bytes(&self) -> usize {
        (CHECKED_BYTES + size_of::<u128>() + self.body.len()).next_multiple_of(ALIGNMENT_BYTES)
    }

    pub(super) fn write(&self, secret: &Secret, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(MAGIC);
        out.extend((self.body.len() as u32).to_le_bytes());
        out.extend(self.token.0);
        out.extend(self.sequence.to_le_bytes());
        out.extend(self.summary.revision.to_le_bytes());
        out.extend(self.summary.rows.to_le_bytes());
        out.extend(self.summary.beginnings.to_le_bytes());
        out.extend(self.summary.fingerprint.to_le_bytes());
        out.extend(secret.short_hash("frame", &[&out[start..]]).to_le_bytes());
        out.extend_from_slice(&self.body);
        out.resize(start + self.length_bytes(), 0);
    }

    /// The frame at the start of `bytes`, if an intact one is there.
    pub(super) fn parse(secret: &Secret, bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes.strip_prefix(&MAGIC)?;
        let length = u32::from_le_bytes(take(&mut rest)?) as usize;
        let token = Token(take(&mut rest)?);
        let sequence = u64::from_le_bytes(take(&mut rest)?);
        let revision = u32::from_le_bytes(take(&mut rest)?);
        let rows = u32::from_le_bytes(take(&mut rest)?);
        let beginnings = u32::from_le_bytes(take(&mut rest)?);
        let summary =
            Summary { fingerprint: u128::from_le_bytes(take(&mut rest)?), rows, beginnings, revision };
        let check = u128::from_le_bytes(take(&mut rest)?);
        let body = rest.get(..length)?;
        let intact = check == secret.short_hash("frame", &[&bytes[..CHECKED_BYTES]])
            && summary.fingerprint == fingerprint(secret, token, body);
        let frame = intact.then(|| Self { token, sequence, summary, body: body.into() })?;
        (frame.length_bytes() <= bytes.len()).then_some(frame)
    }
}

fn fingerprint(secret: &Secret, token: Token, body: &[u8]) -> u128 {
    secret.short_hash("records", &[&token.0, body])
}
