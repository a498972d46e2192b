//! What all ensembles share: each shard is one member, each member is one part, and they all
//! vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_protocol::{Part, Parts};

use crate::consensus::{self, Opinion};
use crate::{Combined, Combiner, Error, Members, Model, Seed, Tally};

/// The risk that an ensemble without members gives, and that members start from: about one ICU hour
/// in fifty.
pub const BASE_RATE: f64 = 0.02;

/// No hospital's probability counts as exceeding the median by more than this many times the median,
/// or as falling short in the same ratio.
const REACH: f64 = 1.5;

/// No shard is this large, and the weights of any number of members add up safely below it.
const ROWS_MAX: u64 = 1 << 40;

/// Makes a member's part, or `None` for a shard without rows, which has nothing to say.
pub fn member(rows: u64, model: &[u8]) -> Option<Part> {
    (rows > 0).then(|| Part::new([&rows.to_le_bytes(), model].concat()))
}

/// What it takes to relay a member of this size from each shard.
pub fn shared_bytes(shards: u32, model_bytes: u64) -> u64 {
    let member = model_bytes.saturating_add(size_of::<u64>() as u64 + Parts::OVERHEAD_BYTES);
    member.saturating_mul(shards.into())
}

/// The rows and the model that were given to [`member`].
pub fn read_member(part: &Part) -> Result<(u64, &[u8]), Error> {
    (part.bytes().split_first_chunk())
        .map(|(rows, model)| (u64::from_le_bytes(*rows), model))
        .filter(|(rows, _)| (1..ROWS_MAX).contains(rows))
        .ok_or_else(|| Error::Malformed("ensemble member: impossible number of rows".into()))
}

/// How an ensemble's members vote. A hospital's opinion is the mean of its members' probabilities,
/// weighted by their rows, and the ensemble's is the hospitals' [`consensus`].
pub struct Ballot {
    /// For each hospital, its weight and each of its members' rows.
    hospitals: Vec<(f64, Vec<f64>)>,
}

impl Ballot {
    /// The members are numbered in this order. Hospitals without any are passed over.
    fn new(own: &[Part], others: &[&[Part]]) -> Result<Self, Error> {
        let rows = |parts: &[Part]| -> Result<Vec<f64>, Error> {
            let rows = |part| Ok(read_member(part)?.0 as f64);
            parts.iter().map(rows).collect()
        };
        let own = Some(rows(own)?).filter(|rows| !rows.is_empty());
        let others = others.iter().filter(|parts| !parts.is_empty());
        let others = others
            .map(|parts| rows(parts))
            .collect::<Result<Vec<_>, _>>()?;
        let own_weight = own.as_ref().map(|rows| rows.iter().sum());
        let mut weights: Vec<f64> = others.iter().map(|rows| rows.iter().sum()).collect();
        consensus::cap(own_weight, &mut weights);
        let hospitals = own_weight.zip(own).into_iter();
        Ok(Self {
            hospitals: hospitals.chain(weights.into_iter().zip(others)).collect(),
        })
    }

    /// The risk of each of some `records`. `score` gives the numbered member's probabilities for
    /// them all; a member abstains where it gives anything else.
    pub fn count<I: IntoIterator<Item = f32>>(
        &self,
        records: usize,
        mut score: impl FnMut(usize) -> I,
    ) -> Vec<f64> {
        let mut opinions = vec![Vec::with_capacity(self.hospitals.len()); records];
        let mut members = 0..;
        for (weight, rows) in &self.hospitals {
            let mut sums = vec![(0.0, 0.0); records];
            for (rows, member) in rows.iter().zip(&mut members) {
                for ((sum, voting), probability) in sums.iter_mut().zip(score(member)) {
                    if (0.0..=1.0).contains(&probability) {
                        *sum += rows * f64::from(probability);
                        *voting += rows;
                    }
                }
            }
            for (opinions, (sum, voting)) in opinions.iter_mut().zip(sums) {
                opinions.extend((voting > 0.0).then(|| Opinion {
                    weight: *weight,
                    value: sum / voting,
                }));
            }
        }
        let reach = |median, slack| {
            let times = 1.0 + slack * REACH;
            [median / times, median * times]
        };
        let risk =
            |mut opinions: Vec<_>| consensus::mean(&mut opinions, reach).unwrap_or(BASE_RATE);
        opinions.into_iter().map(risk).collect()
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

/// A combiner of the members of every hospital whose members `build` takes. It is given the members
/// in the order in which the ballot numbers them.
pub fn combiner(
    build: impl Fn(&[Part], Ballot) -> Result<Arc<dyn Model>, Error> + Send + 'static,
) -> Box<dyn Combiner> {
    Box::new(Concatenation(build))
}

struct Concatenation<F>(F);

impl<F: Fn(&[Part], Ballot) -> Result<Arc<dyn Model>, Error> + Send> Combiner for Concatenation<F> {
    fn combine(&mut self, members: &Members) -> Combined {
        let build = |own: &[Part], others: &[&[Part]]| {
            self.0(&[own, &others.concat()].concat(), Ballot::new(own, others)?)
        };
        let own = (members.own).map_or(Vec::new(), |own| [&own.shared[..], &own.home].concat());
        let (mut others, mut refused) = (Vec::new(), Vec::new());
        // Kept until the end, so that a learner that caches reads each member once.
        let mut tried = Vec::new();
        for (place, theirs) in members.others.iter().enumerate() {
            match build(&[], &[theirs]) {
                Ok(model) => {
                    tried.push(model);
                    others.extend((!theirs.is_empty()).then_some(*theirs));
                }
                Err(error) => refused.push((place, error)),
            }
        }
        let has_members = !own.is_empty() || !others.is_empty();
        let model = has_members.then(|| build(&own, &others).ok()).flatten();
        Combined { model, refused }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The risk at the first of these hospitals, each a list of members' rows and probabilities.
    fn risk(hospitals: &[Vec<(u64, f32)>]) -> f64 {
        let parts = |members: &Vec<(u64, f32)>| {
            let parts = members.iter().filter_map(|(rows, _)| member(*rows, &[]));
            parts.collect::<Vec<_>>()
        };
        let parts: Vec<_> = hospitals.iter().map(parts).collect();
        let others: Vec<_> = parts[1..].iter().map(Vec::as_slice).collect();
        let (ballot, all) = (Ballot::new(&parts[0], &others).unwrap(), hospitals.concat());
        ballot.count(1, |member| [all[member].1])[0]
    }

    #[test]
    fn honest_members_count_by_their_rows_unless_they_abstain() {
        let hospitals = [
            vec![(1, 0.5), (1, 0.25)],
            vec![],
            vec![(6, 0.25)],
            vec![(9, f32::NAN)],
        ];
        assert_eq!(risk(&hospitals), 2.25 / 8.0);
    }

    #[test]
    fn a_liar_among_ten_gains_nothing_by_its_rows_or_its_number_of_members() {
        for (lie, counted_as) in [(1.0, 2.125), (0.0, 1.0 / 2.125)] {
            let mut hospitals = vec![vec![(1000, 0.03125)]; 10];
            hospitals[3] = vec![(ROWS_MAX - 1, lie); 500];
            let expected = 0.03125 * (8.0 + counted_as) / 9.0;
            assert!((risk(&hospitals) - expected).abs() < 1e-12);
        }
    }
}
