//! All that has been said of whether two identifiers are one person.
//!
//! Each [`PatientLink`] is one *word* on a pair: a list made or restored it, a list was cancelled,
//! or the pair was withdrawn. The pair holds while one list's word *stands*. Which words stand
//! depends only on the set of them and of the [remarks](Remark), so a recovery may bring them back in any order.

use itertools::Itertools;
use tamsin_protocol::LinkState::{Cancelled, Carried, Made, Questioned, Restored, Withdrawn};
use tamsin_protocol::{LogIndex, PatientLink, Position, Remark, SiteId};

/// A pair takes no further list once it has this many words. A person who grows to the limit by one
/// identifier at a time needs 63.
const WORDS_MAX: usize = 96;
/// A feed may restore its list every night. Of such repeats, the first ones and the last are kept,
/// and only two once the pair is full. One that a list stands by is never dropped.
const REPEATS_MAX: usize = 16;

/// A pair takes no further list either once it has this many remarks.
const REMARKS_MAX: usize = 1_024;
/// No more retractions in doubt are noted on one pair. From then on its link is only ever a draft.
const RETRACTIONS_IN_DOUBT_MAX: usize = 256;
/// No more words in doubt are noted for one list. From then on any of its words may be one.
const WORDS_IN_DOUBT_MAX: usize = 64;

/// The words and remarks on one pair.
#[derive(Clone, Default, PartialEq)]
pub struct Pair {
    /// The earliest first.
    words: Vec<PatientLink>,
    /// Each with the log index of the last cold start before this ledger got it.
    pub(crate) remarks: Vec<(Remark, LogIndex)>,
    /// The words that an earlier release marked as [seconded](PatientLink::seconded), and whose own
    /// list has been cancelled. Nothing says whether the other list was cancelled too.
    pub(crate) orphans: Vec<Position>,
    /// See [`Remark::Unsourced`].
    pub(crate) unsourced_until: Option<Position>,
}

/// Between two histories, neither of two words may be before the other.
fn is_before(one: &PatientLink, other: &PatientLink) -> bool {
    one.position.precedes(other.position) && one.position != other.position
}

fn is_same_list(one: &PatientLink, other: &PatientLink) -> bool {
    one.list.hash == other.list.hash
}

/// Whether a retraction of the list `retracted`, or of every list if that is none, concerns `list`.
fn is_against(retracted: Option<[u8; 4]>, list: [u8; 4]) -> bool {
    retracted.is_none_or(|retracted| retracted == list)
}

/// The remark that `word` is later than this many retractions in doubt against its list.
fn overruled(word: &PatientLink, retractions: u16) -> Remark {
    Remark::Overruled {
        list: word.list.hash,
        retractions,
        position: word.position,
    }
}

/// The remark that `word` is later than the retraction at `retraction`.
fn outlasts(word: &PatientLink, retraction: Position) -> Remark {
    Remark::Outlasts {
        list: word.list.hash,
        position: word.position,
        retraction,
    }
}

impl FromIterator<PatientLink> for Pair {
    fn from_iter<Words: IntoIterator<Item = PatientLink>>(words: Words) -> Self {
        let mut words = Vec::from_iter(words);
        words.sort_by_key(|word| (word.position, word.list.hash, word.state as u8));
        Self {
            words,
            ..Self::default()
        }
    }
}

impl Pair {
    /// The links that have been written for this pair.
    pub fn words(&self) -> &[PatientLink] {
        &self.words
    }

    /// The pair once `new` has been said too.
    pub fn with(&self, new: PatientLink) -> Self {
        let mut words = self.words.clone();
        let is_repeat = |word: &PatientLink| word.state == new.state && is_same_list(word, &new);
        let is_copy = |word: &&mut PatientLink| is_repeat(word) && word.position == new.position;
        if let Some(known) = words.iter_mut().find(is_copy) {
            known.seconded |= new.seconded;
        } else if !words.iter().any(|other| self.is_void(&new, other)) {
            words.retain(|word| !self.is_void(word, &new));
            words.push(new);
        }
        let pair = self.with_words(words);
        let repeats = pair
            .words
            .iter()
            .filter(|word| is_repeat(word))
            .collect_vec();
        if repeats.len()
            <= if self.words.len() >= WORDS_MAX {
                2
            } else {
                REPEATS_MAX
            }
        {
            return pair;
        }
        // The first restoration after a cancellation is no mere repeat: other lists stand through it.
        // Nor is the last one that is unopposed, since it speaks for those after it.
        let unopposed = repeats.iter().rfind(|word| self.is_unopposed(word));
        let inner = repeats[1..repeats.len() - 1].iter().rev();
        let inner = inner.filter(|&repeat| Some(repeat) != unopposed);
        let mut shorter = inner.map(|&repeat| pair.without(repeat));
        let same = shorter.find(|shorter| shorter.lists().eq(pair.lists()));
        same.unwrap_or(pair)
    }

    /// Whether nothing that is said later can make `word` count again, because of `other`.
    fn is_void(&self, word: &PatientLink, other: &PatientLink) -> bool {
        match (word.state, other.state) {
            (Made | Restored | Carried, Withdrawn) => {
                !self.is_after(word, other) && !self.is_unopposed(word)
            }
            (Made | Carried | Questioned, Cancelled) => is_same_list(word, other),
            (Withdrawn, Withdrawn) => {
                word.position.precedes(other.position) && !self.is_outlasted(other)
            }
            _ => false,
        }
    }

    /// Whether the positions or a remark say that `word` is later than `retraction`.
    fn is_after(&self, word: &PatientLink, retraction: &PatientLink) -> bool {
        is_before(retraction, word)
            || self
                .remarks()
                .contains(&outlasts(word, retraction.position))
    }

    fn is_outlasted(&self, word: &PatientLink) -> bool {
        self.remarks().any(
            |remark| matches!(remark, Remark::Outlasts { retraction, .. } if retraction == word.position),
        )
    }

    fn is_unopposed(&self, word: &PatientLink) -> bool {
        let (list, position) = (word.list.hash, word.position);
        word.holds()
            && self
                .remarks()
                .contains(&Remark::Unopposed { list, position })
    }

    /// The words that are [fresh](Remark::Fresh), if the last cold start was at `started_at`.
    pub fn fresh(&self, started_at: LogIndex) -> impl Iterator<Item = &PatientLink> {
        self.words.iter().filter(move |word| {
            let (list, position) = (word.list.hash, word.position);
            let fresh = (Remark::Fresh { list, position }, started_at);
            word.holds() && self.remarks.contains(&fresh)
        })
    }

    fn without(&self, word: &PatientLink) -> Self {
        self.with_words(self.words.iter().copied().filter(|it| it != word).collect())
    }

    fn with_words(&self, words: Vec<PatientLink>) -> Self {
        Self {
            remarks: self.remarks.clone(),
            orphans: self.orphans.clone(),
            unsourced_until: self.unsourced_until,
            ..Self::from_iter(words)
        }
    }

    /// Adds a remark that comes after the cold start at `started_at`. Returns whether it was news.
    pub fn note(&mut self, started_at: LogIndex, new: Remark) -> bool {
        let is_news = !self.remarks().any(|known| known.covers(new));
        if is_news {
            self.remarks.retain(|&(known, _)| !new.covers(known));
            self.remarks.push((new, started_at));
        }
        is_news
    }

    pub(crate) fn remarks(&self) -> impl Iterator<Item = Remark> {
        self.remarks.iter().map(|&(remark, _)| remark)
    }

    /// What must be noted when a client's call adds `word` to the pair. A hub that `may_be_resumed` is in
    /// no doubt, and may yet have lost a restoration or a retraction.
    pub fn remarks_for(
        &self,
        word: &PatientLink,
        is_in_doubt: bool,
        may_be_resumed: bool,
        started_at: LogIndex,
    ) -> Vec<Remark> {
        let (list, position) = (word.list.hash, word.position);
        let mut remarks = Vec::new();
        let is_ordered = is_in_doubt || may_be_resumed;
        if word.holds() {
            if is_in_doubt && !self.has_too_many_in_doubt(list) {
                remarks.push(Remark::MadeInDoubt { list, position });
            }
            // The first one since the cold start speaks for its repeats.
            let is_repeat = self.fresh(started_at).any(|first| {
                first.state == word.state && is_same_list(first, word) && self.is_unopposed(first)
            });
            if is_in_doubt && !is_repeat {
                remarks.push(Remark::Fresh { list, position });
            }
            let mut words = self.words.iter().chain([word]);
            if is_ordered && !is_repeat && words.any(|it| it.state == Restored) {
                remarks.push(Remark::Unopposed { list, position });
            }
            // A plain list overrules nothing itself, but stands through another's restoration.
            let retractions = self.retractions_in_doubt(list);
            if retractions > 0
                && (word.state == Restored || self.surely_standing().next().is_some())
            {
                remarks.push(overruled(word, retractions));
            }
        } else {
            let retracted = (word.state == Cancelled).then_some(list);
            remarks.extend(self.remarks().filter_map(|remark| match remark {
                Remark::Unopposed { list, position } if is_against(retracted, list) => {
                    Some(Remark::TakenBack { list, position })
                }
                _ => None,
            }));
            let list = retracted;
            if is_ordered && !self.has_too_many_retractions() {
                remarks.push(Remark::RetractedInDoubt { list, position });
            }
            if is_in_doubt {
                remarks.push(Remark::FreshRetraction { list, position });
            }
        }
        if let Some(cancelled) = self.list_of(word).filter(|_| word.state == Cancelled) {
            let draft = self.in_draft(cancelled).position;
            remarks.push(Remark::Cancelled { list, draft });
        }
        remarks
    }

    /// The list and the position of each restoration that stands, and is not ahead of `last`.
    pub fn restorations_until(&self, last: Position) -> impl Iterator<Item = ([u8; 4], Position)> {
        let early = (self.words.iter())
            .filter(move |it| it.state == Restored && it.position.precedes(last));
        let standing = early.filter(|word| self.stands(word, &self.retractions()));
        standing.map(|word| (word.list.hash, word.position))
    }

    /// What must be noted when `returned` comes back from lost entries. Those are older than all that
    /// clients have said since the cold start at `started_at`, and only this ledger knows that.
    pub fn remarks_for_returned_word(
        &self,
        returned: PatientLink,
        started_at: LogIndex,
    ) -> Vec<Remark> {
        let is_known = |word: &PatientLink| !word.holds() && word.position == returned.position;
        let is_void = |other| self.is_void(&returned, other);
        if returned.holds()
            || self
                .words
                .iter()
                .any(|word| is_known(word) || is_void(word))
        {
            return Vec::new();
        }
        let misordered = self
            .fresh(started_at)
            .filter(|word| self.is_unopposed(word) && !is_before(&returned, word));
        Vec::from_iter(misordered.map(|word| outlasts(word, returned.position)))
    }

    /// The same for a remark that comes back.
    pub fn remarks_for_returned(&self, returned: Remark, started_at: LogIndex) -> Vec<Remark> {
        let mut remarks = Vec::new();
        match returned {
            _ if self.remarks().any(|known| known.covers(returned)) => {}
            Remark::Unopposed { list, position } => {
                let is_later = |&(remark, since): &(Remark, LogIndex)| {
                    matches!(remark, Remark::FreshRetraction { list: retracted, .. }
                        if since == started_at && is_against(retracted, list))
                };
                if self.remarks.iter().any(is_later) {
                    remarks.push(Remark::TakenBack { list, position });
                }
            }
            Remark::RetractedInDoubt {
                list: retracted, ..
            } => {
                for word in self.fresh(started_at).filter(|word| word.state == Restored) {
                    let list = word.list.hash;
                    if is_against(retracted, list) && self.surely_standing().contains(word) {
                        remarks.push(overruled(word, self.retractions_in_doubt(list) + 1));
                    }
                }
            }
            _ => {}
        }
        remarks
    }

    /// What must be noted once anything has come back. A fresh plain list overrules the retractions
    /// that an earlier word has overruled, whenever the ledger learns of that word.
    pub fn remarks_for_fresh_lists(&self, started_at: LogIndex) -> Vec<Remark> {
        let follows_sure_word = |word: &&PatientLink| {
            let mut sure = self.surely_standing();
            sure.any(|other| is_before(other, word) || !self.fresh(started_at).contains(other))
        };
        let contested = self
            .fresh(started_at)
            .filter(|word| word.state == Made && self.may_be_retracted(word));
        let settled = contested.filter(follows_sure_word);
        Vec::from_iter(
            settled.map(|word| overruled(word, self.retractions_in_doubt(word.list.hash))),
        )
    }

    fn has_too_many_in_doubt(&self, hash: [u8; 4]) -> bool {
        let is_own = |it: &Remark| matches!(it, Remark::MadeInDoubt { list, .. } if *list == hash);
        self.remarks().filter(is_own).count() >= WORDS_IN_DOUBT_MAX
    }

    fn has_too_many_retractions(&self) -> bool {
        let is_retraction = |it: &Remark| matches!(it, Remark::RetractedInDoubt { .. });
        self.remarks().filter(is_retraction).count() >= RETRACTIONS_IN_DOUBT_MAX
    }

    /// Whether a withdrawal or a cancellation of it was written in doubt.
    pub fn has_retraction_in_doubt(&self) -> bool {
        (self.remarks()).any(|it| matches!(it, Remark::RetractedInDoubt { .. }))
    }

    /// How many of those are against the list with this hash.
    pub fn retractions_in_doubt(&self, hash: [u8; 4]) -> u16 {
        let counts = |remark: &Remark| match *remark {
            Remark::RetractedInDoubt { list, .. } => is_against(list, hash),
            _ => false,
        };
        self.remarks().filter(counts).count() as u16
    }

    /// Whether `word` stands only by its position against a retraction that was said in doubt.
    pub fn may_be_retracted(&self, word: &PatientLink) -> bool {
        let retractions = self.retractions_in_doubt(word.list.hash);
        let overruled = overruled(word, retractions);
        let is_overruled = retractions == 0 || self.remarks().any(|it| it.covers(overruled));
        !is_overruled || self.has_too_many_retractions()
    }

    /// The sites that show the draft of `word`, besides that of the erased end's request.
    pub fn senders(&self, word: PatientLink) -> impl Iterator<Item = SiteId> {
        let repeaters = self.remarks().filter_map(move |remark| match remark {
            Remark::Repeated { list, site } if list == word.list.hash => Some(site),
            _ => None,
        });
        // Two histories may each have a first sender.
        let copies = self.standing().filter(move |it| is_same_list(it, &word));
        repeaters.chain(copies.map(|copy| copy.author.site))
    }

    /// Whether the list of `link` was cancelled, or the pair withdrawn, and not surely restored since.
    /// A feed that sent a contested link again would otherwise approve its draft.
    pub fn bars(&self, link: PatientLink) -> bool {
        let is_contested =
            || self.standing().next().is_some() && self.surely_standing().next().is_none();
        if self.words.iter().all(|word| word.holds()) {
            // Only an audit trail may be left to show a withdrawal.
            return self.may_be_retracted(&link) && self.surely_standing().next().is_none();
        }
        self.with(link).list_of(&link).is_none() || is_contested()
    }

    /// Whether it is too long to be given another list.
    pub fn is_full(&self) -> bool {
        self.words.len() >= WORDS_MAX || self.remarks.len() >= REMARKS_MAX
    }

    /// An erasure cannot be undone, while a link can be restored again. So a withdrawal or a
    /// cancellation prevails wherever the order is unclear.
    fn stands(&self, word: &PatientLink, retractions: &[PatientLink]) -> bool {
        let was_restored_after = |retraction: &PatientLink| {
            self.is_after(word, retraction)
                && self.words.iter().any(|other| {
                    other.state == Restored
                        && self.is_after(other, retraction)
                        && other.position.precedes(word.position)
                })
        };
        let survives = |other: &PatientLink| match (word.state, other.state) {
            (_, Made | Restored | Carried | Questioned) | (Questioned, Withdrawn) => true,
            (Questioned, Cancelled) => !is_same_list(word, other),
            (Restored, Cancelled) => !is_same_list(word, other) || self.is_after(word, other),
            // Cancelling the last list closes the pair to new ones, as a withdrawal does.
            (_, Cancelled) => other.seconded || is_before(word, other) || was_restored_after(other),
            (_, Withdrawn) => was_restored_after(other),
        };
        word.holds() && retractions.iter().all(survives)
    }

    fn retractions(&self) -> Vec<PatientLink> {
        Vec::from_iter(self.words.iter().copied().filter(|word| !word.holds()))
    }

    /// The words that stand. One that may truly have fallen is shown as late, so that it leads to a
    /// draft and never to an erasure.
    pub fn standing(&self) -> impl Iterator<Item = PatientLink> {
        let (words, retractions) = (self.words.iter().copied(), self.retractions());
        words.filter_map(move |mut word| {
            let stands = self.stands(&word, &retractions);
            word.late |=
                !stands || self.orphans.contains(&word.position) || self.may_be_retracted(&word);
            let (list, position) = (word.list.hash, word.position);
            word.late |= self.remarks().contains(&Remark::Bridges { list, position });
            (stands || self.may_stand(&word, &retractions)).then_some(word)
        })
    }

    /// Whether `word` has fallen only to retractions that may truly be older.
    fn may_stand(&self, word: &PatientLink, retractions: &[PatientLink]) -> bool {
        let earlier = retractions.iter().copied().filter(|it| is_before(it, word));
        self.is_unopposed(word) && self.stands(word, &earlier.collect_vec())
    }

    /// The senders' words that stand, and that no retraction contests.
    pub(crate) fn surely_standing(&self) -> impl Iterator<Item = &PatientLink> {
        let (words, retractions) = (self.words.iter(), self.retractions());
        words.filter(move |word| {
            word.state != Questioned
                && self.stands(word, &retractions)
                && !self.may_be_retracted(word)
        })
    }

    /// The first word that stands for each list.
    pub fn lists(&self) -> impl Iterator<Item = PatientLink> {
        self.standing().unique_by(|word| word.list.hash)
    }

    /// The first word that stands for the list which `word` speaks of.
    pub fn list_of(&self, word: &PatientLink) -> Option<PatientLink> {
        self.standing().find(|other| is_same_list(other, word))
    }

    /// Whether another list stands than the one that `word` speaks of.
    pub fn has_other_list(&self, word: &PatientLink) -> bool {
        self.standing()
            .any(|other| !other.is_suggestion() && !is_same_list(&other, word))
    }

    /// The first word that stands, if possible one that was not late, or else the last withdrawal or cancellation.
    pub fn summary(&self) -> Option<PatientLink> {
        let first = self
            .standing()
            .min_by_key(|word| (word.late, word.is_suggestion()));
        first.or_else(|| self.retractions().pop())
    }

    /// The pair as its senders and officers have left it, without a hub's [question](Questioned).
    pub fn without_question(mut self) -> Self {
        self.words.retain(|word| word.state != Questioned);
        self
    }

    /// The pair without the words that were said at such positions.
    pub(crate) fn without_words(mut self, is_hidden: impl Fn(Position) -> bool) -> Self {
        self.words.retain(|word| !is_hidden(word.position));
        self
    }

    /// Whether the request at `request` was found to cross this pair, or has approved its draft.
    pub fn is_chosen_by(&self, request: Position) -> bool {
        self.remarks().contains(&Remark::Crossed { request })
    }

    /// Whether a list that stands had joined the two by `position`.
    pub fn holds_since(&self, position: Position) -> bool {
        self.standing()
            .any(|word| !word.is_suggestion() && word.position.precedes(position))
            || self.is_crossed_at(position)
    }

    /// Whether an erasure of one end, at `position`, takes the other end with it.
    pub fn is_followed_at(&self, position: Position) -> bool {
        self.is_surely_followed_at(position, LogIndex::MAX)
    }

    /// The same for a request that this ledger took at `seen`. Entries are lost only across a cold
    /// start, so a word from a time of doubt that came after the next one may be later than the
    /// request, whatever their positions.
    pub fn is_surely_followed_at(&self, position: Position, seen: LogIndex) -> bool {
        self.surely_before(position, seen).next().is_some() || self.is_crossed_at(position)
    }

    /// What must be noted, so that such a request is as sure once it comes back from a lost ledger.
    /// A retraction that returns with it may end a list's first word and spare its last, so both count.
    pub fn remarks_for_request(&self, request: Position, seen: LogIndex) -> Vec<Remark> {
        if self.remarks.is_empty() || self.is_crossed_at(request) {
            return Vec::new();
        }
        let words = self.surely_before(request, seen).collect_vec();
        let last_words = words.iter().rev().unique_by(|word| word.list.hash);
        let sure_anyway = self.surely_before(request, 0).collect_vec();
        let needed = words.first().into_iter().chain(last_words);
        let needed = needed.filter(|word| !sure_anyway.contains(word));
        let needed = needed
            .map(|word| (word.list.hash, word.position))
            .sorted()
            .dedup();
        needed
            .map(|(list, position)| Remark::Precedes {
                list,
                position,
                request,
            })
            .collect()
    }

    fn surely_before(
        &self,
        request: Position,
        seen: LogIndex,
    ) -> impl Iterator<Item = PatientLink> {
        let may_be_later = move |word: &PatientLink| {
            let (list, position) = (word.list.hash, word.position);
            let doubt = Remark::MadeInDoubt { list, position };
            let order = Remark::Precedes {
                list,
                position,
                request,
            };
            match self.remarks.iter().find(|(remark, _)| *remark == doubt) {
                _ if self.remarks().contains(&order) => false,
                Some(&(_, started_at)) => started_at > seen,
                None => seen != LogIndex::MAX && self.has_too_many_in_doubt(list),
            }
        };
        self.standing()
            .filter(move |word| word.is_followed_at(request) && !may_be_later(word))
    }
}
