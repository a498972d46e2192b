//! What a caller may do with links if it speaks only for its own hospital.
//!
//! It withdraws only its own lists, and restores only what it has withdrawn itself. What it is told
//! follows from its own lists too, or it could find out whom other hospitals have linked.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{Author, LinkState, PERSON_IDENTIFIERS_MAX, PatientLink, Pseudonym};
use tamsin_state::{Graph, Pair, ends};

use super::entry_builder::EntryBuilder;

/// The most identifiers that all hospitals' links may join together. The leader walks through a
/// person while it does nothing else, so even links that no erasure would follow need a bound.
const JOINED_IDENTIFIERS_MAX: usize = 16 * PERSON_IDENTIFIERS_MAX;

/// Who changes links.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub(super) author: Author,
    /// See [`LinkChange::is_limited`](tamsin_protocol::LinkChange::is_limited).
    pub(super) is_limited: bool,
}

impl Sender {
    /// Whether its `link` can put a chart beside an erased one with no draft. All that an index links to an erased
    /// chart's number waits with that number.
    pub(super) fn may_leave_carriers(self, link: &PatientLink) -> bool {
        self.is_limited || link.late
    }
}

impl EntryBuilder<'_> {
    /// Whether the list of `word` is the limited sender's own. That covers every limited caller at its
    /// hospital, so that a token can be replaced. Earlier releases marked no list as limited, so
    /// theirs go by the sender's name.
    fn is_own_list(&self, Sender { author, .. }: Sender, pair: &Pair, word: PatientLink) -> bool {
        if word.state == LinkState::Questioned {
            return false;
        } else if word.state == LinkState::Carried {
            return pair.evidence().all(|said| {
                said.is_limited && self.state.is_same_hospital(said.hospital, author.site)
            });
        }
        let is_own =
            |other: PatientLink| pair.is_limited(&other) || other.author.name == author.name;
        let mut words = pair
            .standing()
            .filter(|other| other.list.hash == word.list.hash);
        let mut senders = pair.senders(word);
        words.all(is_own) && senders.all(|site| self.state.is_same_hospital(site, author.site))
    }

    /// The person of `pseudonym`, as far as `sender` may know it. A limited sender knows its own lists,
    /// and what anybody at its hospital has said of a chart that the hospital holds.
    pub(super) fn person_known_to(
        &self,
        sender: Sender,
        graph: &Graph,
        pseudonym: Pseudonym,
    ) -> BTreeSet<Pseudonym> {
        if !sender.is_limited {
            let identities = self.state.identities_in(graph.clone(), Some(&self.erasing));
            let ways = identities.reach(pseudonym).ways_from(pseudonym, |_| true);
            let mut person = graph.reach(pseudonym, |link, _| !link.is_suggestion());
            person.extend(ways.into_iter().map(|[_, to]| to));
            return person;
        }
        let is_ours = |site| self.state.is_same_hospital(site, sender.author.site);
        let is_our_chart = |id| self.state.erasures().waiting_for(id).any(is_ours);
        graph.walk(pseudonym, |from, to| {
            let pair = graph.pair(ends(from, to));
            let is_of_our_chart = is_our_chart(from) || is_our_chart(to);
            let mut lists = pair.lists();
            lists.any(|word| {
                self.is_own_list(sender, &pair, word)
                    || is_of_our_chart && pair.senders(word).any(is_ours)
            })
        })
    }

    /// The places of those among these identifiers whose person has too many identifiers in `graph`.
    /// Limited links count only against their own hospital.
    pub(super) fn too_large(
        &self,
        sender: Sender,
        graph: &Graph,
        firsts: impl Iterator<Item = Option<Pseudonym>>,
    ) -> impl Iterator<Item = usize> {
        let counts = move |from, to| {
            let pair = graph.pair(ends(from, to));
            let mut words = pair.standing().filter(|word| !word.is_suggestion());
            words.any(|word| match sender.is_limited {
                true => self.is_own_list(sender, &pair, word),
                false => !pair.is_limited(&word) || self.is_own_list(sender, &pair, word),
            })
        };
        let (mut verdicts, mut large) = (BTreeMap::new(), BTreeSet::new());
        let mut is_too_large = move |first: Pseudonym| {
            if let Some(&verdict) = verdicts.get(&first) {
                return verdict;
            }
            let joined = (!large.contains(&first)).then(|| graph.person(first));
            let undecided = PERSON_IDENTIFIERS_MAX + 1..=JOINED_IDENTIFIERS_MAX;
            let person = match joined {
                Some(joined) if !undecided.contains(&joined.len()) => joined,
                _ => {
                    large.extend(joined.into_iter().flatten());
                    graph.walk(first, counts)
                }
            };
            let verdict = person.len() > PERSON_IDENTIFIERS_MAX;
            verdicts.extend(person.into_iter().map(|id| (id, verdict)));
            verdict
        };
        firsts.positions(move |first| first.is_some_and(&mut is_too_large))
    }

    /// Whether `sender` may overrule every withdrawal and cancellation on `pair`.
    pub(super) fn may_restore(&self, sender: Sender, pair: &Pair) -> bool {
        let is_own = |word: &PatientLink| {
            word.author.name == sender.author.name
                && self
                    .state
                    .is_same_hospital(word.author.site, sender.author.site)
        };
        !sender.is_limited || pair.words().iter().all(|word| word.holds() || is_own(word))
    }

    /// Whether a withdrawal keeps `sender` from making `link`. A limited caller's withdrawal bars other
    /// lists only for such callers at its hospital, since the rest must stay free to link the two.
    pub(super) fn bars(&self, sender: Sender, pair: &Pair, link: PatientLink) -> bool {
        let is_own = |word: PatientLink| {
            !word.holds()
                && self
                    .state
                    .is_same_hospital(word.author.site, sender.author.site)
        };
        pair.bars(link) || sender.is_limited && pair.summary().is_some_and(is_own)
    }

    /// Whether a limited caller at another hospital than the sender's has said `word`. Only the first
    /// of a caller's repeated withdrawals is marked, so that one speaks for the others.
    fn is_of_another_feed(&self, sender: Sender, pair: &Pair, word: &PatientLink) -> bool {
        let is_marked = |other: &PatientLink| {
            (other.author, other.state, other.list.hash)
                == (word.author, word.state, word.list.hash)
                && pair.is_limited(other)
        };
        let (here, there) = (sender.author.site, word.author.site);
        !self.state.is_same_hospital(here, there) && pair.words().iter().any(is_marked)
    }

    /// Whether a list is barred, but only by what other hospitals' limited callers have withdrawn.
    /// Those speak for their own hospitals, so the sender's is then taken for another list.
    pub(super) fn is_barred_only_by_other_feeds(
        &self,
        sender: Sender,
        links: &[PatientLink],
        pairs: &[Pair],
    ) -> bool {
        let has_no_other_retraction = |pair: &Pair| {
            let mut retractions = pair.words().iter().filter(|word| !word.holds());
            retractions.all(|word| self.is_of_another_feed(sender, pair, word))
        };
        std::iter::zip(links, pairs).any(|(link, pair)| pair.bars(*link))
            && pairs.iter().all(has_no_other_retraction)
    }

    /// Whether `pair` is full, and a limited caller that must not block `sender` has a part in that.
    /// A limited sender gets no further room on a pair on which it has withdrawn a list.
    pub(super) fn has_spare_room_for(&self, sender: Sender, pair: &Pair) -> bool {
        let is_own_withdrawal = |word: &PatientLink| {
            !word.holds()
                && self
                    .state
                    .is_same_hospital(word.author.site, sender.author.site)
        };
        let words = || pair.words().iter();
        pair.is_full()
            && match sender.is_limited {
                true => {
                    words().any(|word| self.is_of_another_feed(sender, pair, word))
                        && !words().any(is_own_withdrawal)
                }
                false => words().any(|word| pair.is_limited(word)),
            }
    }

    /// Whether `sender` may cancel the list of `word`.
    pub(super) fn may_cancel(&self, sender: Sender, word: &PatientLink) -> bool {
        !sender.is_limited || {
            let pair = self.links.pair(word.ends);
            match pair.list_of(word) {
                Some(standing) => self.is_own_list(sender, &pair, standing),
                None => word.author == sender.author,
            }
        }
    }

    /// What a limited `sender` cancels when it withdraws `named`: its own lists on those pairs. Those
    /// that it has cancelled already come again, so that a repeated call waits for the copies too.
    pub(super) fn own_lists(&self, sender: Sender, named: Vec<PatientLink>) -> Vec<PatientLink> {
        let on_pair = |link: PatientLink| {
            // The list may be in entries that the ledger has lost.
            let lost = self.state.is_in_doubt().then_some(link);
            let words = self.links.pair(link.ends).words().to_vec();
            words.into_iter().chain(lost)
        };
        let words = named.into_iter().flat_map(on_pair);
        let own = words.filter(|word| self.may_cancel(sender, word));
        own.unique_by(|word| (word.ends, word.list.hash)).collect()
    }
}
