//! The reference model of which links hold.
//!
//! A *word* is what one call said of one pair of identifiers. Of the words that a ledger has been
//! told, the truly latest withdrawal or restoration stands, or else the truly first link.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Identifier, LinkAction, LinkChange, Linked, PatientLink, Pseudonym, Tag};

use crate::Patients;
use crate::chronology::Moment;
use crate::persons::{LinkViolation, Verdict, forbid};

pub(crate) type Ends = [Pseudonym; 2];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Link,
    Restore,
    Withdraw,
    Cancel,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Word {
    kind: Kind,
    pub at: Moment,
    /// Whether an end was erased when it was said.
    pub late: bool,
}

impl Word {
    pub fn holds(self) -> bool {
        matches!(self.kind, Kind::Link | Kind::Restore)
    }
}

/// The word that the ledger has on a pair.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub link: PatientLink,
    pub word: Word,
    /// When this history got it, as a [`Moment::order`].
    pub since: u64,
}

#[derive(Default)]
pub(crate) struct Links {
    /// Each call that a site has sent, by the tag that it was given, with the time of sending.
    calls: BTreeMap<Tag, (Kind, BTreeSet<Ends>, Moment)>,
    /// Every word in any history.
    words: BTreeMap<(Ends, Tag), Word>,
    /// The words that this history has been told.
    told: BTreeMap<Ends, BTreeSet<Tag>>,
    pub standing: BTreeMap<Ends, Standing>,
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
        let (kind, pairs) = match &change.action {
            LinkAction::Add(lists) => (Kind::Link, pairs(lists)),
            LinkAction::Restore(lists) => (Kind::Restore, pairs(lists)),
            LinkAction::Withdraw(lists) => (Kind::Withdraw, pairs(lists)),
            LinkAction::Cancel(links) => (Kind::Cancel, links.iter().map(|l| l.ends).collect()),
        };
        self.calls.insert(change.author, (kind, pairs, now));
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
        let (kind, pairs, sent) = &self.calls[&call];
        let standing = || pairs.iter().filter_map(|ends| self.standing.get(ends));
        let is_settled = sent.history == now.history && standing().all(|s| s.since < sent.order);
        let is_refused = *kind == Kind::Link && standing().any(|s| !s.word.holds());
        if is_settled && is_refused == reply.withdrawn.is_empty() {
            return Err(LinkViolation::WrongReply(ends_of(pairs.iter())));
        }
        // A repeat needs no word of its own if it is a plain link, or has nobody left to erase.
        let is_kept = |ends: Ends| {
            let is_spent = *kind == Kind::Restore && ends.iter().all(|&end| ever_erased.has(end));
            (*kind == Kind::Link || is_spent || self.words.contains_key(&(ends, call)))
                && saved.iter().any(|link| link.ends == ends)
        };
        let confirmed = pairs.iter().filter(|_| reply.withdrawn.is_empty());
        let unkept = confirmed.filter(|&&ends| !is_kept(ends));
        forbid(ends_of(unkept), LinkViolation::NotDurable)
    }

    pub fn roll_back(&mut self) {
        self.told.clear();
        self.standing.clear();
    }

    /// The ledger writes `link`, for the first time or because a site gave it back.
    pub fn write(&mut self, link: PatientLink, erased: Patients, now: Moment) -> Verdict {
        let (both, call) = (Patients::from_iter(link.ends), link.author.name);
        let said = self.calls.get(&call);
        let said = said.filter(|(_, pairs, _)| pairs.contains(&link.ends));
        let &(kind, ..) = said.ok_or(LinkViolation::Lost(both))?;
        let late = !(both & erased).is_empty();
        let at = Moment {
            position: link.position,
            ..now
        };
        let word = *self
            .words
            .entry((link.ends, call))
            .or_insert(Word { kind, at, late });
        let since = now.order;
        let before = self
            .standing
            .insert(link.ends, Standing { link, word, since });
        self.told.entry(link.ends).or_default().insert(call);
        let is_too_late = match kind {
            Kind::Withdraw => late,
            Kind::Cancel => (both - erased).is_empty() && before.is_some_and(|b| b.word.holds()),
            Kind::Link | Kind::Restore => false,
        };
        match () {
            _ if word.at == at && is_too_late => Err(LinkViolation::UndoesErasure(both)),
            _ if word.holds() != link.holds() => Err(LinkViolation::Lost(both)),
            _ => self.check(link.ends),
        }
    }

    /// A site has shown the ledger these links, or has had every chance to.
    pub fn show(&mut self, links: &[PatientLink]) -> Verdict {
        links.iter().try_for_each(|link| {
            let told = self.told.entry(link.ends).or_default();
            told.insert(link.author.name);
            self.check(link.ends)
        })
    }

    /// The ledger must have the word that stands.
    fn check(&mut self, ends: Ends) -> Verdict {
        let lost = LinkViolation::Lost(ends.into_iter().collect());
        let kept = self.standing.get(&ends).ok_or(lost.clone())?.word;
        let told = self.told[&ends].iter().map(|&tag| self.words[&(ends, tag)]);
        let (links, decisions): (Vec<_>, Vec<_>) = told.partition(|word| word.kind == Kind::Link);
        let Some(last) = decisions.iter().max_by_key(|word| word.at.order) else {
            let is_first = !links.iter().any(|word| word.at.is_clearly_before(kept.at));
            return is_first.then_some(()).ok_or(lost);
        };
        let is_blurred = |word: &Word| word.at.is_blurred_with(last.at);
        let is_inverted = |word: &Word| word.holds() && word.at.is_inverted_with(last.at);
        match (kept.kind, last.holds()) {
            (Kind::Link, _) => return Err(lost),
            _ if kept.holds() == last.holds() => {}
            (_, true) if decisions.iter().any(is_blurred) => self.lost_restoration = true,
            (_, false) if decisions.iter().any(is_inverted) => self.lost_withdrawal = true,
            _ => return Err(lost),
        }
        Ok(())
    }

    /// Each link that holds, once from each end.
    pub fn ways(&self) -> impl Iterator<Item = (Ends, Standing)> {
        let holding = self.standing.iter().filter(|(_, each)| each.word.holds());
        holding.flat_map(|(&[one, other], &each)| [([one, other], each), ([other, one], each)])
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
