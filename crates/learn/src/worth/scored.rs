//! A member that is scored as it is trained, and has its score in its last checkpoint.
//!
//! Such a score is as exact as the member. An audit repeats it, and an erasure takes it out of service
//! with the member. So unlike a hospital's last score, it may choose the members' weight.

use std::sync::Arc;

use tamsin_protocol::{Parts, Score};
use tamsin_records::Row;

use super::{PATIENTS_SCORED_MAX, Trial};
use crate::{Error, Learner, Seed, Stop, Tally};

/// Begins a checkpoint that has a score before the member's own bytes.
const FORMAT: &[u8; 4] = b"scr1";

/// An erasure may be waiting for the run to stop, so the base takes in only this many stays at a time.
const STAYS_AT_ONCE: usize = 512;

/// What a run keeps in order to score its member: the patients who are held out, and a base of the rest.
pub struct Scorecard {
    learner: Arc<dyn Learner>,
    base: Arc<dyn Learner>,
    base_state: Result<Vec<u8>, Error>,
    records: u64,
    held_out: Vec<Vec<Vec<Row>>>,
}

impl Scorecard {
    /// Nothing unless the learner's members [are scored so](Learner::scores_its_member).
    pub fn of(learner: &Arc<dyn Learner>) -> Option<Self> {
        let base = learner.base().filter(|_| learner.scores_its_member())?;
        Some(Self {
            learner: Arc::clone(learner),
            base_state: base.start(Seed::default()),
            base,
            records: 0,
            held_out: Vec::new(),
        })
    }

    /// Takes in a slice: the stays that the member learns from, and those of each patient who is held out.
    /// Once `stop` is requested it soon returns, and is of no further use.
    pub fn read(&mut self, learned: &[Vec<Row>], mut held_out: Vec<Vec<Vec<Row>>>, stop: &Stop) {
        let skips_unmeasured = self.learner.skips_unmeasured();
        let counts = |row: &Row| !skips_unmeasured || row.is_measured();
        let rows = held_out.iter().flatten().chain(learned).flatten();
        self.records += rows.filter(|row| counts(row)).count() as u64;
        (held_out.iter_mut().flatten()).for_each(|stay| stay.retain(counts));
        let learned = Vec::from_iter(learned.iter().map(Vec::as_slice));
        let state = std::mem::replace(&mut self.base_state, Ok(Vec::new()));
        let add = |state, stays| {
            stop.check()?;
            let no_sum = || Error::ModelSpec("a base must be a sum".into());
            let sums = self.base.reversible().ok_or_else(no_sum)?;
            sums.update(state, &[], stays)
        };
        self.base_state = state.and_then(|it| learned.chunks(STAYS_AT_ONCE).try_fold(it, add));
        self.held_out.extend(held_out);
        self.held_out.truncate(PATIENTS_SCORED_MAX);
    }

    /// The member's last checkpoint, with its score.
    pub fn complete(&self, member: &[u8], stop: &Stop) -> Result<Vec<u8>, Error> {
        let base = self.base_state.as_deref().map_err(Error::clone)?;
        let mut trial = Trial::new(&*self.learner, self.held_out.len());
        if !self.held_out.is_empty() {
            trial.judge_by(&*self.learner, [(0, base)], [(0, member)])?;
        }
        for stays in &self.held_out {
            stop.check()?;
            trial.add(stays);
        }
        Ok([FORMAT, &trial.score(self.records).to_bytes()[..], member].concat())
    }
}

/// The score in a checkpoint if it has one, and the member's own bytes.
fn split(checkpoint: &[u8]) -> (Option<Score>, &[u8]) {
    let scored = checkpoint.strip_prefix(FORMAT).and_then(Score::take_from);
    scored.map_or((None, checkpoint), |(score, member)| (Some(score), member))
}

/// The members' tally, for checkpoints that may have a score. Only a hospital's single shard has one.
pub(crate) struct ScoredTally {
    pub members: Box<dyn Tally>,
    pub score: Option<Score>,
}

impl Tally for ScoredTally {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        let (score, member) = split(checkpoint);
        self.members.insert(shard, member)?;
        self.score = score;
        Ok(())
    }

    fn remove(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.score = None;
        self.members.remove(shard, split(checkpoint).1)
    }

    fn parts(&self, noise: Seed) -> Parts {
        self.members.parts(noise)
    }

    fn score(&self) -> Option<Score> {
        self.score
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::stay;
    use crate::{blend, default_spec, learner};

    #[test]
    fn a_run_that_is_stopped_does_not_train_its_base() {
        let [base, members] = ["ridge", "mlp"].map(|name| learner(&default_spec(name, 1).unwrap()));
        let learner = blend::over(base.unwrap(), members.unwrap());
        let (mut card, stop) = (Scorecard::of(&learner).unwrap(), Stop::default());
        card.read(&[stay(1)], Vec::new(), &stop);
        assert!(card.base_state.is_ok());
        stop.request();
        card.read(&[stay(2)], Vec::new(), &stop);
        assert!(matches!(card.base_state, Err(Error::Stopped)));
    }
}
