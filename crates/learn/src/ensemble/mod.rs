//! What all ensembles share: each shard is one member, each member is one part, and they all
//! vote.

mod combiner;
mod home;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tamsin_protocol::{Budget, Digest, Part, Parts};

pub use self::combiner::{MemberStatus, Runtime, combiner};
pub use self::home::AtHome;
use crate::consensus::{self, Opinion};
use crate::{Error, Seed, Tally, Vote};

/// The risk that learners start from: about one ICU hour in fifty.
pub const BASE_RATE: f64 = 0.02;

/// No hospital's probability counts as exceeding the median by more than this many times the median,
/// or as falling short in the same ratio.
const REACH: f64 = 1.5;

/// No shard is this large, and the weights of any number of members add up safely below it.
const ROWS_MAX: u64 = 1 << 40;

/// The bit beside the shard's number which says that a member has learned from no septic hour.
const NO_SEPSIS: u32 = 1 << 31;

/// What the code that trained a member computes. Weights mean nothing to code that computes
/// otherwise, so a site serves only members of its own make. The default is for members that bring
/// their own risks to be checked against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Make(u64);

impl Make {
    /// It is never the default. It lies in the spare bits of a member's count of rows, so it takes
    /// none of a plan's budget, and a release that knows no makes refuses the member as malformed.
    pub fn of(behaviour: Digest) -> Self {
        let [a, b, c, ..] = behaviour.0;
        Self(u32::from_le_bytes([a | 1, b, c, 0]).into())
    }
}

/// What a member's part holds.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    /// How many records it has learned from.
    pub rows: u64,
    /// What trained it.
    pub make: Make,
    /// Which of its hospital's shards it is.
    pub shard: u32,
    /// Whether any of its records was septic.
    pub has_seen_sepsis: bool,
    /// The model, in its learner's own format.
    pub model: &'a [u8],
}

impl Member<'_> {
    /// The part that [`read_member`] reads.
    pub fn part(self) -> Part {
        let shard = self.shard | if self.has_seen_sepsis { 0 } else { NO_SEPSIS };
        let rows = self.rows | (self.make.0 * ROWS_MAX);
        Part::new([&rows.to_le_bytes()[..], &shard.to_le_bytes(), self.model].concat())
    }
}

/// Reads what [`Member::part`] made.
pub fn read_member(part: &Part) -> Result<Member<'_>, Error> {
    let read = || {
        let (rows, rest) = part.bytes().split_first_chunk()?;
        let (shard, model) = rest.split_first_chunk()?;
        let (rows, shard) = (u64::from_le_bytes(*rows), u32::from_le_bytes(*shard));
        let (make, rows) = (Make(rows / ROWS_MAX), rows % ROWS_MAX);
        (rows > 0).then_some(Member {
            rows,
            make,
            shard: shard & !NO_SEPSIS,
            has_seen_sepsis: shard & NO_SEPSIS == 0,
            model,
        })
    };
    read().ok_or_else(|| Error::Malformed("ensemble member: impossible number of rows".into()))
}

/// What a shared member with this model costs in all, given what it takes to serve.
pub fn shared_cost(model: &[u8], serving: Budget) -> Budget {
    let member = Member {
        rows: 1,
        make: Make::default(),
        shard: 0,
        has_seen_sepsis: true,
        model,
    };
    Budget {
        relay_bytes: member.part().relayed_bytes(),
        ..serving
    }
}

/// A member's place in a [`Ballot`].
struct Voter {
    rows: f64,
    /// Set once it has given something else than a probability. Only the status reads this.
    has_failed: Arc<AtomicBool>,
}

/// How an ensemble's members vote. A hospital's opinion is the mean of its members' probabilities,
/// weighted by their rows, and the ensemble's is the hospitals' [`consensus`].
pub struct Ballot {
    /// For each hospital, its weight and its members.
    hospitals: Vec<(f64, Vec<Voter>)>,
}

impl Ballot {
    /// The members are numbered in this order. Hospitals without any are passed over.
    fn new(own: Vec<Voter>, mut others: Vec<Vec<Voter>>) -> Self {
        let rows = |voters: &Vec<Voter>| voters.iter().map(|voter| voter.rows).sum::<f64>();
        let own = Some(own).filter(|voters| !voters.is_empty());
        others.retain(|voters| !voters.is_empty());
        let own_weight = own.as_ref().map(rows);
        let mut weights: Vec<f64> = others.iter().map(rows).collect();
        consensus::cap(own_weight, &mut weights);
        let hospitals = own_weight.zip(own).into_iter();
        Self {
            hospitals: hospitals.chain(weights.into_iter().zip(others)).collect(),
        }
    }

    /// The risk of each of some `records`. `score` gives the numbered member's probabilities for
    /// them all; a member abstains where it gives anything else. Where all abstain, the risk is NaN.
    pub fn count<I: IntoIterator<Item = f32>>(
        &self,
        records: usize,
        mut score: impl FnMut(usize) -> I,
    ) -> Vec<Vote> {
        let mut abstentions = vec![0; records];
        let mut opinions = vec![Vec::with_capacity(self.hospitals.len()); records];
        let mut members = 0..;
        for (weight, voters) in &self.hospitals {
            let mut sums = vec![(0.0, 0.0); records];
            for (Voter { rows, has_failed }, member) in voters.iter().zip(&mut members) {
                let tallies = sums.iter_mut().zip(&mut abstentions);
                for (((sum, voting), abstentions), probability) in tallies.zip(score(member)) {
                    if (0.0..=1.0).contains(&probability) {
                        *sum += rows * f64::from(probability);
                        *voting += rows;
                    } else {
                        *abstentions += 1;
                        has_failed.store(true, Ordering::Relaxed);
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
        let vote = |(mut opinions, abstentions): (Vec<_>, u32)| Vote {
            risk: consensus::mean(&mut opinions, reach).unwrap_or(f64::NAN),
            abstentions,
        };
        opinions.into_iter().zip(abstentions).map(vote).collect()
    }
}

/// A tally whose parts are the shards' members, in order. `export` gives a checkpoint's rows, whether
/// any was septic, and its model. A shard without rows has nothing to say, and no member.
pub fn tally(
    make: Make,
    export: impl Fn(&[u8]) -> Result<(u64, bool, Vec<u8>), Error> + Send + 'static,
) -> Box<dyn Tally> {
    Box::new(Exports {
        make,
        export,
        by_shard: BTreeMap::new(),
    })
}

struct Exports<F> {
    make: Make,
    export: F,
    by_shard: BTreeMap<u32, Part>,
}

impl<F: Fn(&[u8]) -> Result<(u64, bool, Vec<u8>), Error> + Send> Tally for Exports<F> {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        let (rows, has_seen_sepsis, ref model) = (self.export)(checkpoint)?;
        if rows > 0 {
            let member = Member {
                rows,
                make: self.make,
                shard,
                has_seen_sepsis,
                model,
            };
            self.by_shard.insert(shard, member.part());
        }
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
