//! A checkpoint of a learner that runs in workers: its own state, and the model that it exported.

use tamsin_learn::{Error, Trace};

use crate::process::Origin;

const FORMAT: &[u8; 4] = b"wrk2";

/// Until a shard has rows, its `state` is its seed and it has no model, so that empty shards need
/// no worker.
pub struct Checkpoint<'a> {
    pub rows: u64,
    pub has_seen_sepsis: bool,
    pub state: &'a [u8],
    /// See [`Export`](crate::export::Export).
    pub export: &'a [u8],
}

impl<'a> Checkpoint<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let state_bytes = (self.state.len() as u64).to_le_bytes();
        [
            FORMAT.as_slice(),
            &self.rows.to_le_bytes(),
            &[u8::from(self.has_seen_sepsis)],
            &state_bytes,
            self.state,
            self.export,
        ]
        .concat()
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Error> {
        let decode = || {
            let (rows, rest) = Trace::skip(bytes)
                .strip_prefix(FORMAT)?
                .split_first_chunk()?;
            let (has_seen_sepsis, rest) = rest.split_first()?;
            let (state_bytes, rest) = rest.split_first_chunk()?;
            let (state, export) =
                rest.split_at_checked(u64::from_le_bytes(*state_bytes) as usize)?;
            Some(Self {
                rows: u64::from_le_bytes(*rows),
                has_seen_sepsis: *has_seen_sepsis != 0,
                state,
                export,
            })
        };
        decode().ok_or_else(|| Error::Malformed("checkpoint: not format wrk2".into()))
    }

    pub fn origin(&self) -> Origin<'a> {
        match self.state.try_into() {
            Ok(seed) if self.rows == 0 => Origin::Seed(seed),
            _ => Origin::State(self.state),
        }
    }
}
