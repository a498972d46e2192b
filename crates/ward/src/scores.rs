//! Each stay's latest score, and the order in which stays wait for a new one.
//!
//! Scores are only in memory. After a restart every stay is scored again.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crate::event::Millis;
use crate::files::Key;
use crate::score::{Answer, REFRESH};

const RETRY: Duration = Duration::from_secs(2);
/// A score is withdrawn once its successor is this late, as when the site hangs.
const LATENESS_MAX: Duration = Duration::from_secs(10);

pub struct Score {
    pub answer: Result<Answer, String>,
    pub data_as_of: Option<Millis>,
    /// The start of the stay that was scored.
    pub start: Option<Millis>,
}

/// Why a stay is to be scored. New results go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Change,
    Routine,
}

#[derive(Default)]
struct Slot {
    score: Option<Score>,
    next: Option<(Cause, Instant)>,
    /// When the question that is under way became due. A stay has one at a time, so that answers
    /// cannot overtake each other.
    asking: Option<Instant>,
}

#[derive(Default)]
pub struct Scores {
    slots: HashMap<Key, Slot>,
    /// The next turn of each stay that has no question under way.
    queue: BTreeSet<((Cause, Instant), Key)>,
    pub threshold: Option<f64>,
}

impl Scores {
    pub fn note_change(&mut self, key: Key, now: Instant) {
        self.schedule(key, (Cause::Change, now));
    }

    fn schedule(&mut self, key: Key, mut turn: (Cause, Instant)) {
        let slot = self.slots.entry(key).or_default();
        if let Some(planned) = slot.next {
            self.queue.remove(&(planned, key));
            turn = turn.min(planned);
        }
        slot.next = Some(turn);
        if slot.asking.is_none() {
            self.queue.insert((turn, key));
        }
    }

    /// The next stay that is due. Call [`Self::finish`] for it.
    pub fn begin(&mut self, now: Instant) -> Option<Key> {
        let &((_, due), key) = self.queue.first().filter(|((_, due), _)| *due <= now)?;
        self.queue.pop_first();
        let slot = self.slots.entry(key).or_default();
        (slot.next, slot.asking) = (None, Some(due));
        Some(key)
    }

    /// `score` is `None` if the stay is over.
    pub fn finish(&mut self, key: Key, score: Option<Score>, now: Instant) {
        let Some(score) = score else {
            self.slots.remove(&key);
            return;
        };
        let pause = match &score.answer {
            Ok(answer) => {
                self.threshold = Some(answer.threshold);
                REFRESH
            }
            Err(_) => RETRY,
        };
        let slot = self.slots.entry(key).or_default();
        (slot.score, slot.asking) = (Some(score), None);
        self.schedule(key, (Cause::Routine, now + pause));
    }

    /// A stay's score, unless a newer one is long overdue.
    pub fn get(&self, key: Key, now: Instant) -> Option<&Score> {
        let slot = self.slots.get(&key)?;
        let mut dues = slot.asking.into_iter().chain(slot.next.map(|(_, due)| due));
        slot.score
            .as_ref()
            .filter(|_| dues.all(|due| now < due + LATENESS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn score() -> Option<Score> {
        Some(Score {
            answer: Err(String::new()),
            data_as_of: None,
            start: None,
        })
    }

    #[test]
    fn a_result_that_arrives_during_a_question_is_scored_after_it() {
        let (mut scores, now) = (Scores::default(), Instant::now());
        scores.note_change(1, now);
        assert_eq!(scores.begin(now), Some(1));
        scores.note_change(1, now);
        assert_eq!(scores.begin(now), None);
        scores.finish(1, score(), now);
        assert_eq!(scores.begin(now), Some(1));
    }

    #[test]
    fn a_score_is_withdrawn_while_the_site_hangs_on_a_newer_result() {
        let (mut scores, now) = (Scores::default(), Instant::now());
        scores.finish(1, score(), now);
        scores.note_change(1, now);
        scores.begin(now);
        assert!(scores.get(1, now).is_some());
        assert!(scores.get(1, now + LATENESS_MAX).is_none());
    }
}
