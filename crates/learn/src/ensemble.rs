//! What all ensembles share: each shard is one member, each member is one part, and a merge lists
//! them all.

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_protocol::{Contribution, Part};

use crate::{Error, Merger, Seed, Tally};

/// The risk that an ensemble without members gives, and that members start from: about one ICU hour
/// in fifty.
pub const BASE_RATE: f64 = 0.02;

/// No shard is this large, and the weights of any number of members add up safely below it.
const ROWS_MAX: u64 = 1 << 40;

/// Makes a member's part, or `None` for a shard without rows, which has nothing to say.
pub fn member(rows: u64, model: &[u8]) -> Option<Part> {
    (rows > 0).then(|| Part::new([&rows.to_le_bytes(), model].concat()))
}

/// The rows and the model that were given to [`member`].
pub fn read_member(part: &Part) -> Result<(u64, &[u8]), Error> {
    (part.bytes().split_first_chunk())
        .map(|(rows, model)| (u64::from_le_bytes(*rows), model))
        .filter(|(rows, _)| (1..ROWS_MAX).contains(rows))
        .ok_or_else(|| Error::Malformed("ensemble member: impossible number of rows".into()))
}

/// Refuses a contribution that has more members than shards, or more weight than records.
pub fn check_weights(contribution: &Contribution) -> Result<(), Error> {
    let Contribution { manifest, parts } = contribution;
    let rows: u64 = parts
        .iter()
        .map(|part| Ok(read_member(part)?.0))
        .sum::<Result<_, Error>>()?;
    if parts.len() > manifest.shards.len() || rows > manifest.rows_serving {
        return Err(Error::Malformed(
            "contribution: its members outweigh its manifest".into(),
        ));
    }
    Ok(())
}

/// The mean of members' probabilities, weighted by their rows. Members must come in the model's
/// order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vote {
    sum: f64,
    rows: f64,
}

impl Vote {
    /// Counts one member.
    pub fn add(&mut self, rows: u64, probability: f64) {
        self.sum += rows as f64 * probability;
        self.rows += rows as f64;
    }

    /// The ensemble's risk.
    pub fn risk(self) -> f64 {
        if self.rows > 0.0 {
            self.sum / self.rows
        } else {
            BASE_RATE
        }
    }
}

/// A tally whose parts are the members that `export` makes of checkpoints, in order of shard.
pub fn tally(
    export: impl Fn(&[u8]) -> Result<Option<Part>, Error> + Send + 'static,
) -> Box<dyn Tally> {
    Box::new(Members {
        export,
        by_shard: BTreeMap::new(),
    })
}

struct Members<F> {
    export: F,
    by_shard: BTreeMap<u32, Part>,
}

impl<F: Fn(&[u8]) -> Result<Option<Part>, Error> + Send> Tally for Members<F> {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.by_shard
            .extend((self.export)(checkpoint)?.map(|part| (shard, part)));
        Ok(())
    }

    fn remove(&mut self, shard: u32, _checkpoint: &[u8]) -> Result<(), Error> {
        self.by_shard.remove(&shard);
        Ok(())
    }

    fn parts(&self, _noise: Seed) -> Vec<Part> {
        self.by_shard.values().cloned().collect()
    }
}

/// Merges by listing every site's members.
pub struct Concatenation;

impl Merger for Concatenation {
    fn merge(&mut self, contributions: &[Arc<Contribution>]) -> Result<Vec<Part>, Error> {
        Ok(contributions
            .iter()
            .flat_map(|contribution| contribution.parts.iter().cloned())
            .collect())
    }
}
