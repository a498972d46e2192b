//! What the database has answered lately. The rules ask for one row many times in a step.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Mutex, OnceLock, PoisonError, RwLock, RwLockWriteGuard};

use foldhash::fast::RandomState;
use postcard::ser_flavors::Flavor;

use crate::{Key, Snapshot};

/// Fewer reads than this take little longer than waking a thread.
const READS_A_JOB: usize = 16;

/// Each answer with its question, by the hash of that. Of two with one hash, the later is kept.
type Answers<Q, A> = HashMap<u64, (Q, A), RandomState>;

/// Answers by their questions. When it is full, it starts again empty.
pub(crate) struct Recent<Q, A> {
    answers: RwLock<Answers<Q, A>>,
    capacity: usize,
    seed: u64,
    /// Held during a [fill](Self::fill), so that a second one waits for its answers and reads none again.
    filling: Mutex<()>,
}

impl<Q: Key, A: Clone + Send + Sync> Recent<Q, A> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            answers: RwLock::default(),
            capacity,
            seed: RandomState::default().hash_one(()),
            filling: Mutex::default(),
        }
    }

    pub(crate) fn get(&self, question: Q) -> Option<A> {
        let answers = self.answers.read().unwrap_or_else(PoisonError::into_inner);
        self.find_in(&answers, question).cloned()
    }

    pub(crate) fn insert(&self, question: Q, answer: A) {
        let hash = self.hash(question);
        self.with_room_for(1).insert(hash, (question, answer));
    }

    /// Has `snapshot` run `ask` side by side for as many of the new questions as fit.
    pub(crate) fn fill(
        &self,
        snapshot: &dyn Snapshot,
        questions: impl Iterator<Item = Q>,
        ask: impl Fn(Q) -> Option<A> + Sync,
    ) {
        let mut questions = Vec::from_iter(questions.take(self.capacity));
        if questions.is_empty() {
            return;
        }
        let _filling = self.filling.lock().unwrap_or_else(PoisonError::into_inner);
        {
            let mut known = self.answers();
            let is_new = |question: &Q| self.find_in(&known, *question).is_none();
            let new = Vec::from_iter(questions.iter().copied().filter(is_new));
            // Room is made first, or it would cost the answers that this batch needs too.
            match known.len() + new.len() > self.capacity {
                true => known.clear(),
                false => questions = new,
            }
        }
        // Neighbouring keys share the blocks that lead to them.
        questions.sort_unstable();
        questions.dedup();
        let answers = vec![OnceLock::new(); questions.len()];
        snapshot.run_jobs(questions.len().div_ceil(READS_A_JOB), &|job| {
            for index in (job * READS_A_JOB..questions.len()).take(READS_A_JOB) {
                answers[index].get_or_init(|| ask(questions[index]));
            }
        });
        let mut known = self.with_room_for(questions.len());
        known.reserve(questions.len());
        for (question, answer) in questions.into_iter().zip(answers) {
            if let Some(answer) = answer.into_inner().flatten() {
                known.insert(self.hash(question), (question, answer));
            }
        }
    }

    /// Returns once any [fill](Self::fill) that is under way has ended.
    pub(crate) fn await_fill(&self) {
        drop(self.filling.lock());
    }

    fn find_in<'a>(&self, answers: &'a Answers<Q, A>, question: Q) -> Option<&'a A> {
        let (found, answer) = answers.get(&self.hash(question))?;
        (*found == question).then_some(answer)
    }

    fn hash(&self, question: Q) -> u64 {
        let hashed = postcard::serialize_with_flavor(&question, Hashing(self.seed));
        hashed.expect("keys have a known length")
    }

    fn with_room_for(&self, count: usize) -> RwLockWriteGuard<'_, Answers<Q, A>> {
        let mut answers = self.answers();
        if answers.len() + count > self.capacity {
            answers.clear();
        }
        answers
    }

    fn answers(&self) -> RwLockWriteGuard<'_, Answers<Q, A>> {
        self.answers.write().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Hashes a key's encoding as FNV-1a does, without making it.
struct Hashing(u64);

impl Flavor for Hashing {
    type Output = u64;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0 = (self.0 ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<u64> {
        Ok(self.0)
    }
}
