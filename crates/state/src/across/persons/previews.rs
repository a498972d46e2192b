//! What the links say of a person beyond one erasure: whom a request would erase, and what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use tamsin_protocol::{
    Author, DRAFTS_NAMED_MAX, Finding, LinkState, ListMark, PatientLink, Preview, Pseudonym,
    Relation, Remainder, SiteId, Tag, Vocabulary,
};

use super::outlooks::Holds;
use crate::erasures::{Hold, Located};
use crate::identities::stated::Identities;
use crate::persons::links::Carrier;
use crate::{EarlierSteps, Erasure, Reached, State, ends};

/// A [`Remainder`] lists this many erasures. One reply may have 50,000.
const LISTED_MAX: usize = 4;

/// One answer has no more previews once their persons have this many identifiers and links. The
/// site then asks for the rest.
const PREVIEW_WORK_MAX: usize = 200_000;

/// Finds remainders, and follows the links of each person only once.
pub(crate) struct Remainders<'a> {
    state: &'a State,
    found: BTreeMap<Pseudonym, Rc<Remainder>>,
    /// The answers of [`Self::was_held`] so far.
    held: BTreeMap<Pseudonym, bool>,
    holds: Option<Holds<'a>>,
}

impl<'a> Remainders<'a> {
    pub(crate) fn new(state: &'a State) -> Self {
        let (found, held, holds) = Default::default();
        Self {
            state,
            found,
            held,
            holds,
        }
    }

    /// The hospitals that `erased` waits for because other requests are erasing their records.
    pub(crate) fn awaited_elsewhere(&mut self, erased: Located) -> BTreeSet<SiteId> {
        if self.state.erasures.hold_of(erased) != Some(Hold::LinkedErasure) {
            return BTreeSet::new();
        }
        let holds = self.holds.get_or_insert_with(|| Holds::new(self.state));
        holds.awaited(erased.pseudonym)
    }

    /// What is left of the person beyond these `erased` identifiers.
    pub(crate) fn of(&mut self, erased: impl Iterator<Item = Pseudonym>) -> Remainder {
        let own = erased.collect_vec();
        let parts = own.iter().filter_map(|&pseudonym| self.around(pseudonym));
        let parts = parts.collect_vec();
        let distinct = parts.iter().unique_by(|part| Rc::as_ptr(part));
        let open = distinct
            .clone()
            .flat_map(|part| part.unfinished.iter().copied());
        Remainder {
            drafts: first_few(
                DRAFTS_NAMED_MAX,
                distinct.flat_map(|part| part.drafts.clone()),
            ),
            unfinished: first_few(LISTED_MAX, open.filter(|member| !own.contains(member))),
            found: own
                .iter()
                .any(|&id| self.was_held(id) || self.was_carried(id)),
        }
    }

    /// Whether `pseudonym` has links, and a hospital has held any erased identifier of its person. A
    /// chart that merely shares a number with it may be a stranger's, and does not count.
    fn was_held(&mut self, pseudonym: Pseudonym) -> bool {
        if !self
            .found
            .get(&pseudonym)
            .is_some_and(|around| around.found)
        {
            return false;
        } else if let Some(&known) = self.held.get(&pseudonym) {
            return known;
        }
        let (graph, erasures) = (self.state.persons.links.graph(), &self.state.erasures);
        let person = graph.walk(pseudonym, |_, to| erasures.get(to).is_some());
        let was_held = person.iter().any(|&member| self.state.had_records(member));
        self.held
            .extend(person.into_iter().map(|member| (member, was_held)));
        was_held
    }

    /// Whether `number` was asked for, and a hospital has since purged a chart that carries it. A request
    /// for that chart by name joins it to no person, as an approval of its draft would have.
    fn was_carried(&self, number: Pseudonym) -> bool {
        let (state, erasures) = (self.state, &self.state.erasures);
        let is_near_records = self.found.get(&number).is_some_and(|around| around.found);
        if !is_near_records || state.vocabulary() == Vocabulary::FIRST {
            return false;
        }
        let is_due = |own: &Erasure| own.asked && own.outcome != Some(Finding::NotFound);
        let Some(own) = erasures.get(number).filter(is_due) else {
            return false;
        };
        let (graph, begun) = (
            state.persons.links.graph(),
            state.persons.start_of_list(own.position),
        );
        state.persons.links.neighbours(number).any(|chart| {
            let is_later = |other: Erasure| begun.precedes(other.position);
            let is_current = |said: &Carrier| !said.is(Relation::Former);
            erasures.get(chart).is_some_and(is_later)
                && state.had_records(chart)
                && graph.standing_of(chart, number).iter().any(is_current)
        })
    }

    /// The remainder of the erased identifiers that are joined to `pseudonym`, if it has any links.
    fn around(&mut self, pseudonym: Pseudonym) -> Option<Rc<Remainder>> {
        if let Some(known) = self.found.get(&pseudonym) {
            return Some(Rc::clone(known));
        }
        let (links, erasures) = (&self.state.persons.links, &self.state.erasures);
        links.neighbours(pseudonym).next()?;
        let (mut drafts, mut unfinished) = (Vec::new(), Vec::new());
        let erased = links.graph().search(pseudonym, |from, to, _| {
            let is_erased = erasures.get(to).is_some();
            if !is_erased && self.state.is_draft(from, to) {
                drafts.extend(
                    links
                        .pair(ends(from, to))
                        .lists_in_drafts()
                        .map(|link| link.position),
                );
            } else if !is_erased
                && erasures.is_complete(from)
                && self.state.is_yet_to_cross(from, to)
            {
                // A recovery has brought this link back, and the leader has yet to follow it.
                unfinished.push(to);
            }
            is_erased
        });
        let is_open = |member: &Pseudonym| erasures.get(*member).is_some_and(|e| e.completed == 0);
        let was_held = |member: &Pseudonym| self.state.had_records(*member);
        unfinished.extend(erased.iter().copied().filter(is_open));
        let remainder = Rc::new(Remainder {
            drafts: first_few(DRAFTS_NAMED_MAX, drafts.into_iter()),
            unfinished,
            found: erased.iter().any(was_held),
        });
        let shared = erased
            .into_iter()
            .map(|member| (member, Rc::clone(&remainder)));
        self.found.extend(shared);
        Some(remainder)
    }
}

fn first_few<T: Ord>(count: usize, items: impl Iterator<Item = T>) -> Vec<T> {
    items.sorted().dedup().take(count).collect()
}

impl State {
    /// Whether a hospital has purged the `erased` identifier, or held it in a lost history. Entries of the
    /// first vocabulary count only the purge.
    fn had_records(&self, erased: Pseudonym) -> bool {
        self.erasures.emptied_sites(erased).next().is_some()
            || (self.vocabulary() != Vocabulary::FIRST && self.was_held_earlier(erased))
    }

    /// What erasing each of these now would find, or each of the first ones if their persons are large.
    pub fn previews(&self, pseudonyms: &[Pseudonym]) -> Vec<Preview> {
        self.previews_in_list(EarlierSteps::default(), pseudonyms)
    }

    /// The same as they are judged in a list that has taken these `steps`.
    pub fn previews_in_list(&self, steps: EarlierSteps, pseudonyms: &[Pseudonym]) -> Vec<Preview> {
        self.previews_by(self.identities().before(steps), pseudonyms, false)
    }

    /// The same for approving the drafts in which they wait.
    pub fn previews_of_approvals(&self, waiting: &[Pseudonym]) -> Vec<Preview> {
        self.previews_by(self.identities(), waiting, true)
    }

    fn previews_by(
        &self,
        identities: Identities,
        pseudonyms: &[Pseudonym],
        are_approvals: bool,
    ) -> Vec<Preview> {
        let (mut remainders, mut work) = (Remainders::new(self), 0);
        let preview = |&id| {
            let has_room = work + identities.pairs_read() < PREVIEW_WORK_MAX;
            has_room
                .then(|| self.preview(&identities, (id, are_approvals), &mut remainders, &mut work))
        };
        pseudonyms.iter().map_while(preview).collect()
    }

    /// The first word that stands for each list which joins these two identifiers.
    pub fn lists_joining(&self, ends: [Pseudonym; 2]) -> Vec<PatientLink> {
        self.persons.links.pair(ends).lists().collect()
    }

    /// Whether a list of just these two would be skipped now, because their link is withdrawn.
    pub fn is_withdrawn(&self, [one, other]: [Pseudonym; 2]) -> bool {
        let ends = ends(one, other);
        self.persons.links.pair(ends).bars(PatientLink {
            ends,
            systems: Default::default(),
            state: LinkState::Made,
            late: false,
            seconded: false,
            list: ListMark {
                hash: ListMark::hash_of(ends.into_iter()),
                late: false,
            },
            author: Author {
                site: SiteId::UNKNOWN,
                name: Tag::default(),
            },
            position: self.persons.last_position().next(self.epoch(), 0),
        })
    }

    fn preview(
        &self,
        identities: &Identities,
        (asked, is_approval): (Pseudonym, bool),
        remainders: &mut Remainders,
        work: &mut usize,
    ) -> Preview {
        let (graph, is_erased) = (self.persons.links.graph(), |id| {
            self.erasures.get(id).is_some()
        });
        // Only an identifier that its own list has taken along can still reach anybody.
        let erasure = self.erasures.get(asked);
        let is_repeat = erasure.is_some_and(|it| it.asked) || identities.is_erased(asked);
        let reached = match (is_repeat, is_approval) {
            (true, _) => Reached::default(),
            (false, true) => identities.reach_of_approval(asked),
            (false, false) => identities.reach(asked),
        };
        let ways = reached.ways_from(asked, |way| {
            let request = erasure.map(|it| it.position);
            !identities.is_within_a_list() || identities.may_follow(&reached, way, request)
        });
        let taken = ways.iter().filter(|&&[_, to]| !identities.is_erased(to));
        let linked = taken.filter_map(|&step| {
            let word = reached.word_of_step(&graph, step)?;
            Some((word.identifier(step[1]), word.author))
        });
        let linked = linked.collect_vec();
        let own = BTreeSet::from_iter(ways.iter().map(|&[_, to]| to).chain([asked]));
        // An erased chart that only shares a number leads to the drafts, but may be a stranger's.
        let (mut person, mut around) = (own.clone(), own.clone());
        for &id in own.iter().filter(|&&id| !graph.is_alone(id)) {
            person.extend(graph.walk(id, |_, to| is_erased(to) && !person.contains(&to)));
            around.extend(graph.search(id, |_, to, _| is_erased(to) && !around.contains(&to)));
        }
        let mut waiting = match is_approval || is_erased(asked) || !graph.has_past(asked) {
            true => Vec::new(),
            false => Vec::from_iter(identities.left_by(asked, &own)),
        };
        *work += waiting.len();
        waiting.retain(|&id| self.erasures.waiting_for(id).next().is_some());
        *work += 1 + around
            .iter()
            .flat_map(|&end| self.persons.links.neighbours(end))
            .count();
        let holders_of = |ids: &mut dyn Iterator<Item = &Pseudonym>| {
            let holders = ids.flat_map(|&id| self.erasures.waiting_for(id));
            holders.sorted().dedup().count() as u32
        };
        let holders = match holders_of(&mut person.iter()) {
            0 => holders_of(&mut waiting.iter()),
            holders => holders,
        };
        Preview {
            linked,
            waiting,
            identifiers: person.len() as u32,
            holders,
            erased: is_erased(asked),
            was_held: self.was_anybody_held(asked, person.iter().copied()),
            erased_others: self.erased_others(asked, person.iter().copied()),
            drafts: remainders
                .of(around.into_iter().filter(|&member| is_erased(member)))
                .drafts,
        }
    }
}
