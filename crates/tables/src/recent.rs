//! What the database has answered lately. The rules ask for one row many times in a step.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crate::Snapshot;

/// Answers by the bytes of their questions. When it is full, it starts again empty.
pub(crate) struct Recent<A> {
    answers: Mutex<HashMap<Vec<u8>, A>>,
    capacity: usize,
    /// Held during a [fill](Self::fill), so that a second one waits for its answers and reads none again.
    filling: Mutex<()>,
}

impl<A: Clone + Send + Sync> Recent<A> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            answers: Mutex::default(),
            capacity,
            filling: Mutex::default(),
        }
    }

    pub(crate) fn get(&self, question: &[u8]) -> Option<A> {
        self.answers().get(question).cloned()
    }

    pub(crate) fn insert(&self, question: Vec<u8>, answer: A) {
        self.with_room_for(1).insert(question, answer);
    }

    /// Has `snapshot` run `ask` side by side for as many of the new questions as fit.
    pub(crate) fn fill(
        &self,
        snapshot: &dyn Snapshot,
        questions: impl Iterator<Item = Vec<u8>>,
        ask: impl Fn(&[u8]) -> Option<A> + Sync,
    ) {
        let mut questions = Vec::from_iter(questions.take(self.capacity));
        if questions.is_empty() {
            return;
        }
        let _filling = self.filling.lock().unwrap_or_else(PoisonError::into_inner);
        {
            let mut known = self.answers();
            let is_new = |question: &&Vec<u8>| !known.contains_key(*question);
            // Room is made first, or it would cost the answers that this batch needs too.
            if known.len() + questions.len() > self.capacity
                && known.len() + questions.iter().filter(is_new).count() > self.capacity
            {
                known.clear();
            }
            questions.retain(|question| !known.contains_key(question));
        }
        // Neighbouring keys share the blocks that lead to them.
        questions.sort_unstable();
        questions.dedup();
        let answers = vec![OnceLock::new(); questions.len()];
        snapshot.run_reads(questions.len(), &|index| {
            answers[index].get_or_init(|| ask(&questions[index]));
        });
        let mut known = self.with_room_for(questions.len());
        known.reserve(questions.len());
        for (question, answer) in questions.into_iter().zip(answers) {
            known.extend(
                answer
                    .into_inner()
                    .flatten()
                    .map(|answer| (question, answer)),
            );
        }
    }

    fn with_room_for(&self, count: usize) -> MutexGuard<'_, HashMap<Vec<u8>, A>> {
        let mut answers = self.answers();
        if answers.len() + count > self.capacity {
            answers.clear();
        }
        answers
    }

    fn answers(&self) -> MutexGuard<'_, HashMap<Vec<u8>, A>> {
        self.answers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
