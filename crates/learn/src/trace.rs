//! What makes a checkpoint differ after an erasure, even if its member does not.
//!
//! A patient who is [held out](crate::worth::is_held_out) teaches the member nothing. Without a trace, the
//! checkpoint that their erasure has retired would come again, and nobody outside could tell it from a
//! stale one. See journal/bugs/a-retired-checkpoint-came-again.md.

use tamsin_records::Row;

use crate::hashing::{key_of, mix};

/// Begins a checkpoint that has a trace before its learner's own bytes.
const FORMAT: &[u8; 4] = b"trc1";

/// A sum of hashes of stays. It goes into checkpoints, and never into a member.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trace(pub(crate) u64);

impl Trace {
    /// The order in which stays are added changes nothing.
    pub fn add(&mut self, stay: &[Row]) {
        let measured = stay.iter().filter(|row| row.is_measured()).count();
        self.0 = self.0.wrapping_add(mix(key_of(stay), measured as u64));
    }

    /// The checkpoint with this trace before it. A trace of no stays leaves it as it is.
    pub fn put_before(self, checkpoint: Vec<u8>) -> Vec<u8> {
        match self.0 {
            0 => checkpoint,
            sum => [&FORMAT[..], &sum.to_le_bytes(), &checkpoint].concat(),
        }
    }

    /// The checkpoint without the trace that [`Self::put_before`] may have given it.
    pub fn skip(checkpoint: &[u8]) -> &[u8] {
        let own = (checkpoint.strip_prefix(FORMAT)).and_then(|rest| rest.get(size_of::<u64>()..));
        own.unwrap_or(checkpoint)
    }
}
