//! What all ensembles share: each shard is one member, each member is one part, and they all
//! vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_protocol::{Part, Parts};

use crate::{Combined, Combiner, Error, Members, Model, Seed, Tally};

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
    Box::new(Exports {
        export,
        by_shard: BTreeMap::new(),
    })
}

struct Exports<F> {
    export: F,
    by_shard: BTreeMap<u32, Part>,
}

impl<F: Fn(&[u8]) -> Result<Option<Part>, Error> + Send> Tally for Exports<F> {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.by_shard
            .extend((self.export)(checkpoint)?.map(|part| (shard, part)));
        Ok(())
    }

    fn remove(&mut self, shard: u32, _checkpoint: &[u8]) -> Result<(), Error> {
        self.by_shard.remove(&shard);
        Ok(())
    }

    fn parts(&self, _noise: Seed) -> Parts {
        Parts {
            shared: self.by_shard.values().cloned().collect(),
            home: Vec::new(),
        }
    }
}

/// A combiner that lists the members of every hospital whose members `build` takes.
pub fn combiner(
    build: impl Fn(&[Part]) -> Result<Arc<dyn Model>, Error> + Send + 'static,
) -> Box<dyn Combiner> {
    Box::new(Concatenation(build))
}

struct Concatenation<F>(F);

impl<F: Fn(&[Part]) -> Result<Arc<dyn Model>, Error> + Send> Combiner for Concatenation<F> {
    fn combine(&mut self, members: &Members) -> Combined {
        let own = (members.own.iter()).flat_map(|own| own.shared.iter().chain(&own.home));
        let (mut parts, mut refused): (Vec<Part>, _) = (own.cloned().collect(), Vec::new());
        // Kept until the end, so that a learner that caches reads each member once.
        let mut tried = Vec::new();
        for (place, theirs) in members.others.iter().enumerate() {
            match self.0(theirs) {
                Ok(model) => {
                    tried.push(model);
                    parts.extend_from_slice(theirs);
                }
                Err(error) => refused.push((place, error)),
            }
        }
        parts.sort_by_key(Part::digest);
        let model = (!parts.is_empty()).then(|| self.0(&parts).ok()).flatten();
        Combined { model, refused }
    }
}
