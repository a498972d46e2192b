//! Chooses the members of a version that a site serves, and says why it leaves any out.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tamsin_protocol::{Budget, Digest, Part};

use super::{Ballot, Make, Voter, read_member};
use crate::budget::Meter;
use crate::{Combined, Combiner, Error, Members, Model};

/// How one learner's members are read and run.
pub trait Runtime: Clone + Send + 'static {
    /// A member that is ready to run.
    type Loaded: Clone + Send;

    /// The make of the members that it can run.
    fn make(&self) -> Make {
        Make::default()
    }

    /// See [`Learner::serving_cost`](crate::Learner::serving_cost).
    fn cost(&self, member: &Part) -> Result<Budget, Error>;

    /// Makes a member that is within its budget ready to run, or says why it may not be served.
    fn load(&self, member: &Part) -> Result<Self::Loaded, Error>;

    /// The model of these members, which are in the order in which the ballot numbers them.
    /// The budget has memory for `runs_max` runs of a member at once, across all predictions.
    fn ensemble(
        &self,
        members: Vec<Self::Loaded>,
        ballot: Ballot,
        runs_max: usize,
    ) -> Arc<dyn Model>;
}

/// How one member of a version fares at this site.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    /// Its hospital's place in [`Members::others`], or nothing for the site's own.
    pub hospital: Option<usize>,
    /// The digest of its part.
    pub part: Digest,
    /// Why it is left out of the model altogether, if it is.
    pub refusal: Option<Error>,
    /// Which of its hospital's shards it is.
    pub shard: u32,
    has_seen_sepsis: bool,
    has_failed: Arc<AtomicBool>,
}

impl MemberStatus {
    /// What an operator should know of it by now, if anything.
    pub fn complaint(&self) -> Option<String> {
        let reason = match &self.refusal {
            Some(refusal) => refusal.to_string(),
            None if self.has_failed.load(Ordering::Relaxed) => {
                "it gave no probability for some stays, and was left out of their risks".into()
            }
            None => return None,
        };
        Some(format!("shard {}: {reason}", self.shard))
    }
}

/// The combiner of an ensemble whose members `runtime` runs.
pub fn combiner<R: Runtime>(runtime: R) -> Box<dyn Combiner> {
    let (known, previous) = Default::default();
    Box::new(Assembler {
        runtime,
        known,
        previous,
        may_load: true,
        runs_max: 1,
    })
}

/// What has been worked out about one part, so that a new version costs only what changed.
#[derive(Clone)]
struct Known<R: Runtime> {
    cost: Result<Budget, Error>,
    loaded: OnceCell<Result<R::Loaded, Error>>,
    has_failed: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Assembler<R: Runtime> {
    runtime: R,
    /// The parts of the newest version.
    known: HashMap<Digest, Known<R>>,
    /// Those of the version before. It is empty between calls, since they may have been erased.
    previous: HashMap<Digest, Known<R>>,
    /// If not, it serves only members that it has already.
    may_load: bool,
    /// As of the last call that could load. Members that are left out meanwhile still take memory.
    runs_max: usize,
}

impl<R: Runtime> Assembler<R> {
    fn read(&mut self, part: &Part) -> (&R, &Known<R>) {
        let known = self.known.entry(part.digest()).or_insert_with(|| {
            let kept = self.previous.remove(&part.digest());
            kept.unwrap_or_else(|| Known {
                cost: match self.may_load {
                    true => cost(&self.runtime, part),
                    false => Ok(Budget::relaying(0)),
                },
                loaded: OnceCell::new(),
                has_failed: Arc::default(),
            })
        });
        (&self.runtime, known)
    }

    /// An honest hospital sends only members that fit. So the first that does not refuses them all,
    /// and the rest are not even read.
    fn require_fit(&mut self, parts: &[Part], budget: Budget) -> Result<(), Error> {
        let mut meter = Meter(budget);
        let mut charge = |part| meter.charge(part, true, |part| self.read(part).1.cost.clone());
        parts.iter().try_for_each(&mut charge)
    }

    /// How many runs of a member fit in `memory_bytes` at once. Each member's cost includes one
    /// run, and each further run is charged as much as the costliest member.
    fn runs_that_fit(&self, members: &[MemberStatus], memory_bytes: u64) -> usize {
        let costs = members
            .iter()
            .filter(|member| member.refusal.is_none())
            .filter_map(|member| self.known[&member.part].cost.as_ref().ok())
            .map(|cost| cost.memory_bytes);
        let spare_bytes = costs.clone().fold(memory_bytes, u64::saturating_sub);
        1 + (spare_bytes / costs.fold(1, u64::max)) as usize
    }

    /// Adds one hospital's members to `loaded` and `statuses`, and gives those that will vote. They keep
    /// the part `vote` of their weight.
    fn seat(
        &mut self,
        hospital: Option<usize>,
        (parts, vote): (&[Part], f64),
        loaded: &mut Vec<R::Loaded>,
        statuses: &mut Vec<MemberStatus>,
    ) -> Vec<Voter> {
        let mut voters = Vec::new();
        for part in parts {
            let Ok(member) = read_member(part) else {
                continue;
            };
            let may_load = self.may_load;
            let (runtime, known) = self.read(part);
            let load = || match may_load {
                true => known.cost.clone().and_then(|_| runtime.load(part)),
                false => Err(Error::Unservable("it is still being loaded".into())),
            };
            let no_standing = Err(Error::TooLittleSepsis);
            let outcome = match known.loaded.get_or_init(load) {
                Ok(_) if vote == 0.0 => &no_standing,
                outcome => outcome,
            };
            if let Ok(ready) = outcome {
                loaded.push(ready.clone());
                voters.push(Voter {
                    rows: member.rows as f64 * vote,
                    has_failed: Arc::clone(&known.has_failed),
                });
            }
            statuses.push(MemberStatus {
                hospital,
                part: part.digest(),
                refusal: outcome.as_ref().err().cloned(),
                shard: member.shard,
                has_seen_sepsis: member.has_seen_sepsis,
                has_failed: Arc::clone(&known.has_failed),
            });
        }
        voters
    }
}

fn has_seen_sepsis(parts: &[Part]) -> bool {
    (parts.iter()).any(|part| read_member(part).is_ok_and(|member| member.has_seen_sepsis))
}

fn cost(runtime: &impl Runtime, part: &Part) -> Result<Budget, Error> {
    match read_member(part)?.make == runtime.make() {
        true => runtime.cost(part),
        false => Err(Error::OtherMake),
    }
}

impl<R: Runtime> Combiner for Assembler<R> {
    fn combine(&mut self, all: &Members) -> Combined {
        self.combine_with_votes(all, &[], false)
    }

    fn combine_with_votes(
        &mut self,
        all: &Members,
        votes: &[f64],
        base_has_seen_sepsis: bool,
    ) -> Combined {
        self.previous = std::mem::take(&mut self.known);
        let (mut loaded, mut members, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        let own = all.own.map(|own| [&own.shared[..], &own.home].concat());
        let own = own.unwrap_or_default();
        let is_known = base_has_seen_sepsis
            || has_seen_sepsis(&own)
            || all.others.iter().copied().any(has_seen_sepsis);
        // A hospital that gives everybody a risk of next to nothing would draw every other opinion down.
        let vote = |number: usize, parts| match is_known && !has_seen_sepsis(parts) {
            true => 0.0,
            false => votes.get(number).copied().unwrap_or(1.0),
        };
        let own = self.seat(None, (&own, vote(0, &own)), &mut loaded, &mut members);
        let mut others = Vec::new();
        for (place, parts) in all.others.iter().enumerate() {
            match self.require_fit(parts, all.budget) {
                Ok(()) => {
                    let hospital = (*parts, vote(1 + place, parts));
                    others.push(self.seat(Some(place), hospital, &mut loaded, &mut members));
                }
                Err(error) => refused.push((place, error)),
            }
        }
        self.previous.clear();
        let hospitals = others.len() as u32 + u32::from(all.own.is_some());
        if self.may_load {
            self.runs_max = self.runs_that_fit(&members, all.budget.times(hospitals).memory_bytes);
        }
        let (has_members, ballot) = (!loaded.is_empty(), Ballot::new(own, others));
        let mut served = members.iter().filter(|member| member.refusal.is_none());
        Combined {
            has_seen_sepsis: served.any(|member| member.has_seen_sepsis),
            model: has_members.then(|| self.runtime.ensemble(loaded, ballot, self.runs_max)),
            refused,
            members,
        }
    }

    fn loaded_only(&self) -> Option<Box<dyn Combiner>> {
        Some(Box::new(Self {
            may_load: false,
            ..self.clone()
        }))
    }
}
