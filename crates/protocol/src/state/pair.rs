//! All that has been said of whether two identifiers are one person.
//!
//! Each [`PatientLink`] is one *word* on a pair: a list made or restored it, a list was cancelled,
//! or the pair was withdrawn. The pair holds while one list's word *stands*. Which words stand
//! depends only on the set of them, so a recovery may bring them back in any order.

use itertools::Itertools;

use crate::LinkState::{Cancelled, Made, Restored, Withdrawn};
use crate::{PatientLink, Position};

/// A pair takes no further list once it has this many words. A person who grows to the limit by one
/// identifier at a time needs 63.
const WORDS_MAX: usize = 96;
/// A feed may restore its list every night. Of such repeats, the first ones and the last are kept,
/// and only two once the pair is full. One that a list stands by is never dropped.
const REPEATS_MAX: usize = 16;

/// The words on one pair, the earliest first.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Pair(Vec<PatientLink>);

/// Between two histories, neither of two words may be before the other.
fn is_before(one: &PatientLink, other: &PatientLink) -> bool {
    one.position.precedes(other.position) && one.position != other.position
}

fn is_same_list(one: &PatientLink, other: &PatientLink) -> bool {
    one.list.hash == other.list.hash
}

/// Whether nothing that is said later can make `word` count again, because of `other`.
fn is_void(word: &PatientLink, other: &PatientLink) -> bool {
    match (word.state, other.state) {
        (Made | Restored, Withdrawn) => !is_before(other, word),
        (Made, Cancelled) => is_same_list(word, other),
        (Withdrawn, Withdrawn) => word.position.precedes(other.position),
        _ => false,
    }
}

impl FromIterator<PatientLink> for Pair {
    fn from_iter<Words: IntoIterator<Item = PatientLink>>(words: Words) -> Self {
        let mut words = Vec::from_iter(words);
        words.sort_by_key(|word| (word.position, word.list.hash, word.state as u8));
        Self(words)
    }
}

impl Pair {
    pub(crate) fn words(&self) -> &[PatientLink] {
        &self.0
    }

    /// The pair once `new` has been said too.
    pub(crate) fn with(&self, new: PatientLink) -> Self {
        let mut words = self.0.clone();
        let is_repeat = |word: &PatientLink| word.state == new.state && is_same_list(word, &new);
        let is_copy = |word: &&mut PatientLink| is_repeat(word) && word.position == new.position;
        if let Some(known) = words.iter_mut().find(is_copy) {
            known.seconded |= new.seconded;
        } else if !words.iter().any(|other| is_void(&new, other)) {
            words.retain(|word| !is_void(word, &new));
            words.push(new);
        }
        let pair = Self::from_iter(words);
        let repeats = pair.0.iter().filter(|word| is_repeat(word)).collect_vec();
        if repeats.len() <= if self.is_full() { 2 } else { REPEATS_MAX } {
            return pair;
        }
        // The first restoration after a cancellation is no mere repeat: other lists stand through it.
        let inner = repeats[1..repeats.len() - 1].iter().rev();
        let mut shorter = inner.map(|&repeat| pair.without(repeat));
        let same = shorter.find(|shorter| shorter.lists().eq(pair.lists()));
        same.unwrap_or(pair)
    }

    fn without(&self, word: &PatientLink) -> Self {
        Self(self.0.iter().copied().filter(|it| it != word).collect())
    }

    /// Whether the list of `link` was cancelled, or the pair withdrawn, and not restored since.
    pub(crate) fn bars(&self, link: PatientLink) -> bool {
        self.0.iter().any(|word| !word.holds()) && self.with(link).list_of(&link).is_none()
    }

    /// Whether it is too long to be given another list.
    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= WORDS_MAX
    }

    /// An erasure cannot be undone, while a link can be restored again. So a withdrawal or a
    /// cancellation prevails wherever the order is unclear.
    fn stands(&self, word: &PatientLink, retractions: &[PatientLink]) -> bool {
        let was_restored_after = |retraction: &PatientLink| {
            self.0.iter().any(|other| {
                other.state == Restored
                    && is_before(retraction, other)
                    && other.position.precedes(word.position)
            })
        };
        let survives = |other: &PatientLink| match (word.state, other.state) {
            (_, Made | Restored) => true,
            (Restored, Cancelled) => !is_same_list(word, other) || is_before(other, word),
            // Cancelling the last list closes the pair to new ones, as a withdrawal does.
            (_, Cancelled) => other.seconded || is_before(word, other) || was_restored_after(other),
            (_, Withdrawn) => was_restored_after(other),
        };
        word.holds() && retractions.iter().all(survives)
    }

    fn retractions(&self) -> Vec<PatientLink> {
        Vec::from_iter(self.0.iter().copied().filter(|word| !word.holds()))
    }

    fn standing(&self) -> impl Iterator<Item = PatientLink> {
        let (words, retractions) = (self.0.iter().copied(), self.retractions());
        words.filter(move |word| self.stands(word, &retractions))
    }

    /// The first word that stands for each list.
    pub(crate) fn lists(&self) -> impl Iterator<Item = PatientLink> {
        self.standing().unique_by(|word| word.list.hash)
    }

    /// The first word that stands for the list which `word` speaks of.
    pub(crate) fn list_of(&self, word: &PatientLink) -> Option<PatientLink> {
        self.standing().find(|other| is_same_list(other, word))
    }

    /// Whether another list stands than the one that `word` speaks of.
    pub(crate) fn has_other_list(&self, word: &PatientLink) -> bool {
        self.standing().any(|other| !is_same_list(&other, word))
    }

    /// The first word that stands, if possible one that was not late, or else the last withdrawal or cancellation.
    pub(crate) fn summary(&self) -> Option<PatientLink> {
        let first = self.standing().min_by_key(|word| word.late);
        first.or_else(|| self.retractions().pop())
    }

    /// Whether a list that stands had joined the two by `position`.
    pub(crate) fn holds_since(&self, position: Position) -> bool {
        self.standing().any(|word| word.position.precedes(position))
    }

    /// Whether an erasure of one end, at `position`, takes the other end with it.
    pub(crate) fn is_followed_at(&self, position: Position) -> bool {
        self.standing().any(|word| word.is_followed_at(position))
    }
}
