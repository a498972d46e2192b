//! The reference model of which links hold.
//!
//! A *word* is what one call said of one pair of identifiers. A pair holds while the word of any
//! list *stands*. A withdrawal fells every list, a cancellation fells its own, and only a restoration
//! that truly came later overrules either.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{
    Identifier, LinkAction, LinkChange, LinkState, Linked, ListMark, PairRemark, PatientLink,
    Position, Pseudonym, Remark, Tag,
};
use tamsin_state::State;

use crate::Patients;
use crate::chronology::Moment;
use crate::persons::{LinkViolation, Verdict, forbid};

pub(crate) type Ends = [Pseudonym; 2];

/// Whether one word is before another.
type Order = fn(&Word, &Word) -> bool;

const TRUE: Order = |one, other| one.at.is_before(other.at);
/// The order in which a ledger has to take two words.
const SHOWN: Order = |one, other| one.at.is_shown_before(other.at);
/// The true order, but for a step from a retraction to a restoration, or from that to a plain list,
/// which nothing shows.
const CLEAR: Order =
    |one, other| TRUE(one, other) && !(REOPENS(one, other) && one.at.is_blurred_with(other.at));
/// The true order, and its reverse where such a step seems to have been made.
const POSSIBLE: Order =
    |one, other| TRUE(one, other) || (REOPENS(one, other) && other.at.is_inverted_with(one.at));
const REOPENS: Order = |one, other| match other.state {
    LinkState::Restored => one.is_retraction(),
    LinkState::Made | LinkState::Carried | LinkState::Questioned => {
        one.state == LinkState::Restored
    }
    LinkState::Withdrawn | LinkState::Cancelled => false,
};

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Word {
    state: LinkState,
    /// The list that it makes, restores or cancels.
    list: Patients,
    pub at: Moment,
    /// Whether an end was erased when it was said.
    pub late: bool,
    /// Whether it cancelled the pair's last list, after which only a restoration joins the two.
    closes: bool,
    /// Whether it is a restoration from a time of doubt, or a plain list of such a time that stood
    /// through one. No clock excuses its silent loss.
    is_guarded: bool,
}

impl Word {
    fn is_retraction(&self) -> bool {
        matches!(self.state, LinkState::Withdrawn | LinkState::Cancelled)
    }

    /// Whether it is a retraction that concerns the list of `word`.
    fn is_against(&self, word: &Word) -> bool {
        self.state == LinkState::Withdrawn || (self.is_retraction() && self.list == word.list)
    }

    /// How the ledger's remarks name it.
    fn name(&self) -> ([u8; 4], Position) {
        (ListMark::hash_of(self.list.pseudonyms()), self.at.position)
    }

    /// Whether it surely stands in a ledger that has these `words` and `remarks` on its pair, or
    /// only as a draft. Nothing if it has fallen.
    fn shown(&self, words: &[Word], remarks: &[Remark]) -> Option<bool> {
        if remarks.is_empty() {
            return self.stands(words, SHOWN).then_some(true);
        }
        let is_noted = |one: &Word, other: &Word| {
            let ((list, position), retraction) = (other.name(), one.at.position);
            let remark = Remark::Outlasts {
                list,
                position,
                retraction,
            };
            one.is_retraction() && remarks.contains(&remark)
        };
        let is_before = |one: &Word, other: &Word| {
            SHOWN(one, other) || (is_noted(one, other) && (SHOWN(one, self) || is_noted(one, self)))
        };
        if self.stands(words, is_before) {
            return Some(true);
        }
        let (list, position) = self.name();
        let is_unopposed = remarks.contains(&Remark::Unopposed { list, position })
            && !remarks.contains(&Remark::TakenBack { list, position });
        let counts = |other: &Word| match (self.state, other.state) {
            (LinkState::Made, LinkState::Cancelled) if other.list == self.list => true,
            _ => !other.is_retraction() || SHOWN(other, self),
        };
        let earlier = Vec::from_iter(words.iter().copied().filter(counts));
        (is_unopposed && self.stands(&earlier, is_before)).then_some(false)
    }

    /// Whether it joins its pair, in spite of the other `words` on that.
    fn stands(&self, words: &[Word], is_before: impl Fn(&Word, &Word) -> bool) -> bool {
        use LinkState::{Cancelled, Made, Restored, Withdrawn};
        let is_reopened = |closed: &Word| {
            let mut restorations = words.iter().filter(|word| word.state == Restored);
            restorations.any(|word| is_before(closed, word) && is_before(word, self))
        };
        let is_felled_by = |other: &Word| match (self.state, other.state) {
            (_, LinkState::Carried | LinkState::Questioned) => {
                unreachable!("charts have a model of their own")
            }
            (_, Made | Restored) => false,
            (Restored, Cancelled) if other.list != self.list => false,
            (Restored, _) => !is_before(other, self),
            (_, Withdrawn) => !is_reopened(other),
            (_, Cancelled) if other.list == self.list => true,
            (_, Cancelled) => other.closes && !is_before(self, other) && !is_reopened(other),
        };
        !self.is_retraction() && !words.iter().any(is_felled_by)
    }
}

/// A word that the ledger has on a pair.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub link: PatientLink,
    pub word: Word,
    /// When this history got it, as a [`Moment::order`].
    pub since: u64,
    /// The same for the last cold start before that.
    pub started: u64,
    /// When it stood again after it had fallen, because a restoration had returned. Otherwise zero.
    pub revived: u64,
    /// False if it stands only as a draft, against a retraction that may be the later word.
    is_sure: bool,
}

/// A call that a site has sent.
struct Sent {
    state: LinkState,
    list: Patients,
    pairs: BTreeSet<Ends>,
    at: Moment,
}

#[derive(Default)]
pub(crate) struct Links {
    /// By the tag that each was given.
    calls: BTreeMap<Tag, Sent>,
    /// Every word in any history.
    words: BTreeMap<(Ends, Tag), Word>,
    /// The retractions that a ledger has said again, in any history, by the position of the repeat.
    repeats: BTreeMap<(Ends, Tag, Position), Word>,
    /// For each restoration, the words on its pair that its own ledger had been told.
    seen: BTreeMap<(Ends, Tag), BTreeSet<Tag>>,
    /// The words that this history has been told.
    told: BTreeMap<Ends, BTreeSet<Tag>>,
    /// Those that it has written, and those of them that stand.
    written: BTreeMap<Ends, Vec<Standing>>,
    standing: BTreeMap<Ends, Vec<Standing>>,
    /// The remarks on the order of those words, each with when it was written. They say how the
    /// ledger must read the positions, and what stands by them is still judged by the true order.
    remarks: BTreeMap<Ends, Vec<(u64, Remark)>>,
    /// The positions of the words whose order a ledger has noted, as it does while any hospital is away.
    ordered: BTreeSet<(Ends, Position)>,
    /// The history that first wrote each of those remarks.
    first_noted: BTreeMap<(Ends, Remark), u32>,
    /// For each retraction, the words on its pair that its own ledger had written.
    opposed: BTreeMap<(Ends, Tag), Vec<Word>>,
    /// The words that were first written since the hubs last started cold.
    fresh: BTreeMap<Ends, Vec<Word>>,
    /// When that was, as a [`Moment::order`].
    started: u64,
    /// Whether a withdrawal has overruled a later restoration, for want of a clear order.
    pub lost_restoration: bool,
    /// Whether a restoration has overruled a later withdrawal, because their order was inverted.
    pub lost_withdrawal: bool,
}

impl Links {
    /// Numbers a call in the place of its author's name, so that each word can be traced to its call.
    pub fn send(&mut self, change: &mut LinkChange, now: Moment) {
        change
            .author
            .0
            .copy_from_slice(&now.order.to_be_bytes()[2..]);
        let named = |lists: &[Vec<Identifier>]| {
            assert_eq!(lists.len(), 1, "simulated clients send one list at a time");
            let pairs = pairs(lists);
            (ends_of(pairs.iter()), pairs)
        };
        let (state, (list, pairs)) = match &change.action {
            LinkAction::Add(lists) | LinkAction::AddForErasure(lists) => {
                (LinkState::Made, named(lists))
            }
            LinkAction::Restore(lists) => (LinkState::Restored, named(lists)),
            LinkAction::Withdraw(lists) => (LinkState::Withdrawn, named(lists)),
            LinkAction::Cancel(links) => {
                let list = self.calls[&links[0].author.name].list;
                let pairs = links.iter().map(|link| link.ends).collect();
                (LinkState::Cancelled, (list, pairs))
            }
            LinkAction::Assert(_) => unreachable!("charts have a model of their own"),
            LinkAction::Long(..) | LinkAction::Report(..) => {
                unreachable!("simulated requests fit one call")
            }
        };
        let sent = Sent {
            state,
            list,
            pairs,
            at: now,
        };
        self.calls.insert(change.author, sent);
    }

    /// A reply must be true, and what it confirms must be on the site's disk.
    pub fn confirm(
        &self,
        call: Tag,
        reply: &Linked,
        saved: &[PatientLink],
        ever_erased: Patients,
        now: Moment,
    ) -> Verdict {
        let sent = &self.calls[&call];
        let (state, pairs) = (sent.state, &sent.pairs);
        // The hub may have taken the call at any moment between its sending and its reply.
        let written = pairs.iter().filter_map(|ends| self.written.get(ends));
        let remarks = pairs.iter().filter_map(|ends| self.remarks.get(ends));
        let changes = written.flatten().map(|each| each.since);
        let changes = changes.chain(remarks.flatten().map(|&(since, _)| since));
        let meanwhile = changes.filter(|&since| since > sent.at.order);
        let was_refused = !reply.withdrawn.is_empty();
        let is_true = meanwhile.chain([sent.at.order]).any(|order| {
            // A link that may be a draft may be refused too.
            let is_unclear = |each: &Standing| was_refused && self.is_contested(each);
            let mut pairs = pairs.iter().filter(|_| state == LinkState::Made);
            pairs.any(|&ends| self.bars(ends, sent, order, is_unclear)) == was_refused
        });
        if sent.at.history == now.history && !is_true {
            return Err(LinkViolation::WrongReply(ends_of(pairs.iter())));
        }
        // A repeat needs no word of its own if it is a plain link, or has nobody left to erase.
        let is_kept = |ends: Ends| {
            let is_spent =
                state == LinkState::Restored && ends.iter().all(|&end| ever_erased.has(end));
            (state == LinkState::Made || is_spent || self.words.contains_key(&(ends, call)))
                && saved.iter().any(|link| link.ends == ends)
        };
        let confirmed = pairs.iter().filter(|_| reply.withdrawn.is_empty());
        let unkept = confirmed.filter(|&&ends| !is_kept(ends));
        forbid(ends_of(unkept), LinkViolation::NotDurable)
    }

    pub fn start_cold(&mut self, order: u64) {
        self.started = order;
        self.fresh.clear();
    }

    pub fn roll_back(&mut self) {
        self.told.clear();
        self.written.clear();
        self.standing.clear();
        self.remarks.clear();
    }

    /// The ledger writes `remarks`. One that says that a word is later than a retraction must be true.
    /// Only one that returns from lost entries revives a word.
    pub fn note(&mut self, remarks: &[PairRemark], now: Moment) -> Verdict {
        let since = now.order;
        for &PairRemark { ends, remark } in remarks {
            if let Remark::Unopposed { position, .. } | Remark::RetractedInDoubt { position, .. } =
                remark
            {
                self.ordered.insert((ends, position));
            }
            let favoured = match remark {
                Remark::Outlasts {
                    list,
                    position,
                    retraction,
                } => {
                    let repeats = self.repeats.iter().filter(|(name, _)| name.0 == ends);
                    let words = self.all_words(ends).map(|(_, word)| word);
                    let words = Vec::from_iter(words.chain(repeats.map(|(_, word)| word)));
                    let is_older = |word: &Word| {
                        let mut named = words.iter().filter(|it| it.at.position == retraction);
                        named.any(|it| it.is_retraction() && TRUE(it, word))
                    };
                    let mut named = words.iter().filter(|word| word.name() == (list, position));
                    if !named.any(|word| is_older(word)) {
                        return Err(LinkViolation::Lost(ends.into_iter().collect()));
                    }
                    Some(list)
                }
                Remark::Overruled { list, .. } | Remark::Precedes { list, .. } => Some(list),
                Remark::Unopposed { .. } | Remark::TakenBack { .. } => None,
                _ => continue,
            };
            let first = self.first_noted.entry((ends, remark));
            let has_returned = *first.or_insert(now.history) < now.history && favoured.is_some();
            self.remarks.entry(ends).or_default().push((since, remark));
            if self.written.contains_key(&ends) {
                let mut standing = self.standing_after(ends, since, has_returned);
                for each in &mut standing {
                    if has_returned && Some(each.word.name().0) == favoured {
                        each.revived = since;
                    }
                }
                self.standing.insert(ends, standing);
            }
        }
        Ok(())
    }

    /// Whether it may meet a word that it has not seen as a draft, rather than by the clocks.
    fn is_ordered(&self, ends: Ends, word: &Word) -> bool {
        word.at.in_doubt || self.ordered.contains(&(ends, word.at.position))
    }

    fn is_fresh(&self, ends: Ends, word: &Word) -> bool {
        self.fresh.get(&ends).is_some_and(|all| all.contains(word))
    }

    /// The words and the remarks that this history had on a pair by `order`.
    fn said_by(&self, ends: Ends, order: u64) -> (Vec<Word>, Vec<Remark>) {
        let written = self.written.get(&ends).into_iter().flatten();
        let words = written.filter_map(|each| (each.since <= order).then_some(each.word));
        let remarks = self.remarks.get(&ends).into_iter().flatten();
        let remarks = remarks.filter_map(|&(since, remark)| (since <= order).then_some(remark));
        (words.collect(), remarks.collect())
    }

    /// Those of the words that stood then.
    fn standing_at(&self, ends: Ends, order: u64) -> Vec<Standing> {
        let (words, remarks) = self.said_by(ends, order);
        let written = self.written.get(&ends).into_iter().flatten();
        let standing = written
            .filter(|each| each.since <= order)
            .filter_map(|&each| {
                let is_sure = each.word.shown(&words, &remarks)?;
                Some(Standing { is_sure, ..each })
            });
        standing.collect()
    }

    /// The same after the change at `since`, with when each was revived.
    fn standing_after(&self, ends: Ends, since: u64, has_returned: bool) -> Vec<Standing> {
        let mut standing = self.standing_at(ends, since);
        for each in standing.iter_mut().filter(|each| each.since < since) {
            let mut before = self.standing.get(&ends).into_iter().flatten();
            each.revived = match before.find(|it| it.since == each.since) {
                Some(known) if known.is_sure >= each.is_sure => known.revived,
                _ if has_returned => since,
                _ => 0,
            };
        }
        standing
    }

    /// Whether what a pair had by `order` keeps a plain list, `sent` after that, from standing. It
    /// does if every word that stands is only a draft, or `is_unclear`.
    fn bars(
        &self,
        ends: Ends,
        sent: &Sent,
        order: u64,
        is_unclear: impl Fn(&Standing) -> bool,
    ) -> bool {
        let position = Position {
            epoch: u32::MAX,
            tick: u64::MAX,
        };
        let (mut words, remarks) = self.said_by(ends, order);
        words.push(Word {
            state: LinkState::Made,
            list: sent.list,
            at: Moment {
                order: u64::MAX,
                position,
                ..sent.at
            },
            late: false,
            closes: false,
            is_guarded: false,
        });
        let standing = self.standing_at(ends, order);
        let is_draft = |each: &Standing| !each.is_sure || is_unclear(each);
        let mut of_list = words.iter().filter(|word| word.list == sent.list);
        (!standing.is_empty() && standing.iter().all(is_draft))
            || !of_list.any(|word| word.shown(&words, &remarks).is_some())
    }

    /// The ledger writes `link`, for the first time or because a site gave it back.
    pub fn write(&mut self, link: PatientLink, erased: Patients, now: Moment) -> Verdict {
        let (both, call) = (Patients::from_iter(link.ends), link.author.name);
        let said = self.calls.get(&call);
        let said = said.filter(|sent| sent.pairs.contains(&link.ends) && sent.state == link.state);
        let &Sent { state, list, .. } = said.ok_or(LinkViolation::Lost(both))?;
        let late = !(both & erased).is_empty();
        let at = Moment {
            position: link.position,
            ..now
        };
        let standing = self.standing.get(&link.ends).into_iter().flatten();
        let (own, others): (Vec<&Standing>, Vec<_>) = standing.partition(|it| it.word.list == list);
        let is_restored = state == LinkState::Restored
            || (state == LinkState::Made
                && others.iter().any(|it| it.word.state == LinkState::Restored));
        let new = Word {
            state,
            list,
            at,
            late,
            closes: others.is_empty(),
            is_guarded: is_restored && at.in_doubt,
        };
        let word = *self.words.entry((link.ends, call)).or_insert(new);
        if state == LinkState::Restored && word.at == at {
            let told = self.told.get(&link.ends).cloned().unwrap_or_default();
            self.seen.insert((link.ends, call), told);
        }
        let written = self.written.get(&link.ends).map_or(&[][..], Vec::as_slice);
        if word.is_retraction() && word.at == at {
            let opposed = written.iter().map(|each| each.word).collect();
            self.opposed.insert((link.ends, call), opposed);
        }
        // No clock excuses a returned retraction that fells a restoration from after the cold start.
        let has_lost_order =
            word.is_retraction() && word.at != at && !self.is_fresh(link.ends, &word);
        let stood = own.iter().chain(&others).map(|each| each.word);
        let must_stand = Vec::from_iter(stood.filter(|word| {
            let is_restoration = word.state == LinkState::Restored && word.is_guarded;
            has_lost_order && is_restoration && self.is_fresh(link.ends, word)
        }));
        let was_taken_back = own.is_empty() && written.iter().any(|it| it.word.list == list);
        let is_joined = !(own.is_empty() && others.is_empty());
        let is_too_late = match state {
            LinkState::Withdrawn => late,
            // A list that was taken back before has led to no erasure, whatever another list did.
            LinkState::Cancelled => (both - erased).is_empty() && is_joined && !was_taken_back,
            LinkState::Made | LinkState::Restored | LinkState::Carried | LinkState::Questioned => {
                false
            }
        };
        if word.at == at && is_too_late {
            return Err(LinkViolation::UndoesErasure(both));
        }
        let fresh = self.fresh.entry(link.ends).or_default();
        let is_overruled = |later: &Word| match later.state {
            LinkState::Cancelled => later.list == list && own.is_empty(),
            LinkState::Withdrawn => !is_joined,
            LinkState::Made | LinkState::Restored | LinkState::Carried | LinkState::Questioned => {
                false
            }
        };
        let has_returned = word.at != at && state == LinkState::Restored;
        let must_fall = has_returned && fresh.iter().any(is_overruled);
        if word.at == at {
            fresh.push(word);
        }
        let word = if word.at.position == link.position {
            word
        } else {
            self.repeat(link, word, new)
                .ok_or(LinkViolation::Lost(both))?
        };
        let (written, since) = (self.written.entry(link.ends).or_default(), now.order);
        written.push(Standing {
            link,
            word,
            since,
            started: self.started,
            revived: 0,
            is_sure: true,
        });
        let standing = self.standing_after(link.ends, since, has_returned);
        let still_stands = |word: &Word| {
            standing
                .iter()
                .any(|it| it.is_sure && it.word.list == word.list)
        };
        if !must_stand.iter().all(still_stands) {
            return Err(LinkViolation::Lost(both));
        }
        // No clock excuses a returned restoration that overrules a word from after the cold start.
        if must_fall && standing.iter().any(|each| each.link == link) {
            return Err(LinkViolation::Lost(both));
        }
        self.standing.insert(link.ends, standing);
        self.told.entry(link.ends).or_default().insert(call);
        self.check(link.ends)
    }

    /// The word that `link` is, which has another position than when it was `first` written. A ledger
    /// may say a retraction `anew` only to put it past a restoration that is truly earlier, and
    /// that is about to return.
    fn repeat(&mut self, link: PatientLink, first: Word, anew: Word) -> Option<Word> {
        let name = (link.ends, link.author.name, link.position);
        if let Some(&known) = self.repeats.get(&name) {
            return Some(known);
        }
        let mut words = self
            .words
            .iter()
            .filter(|((ends, _), _)| *ends == link.ends);
        let is_needed = words.any(|(_, word)| {
            word.state == LinkState::Restored
                && word.at.history < first.at.history
                && word.at.is_shown_before(anew.at)
                && first.at.is_shown_before(word.at)
        });
        (first.is_retraction() && is_needed).then(|| *self.repeats.entry(name).or_insert(anew))
    }

    /// The `ledger` itself must say that exactly the standing lists join each pair.
    pub fn compare(&self, ledger: &State) -> Verdict {
        let differs = |(ends, standing): &(&Ends, &Vec<Standing>)| {
            let list = |link: &PatientLink| self.calls[&link.author.name].list.0;
            let theirs = BTreeSet::from_iter(ledger.lists_joining(**ends).iter().map(list));
            theirs != standing.iter().map(|each| each.word.list.0).collect()
        };
        let differing = self.standing.iter().filter(differs).map(|(ends, _)| ends);
        forbid(ends_of(differing), LinkViolation::Lost)
    }

    /// A site has shown the ledger these links, or has had every chance to.
    pub fn show(&mut self, links: &[PatientLink]) -> Verdict {
        for link in links {
            let told = self.told.entry(link.ends).or_default();
            told.insert(link.author.name);
        }
        links.iter().try_for_each(|link| self.check(link.ends))
    }

    /// Of all that the ledger was told, those words must stand that do so in the true order.
    fn check(&mut self, ends: Ends) -> Verdict {
        let lost = LinkViolation::Lost(ends.into_iter().collect());
        let standing = self.standing.get(&ends).ok_or(lost.clone())?;
        let told = Vec::from_iter(self.told[&ends].iter().map(|&tag| self.words[&(ends, tag)]));
        for word in &told {
            let is_copy = |each: &Standing| {
                let name = |word: &Word| (word.state, word.list, word.at.position);
                name(&each.word) == name(word)
            };
            let kept = standing.iter().find(|each| is_copy(each));
            let is_kept = kept.is_some();
            // Another word that stands may speak for it, as a link or in a draft.
            let speaks =
                |each: &Standing| word.state == LinkState::Made || each.word.list == word.list;
            let may_fall = || !word.is_guarded || standing.iter().any(speaks);
            let was_opposed = |&call: &Tag| {
                let opposed = self.opposed.get(&(ends, call));
                self.words[&(ends, call)].is_against(word)
                    && opposed.is_some_and(|all| all.contains(word))
            };
            let may_be_draft =
                || self.is_ordered(ends, word) && !self.told[&ends].iter().any(was_opposed);
            match is_kept {
                _ if is_kept == word.stands(&told, TRUE) => {}
                true if kept.is_some_and(|kept| !kept.is_sure) && may_be_draft() => {}
                false if !word.stands(&told, CLEAR) && may_fall() => self.lost_restoration = true,
                true if word.stands(&told, POSSIBLE) => self.lost_withdrawal = true,
                _ => return Err(lost),
            }
        }
        Ok(())
    }

    /// Every word on a pair in any history, with its call.
    fn all_words(&self, ends: Ends) -> impl Iterator<Item = (Tag, &Word)> {
        let words = self.words.range((ends, Tag::default())..);
        words.map_while(move |(&(found, call), word)| (found == ends).then_some((call, word)))
    }

    /// Whether a word that the ledger lets stand does so in the true order too.
    pub fn truly_stands(&self, Standing { link, word, .. }: &Standing) -> bool {
        let told = self.told[&link.ends].iter();
        let told = Vec::from_iter(told.map(|&call| self.words[&(link.ends, call)]));
        word.stands(&told, TRUE)
    }

    /// Whether it stands only as a draft, or through a restoration that had not seen a retraction from
    /// a time of doubt which this history has been told. A restoration since the last cold start is
    /// later than any of those.
    pub fn is_contested(
        &self,
        Standing {
            link,
            word,
            is_sure,
            ..
        }: &Standing,
    ) -> bool {
        if !is_sure {
            return true;
        } else if word.state == LinkState::Restored && self.is_fresh(link.ends, word) {
            return false;
        }
        let has_missed = |call: Tag| {
            let own = self.seen.get(&(link.ends, link.author.name));
            let mut seen = self.seen.iter().filter(|((ends, _), _)| *ends == link.ends);
            match own {
                Some(own) => !own.contains(&call),
                None => seen.any(|(&(_, restoration), seen)| {
                    let restoration = self.words[&(link.ends, restoration)];
                    !seen.contains(&call)
                        && restoration.at.history != self.words[&(link.ends, call)].at.history
                }),
            }
        };
        self.all_words(link.ends).any(|(call, other)| {
            let is_told = self.told[&link.ends].contains(&call);
            other.is_against(word)
                && is_told
                && self.is_ordered(link.ends, other)
                && has_missed(call)
        })
    }

    /// Each word that stands, once from each end.
    pub fn ways(&self) -> impl Iterator<Item = (Ends, Standing)> {
        let standing = self.standing.values().flatten();
        standing.flat_map(|&each| {
            let [one, other] = each.link.ends;
            [([one, other], each), ([other, one], each)]
        })
    }

    /// Whether `link` is the first word that stands for its list, and so the one that a draft shows.
    pub fn is_first_of_list(&self, link: &PatientLink) -> bool {
        let list = self.calls[&link.author.name].list;
        let standing = self.standing.get(&link.ends).into_iter().flatten();
        let of_list = standing.filter(|each| each.word.list == list);
        let first = of_list.min_by_key(|each| each.link.position);
        first.is_some_and(|first| first.link.author == link.author)
    }
}

fn ends_of<'a>(pairs: impl Iterator<Item = &'a Ends>) -> Patients {
    pairs.flatten().copied().collect()
}

fn pairs(lists: &[Vec<Identifier>]) -> BTreeSet<Ends> {
    let mut pairs = BTreeSet::new();
    for list in lists {
        for one in list {
            let with_each = list.iter().map(|other| [one.pseudonym, other.pseudonym]);
            pairs.extend(with_each.filter(|[lesser, greater]| lesser < greater));
        }
    }
    pairs
}
