//! Rule 1: only stated identity joins identifiers into one person.
//!
//! An index or an officer may state that of any two. A hospital may state it of ids that are its own:
//! a chart, a record number that only this chart has, and the charts that it has merged. Any other
//! identifier on a chart or in a feed's link is a mere [number](super::numbers).
//!
//! The relation is symmetric and reads no time, so every identifier of a person finds the same person.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;
use tamsin_protocol::Relation::{Former, Merged, Number, Own};
use tamsin_protocol::{
    CARRIERS_MAX, ErasureRequest, PERSON_IDENTIFIERS_MAX, Position, Pseudonym, SiteId, Tag,
    Vocabulary,
};

use crate::persons::links::Carrier;
use crate::{EarlierSteps, Graph, Pair, State, ends};

/// An answer about a list ends once this many pairs have been read for it. The site then asks for the rest.
pub(super) const PAIRS_AN_ANSWER: usize = 50_000;

/// Identifiers that statements join.
#[derive(Default)]
pub(crate) struct Person {
    pub(crate) ids: BTreeSet<Pseudonym>,
    /// Pairs that lead from any of them to all the others.
    pub(crate) pairs: Vec<[Pseudonym; 2]>,
    /// Whether links and merges would join more than [`PERSON_IDENTIFIERS_MAX`]. A placeholder is then
    /// among them, so only the links of indexes and officers were followed.
    pub(crate) is_cut: bool,
}

/// Why two identifiers are one person.
#[derive(Clone, Copy, PartialEq)]
enum Statement {
    /// An index or an officer has linked them.
    Link,
    /// Their hospital has merged or linked them.
    Merge,
    /// One is the other's record number.
    RecordNumber,
}

/// Applies the rules of identity to one state of the links, and finds each person only once.
pub struct Identities<'a> {
    pub(crate) state: &'a State,
    pub(crate) graph: Graph<'a>,
    /// What an entry that is not written yet erases.
    pub(super) erasing: Option<&'a HashMap<Pseudonym, ErasureRequest>>,
    /// Whose erasures and words do not count.
    hidden: EarlierSteps,
    /// False while a hospital that a recovery has left out may hold any shared identifier.
    knows_holders: bool,
    persons: RefCell<HashMap<Pseudonym, Rc<Person>>>,
    /// Identifiers whose persons are known to be [cut](Person::is_cut).
    crowded: RefCell<HashSet<Pseudonym>>,
    pairs_read: Cell<usize>,
}

impl State {
    /// The identities as a request finds them in `graph`.
    pub fn identities_in<'a>(
        &'a self,
        graph: Graph<'a>,
        erasing: Option<&'a HashMap<Pseudonym, ErasureRequest>>,
    ) -> Identities<'a> {
        Identities {
            state: self,
            graph,
            erasing,
            hidden: EarlierSteps::default(),
            knows_holders: !self.lacks_a_member(),
            persons: RefCell::default(),
            crowded: RefCell::default(),
            pairs_read: Cell::new(0),
        }
    }

    /// The same as the ledger stands.
    pub fn identities(&self) -> Identities<'_> {
        self.identities_in(self.persons.links.graph(), None)
    }

    /// The same for drafts, which must not come and go with a hospital that a recovery has left out.
    pub(crate) fn lasting_identities(&self) -> Identities<'_> {
        Identities {
            knows_holders: true,
            ..self.identities()
        }
    }
}

impl Identities<'_> {
    /// The identities as a list would find them if it had not taken its earlier `steps`. Call this before any search.
    pub fn before(self, steps: EarlierSteps) -> Self {
        Self {
            hidden: steps,
            ..self
        }
    }

    /// Whether any steps of a list are hidden.
    pub(crate) fn is_within_a_list(&self) -> bool {
        !self.hidden.is_empty()
    }

    pub(crate) fn is_erased(&self, id: Pseudonym) -> bool {
        match self.is_within_a_list() {
            true => self.erased_at(id).is_some_and(|it| !self.hidden.has(it)),
            false => {
                self.erasing.is_some_and(|all| all.contains_key(&id))
                    || self.state.erasures.locate(id).is_some()
            }
        }
    }

    /// The position of the request that has erased `id`, even if that is hidden.
    pub(super) fn erased_at(&self, id: Pseudonym) -> Option<Position> {
        let unwritten = self.erasing.and_then(|all| all.get(&id));
        let written = || self.state.erasures.get(id).map(|it| it.position);
        unwritten.map(|it| it.position).or_else(written)
    }

    /// A measure of the work so far, by which a caller can leave the rest of a list for later.
    pub fn pairs_read(&self) -> usize {
        self.pairs_read.get()
    }

    pub(crate) fn pair(&self, one: Pseudonym, other: Pseudonym) -> Pair {
        self.pairs_read.update(|count| count + 1);
        let mut pair = self.graph.pair(ends(one, other));
        if !self.hidden.is_empty() {
            pair = pair.without_words(|position| self.hidden.has(position));
        }
        if let Some(word) = pair.words().first() {
            pair.disown(word.systems.map(|system| self.is_shared(system)));
        }
        pair
    }

    /// Whether `system` is nobody's own, whatever a hospital took it for when it sent its charts and links.
    pub(crate) fn is_shared(&self, system: Tag) -> bool {
        self.state.federation.shared_systems().contains(&system)
            && self.state.vocabulary() >= Vocabulary::FOURTH
    }

    /// The person of `start`. It leads through no other erased identifier, since the drafts that those
    /// have left are for people to decide.
    pub(crate) fn person(&self, start: Pseudonym) -> Rc<Person> {
        if let Some(known) = self.persons.borrow().get(&start) {
            return Rc::clone(known);
        }
        let whole = self.join(start, false);
        let person = whole.or_else(|| self.join(start, true));
        let person = Rc::new(person.expect("links alone have no limit here"));
        if person.ids.len() > 1 && !self.is_erased(start) {
            let shared = person.ids.iter().map(|&id| (id, Rc::clone(&person)));
            self.persons.borrow_mut().extend(shared);
        }
        person
    }

    /// The identifiers of that person.
    pub fn stated_with(&self, id: Pseudonym) -> BTreeSet<Pseudonym> {
        self.person(id).ids.clone()
    }

    /// Nothing if it has too many identifiers, unless it is to be [cut](Person::is_cut).
    fn join(&self, start: Pseudonym, is_cut: bool) -> Option<Person> {
        let (mut ids, mut pairs) = (BTreeSet::from([start]), Vec::new());
        let (mut frontier, mut counted) = (vec![start], 1);
        while let Some(from) = frontier.pop() {
            let is_too_many =
                || counted > PERSON_IDENTIFIERS_MAX || self.crowded.borrow().contains(&from);
            if !is_cut && is_too_many() {
                if !self.is_erased(start) {
                    self.crowded.borrow_mut().extend(ids);
                }
                return None;
            }
            for to in self.graph.neighbours(from) {
                if ids.contains(&to) || self.is_erased(to) {
                    continue;
                }
                let statement = self.statement(&self.pair(from, to));
                if let Some(statement) = statement.filter(|&it| !is_cut || it == Statement::Link) {
                    counted += usize::from(statement != Statement::RecordNumber);
                    ids.insert(to);
                    pairs.push(ends(from, to));
                    frontier.push(to);
                }
            }
        }
        Some(Person { ids, pairs, is_cut })
    }

    /// Whether somebody who may say so has said that the ends of `pair` are one person.
    pub fn is_stated(&self, pair: &Pair) -> bool {
        self.statement(pair).is_some()
    }

    fn statement(&self, pair: &Pair) -> Option<Statement> {
        let first = *pair.words().first()?;
        if pair.has_full_link() {
            return Some(Statement::Link);
        }
        // A chart is named by its id only within its own system. Anything else was copied by a clerk.
        let is_one_system = first.systems[0] == first.systems[1];
        let feeds = self.feeds_linking(pair);
        if !feeds.is_empty() && pair.standing().any(|word| !word.late) {
            let is_own =
                |end| pair.is_local_end(end) || is_one_system && self.is_only_at(end, &feeds);
            if first.ends.into_iter().all(is_own) {
                return Some(Statement::Merge);
            }
        }
        pair.carriers().into_iter().find_map(|said| {
            let (evidence, hospital) = (said.evidence, [said.evidence.hospital]);
            // A server's address is confirmed in the same way as a national system, and still names that server's charts.
            let names_a_chart = || {
                is_one_system
                    || self.is_shared(first.identifier(said.number).system)
                        && !self.graph.said_of(said.number, said.number).is_empty()
            };
            let statement = match evidence.relation {
                Merged if evidence.is_local => Statement::Merge,
                Merged if names_a_chart() && self.is_only_at(said.number, &hospital) => {
                    Statement::Merge
                }
                Number if evidence.is_local && self.has_one_owner(said.number) => {
                    Statement::RecordNumber
                }
                _ => return None,
            };
            self.may_speak_for(said.chart, &[said]).then_some(statement)
        })
    }

    /// The hospitals whose feeds have linked the ends of `pair` before either was erased.
    pub(crate) fn feeds_linking(&self, pair: &Pair) -> Vec<SiteId> {
        let links = pair.lists().filter(|word| !word.is_suggestion());
        let early = links.filter(|word| !word.late || pair.is_left_by_erasure(word));
        let senders = early.flat_map(|word| pair.senders(word));
        let hospitals = senders.map(|site| self.state.federation.governance().original(site));
        hospitals.sorted().dedup().collect()
    }

    /// The hospitals that hold or held records under `id`.
    pub(crate) fn holders(&self, id: Pseudonym) -> impl Iterator<Item = SiteId> {
        let sites = self.state.holders_of(id);
        sites.map(|site| self.state.federation.governance().original(site))
    }

    /// Whether `id` names a patient of these `hospitals`, and no other hospital has it on any chart.
    fn is_only_at(&self, id: Pseudonym, hospitals: &[SiteId]) -> bool {
        let charts = self.graph.charts_with(id).take(CARRIERS_MAX + 1);
        let charts = charts.filter(|&(.., relation)| relation != Former);
        let charts = charts.map(|(hospital, _, relation)| (hospital, relation == Own));
        let known = charts.chain(self.holders(id).map(|hospital| (hospital, true)));
        let known = known.collect_vec();
        self.knows_holders
            && known.iter().any(|&(_, is_patient)| is_patient)
            && known
                .iter()
                .all(|(hospital, _)| hospitals.contains(hospital))
    }

    /// Whether what was `said` of `chart` counts. A feed speaks only for its own hospital, and so not for
    /// records that others keep under the same shared id.
    pub(crate) fn may_speak_for(&self, chart: Pseudonym, said: &[Carrier]) -> bool {
        let is_speaker = |hospital| said.iter().any(|it| it.evidence.hospital == hospital);
        let is_local = || {
            let own = self.graph.said_of(chart, chart);
            own.iter().any(|it| it.evidence.is_local)
        };
        said.iter().any(|it| !it.evidence.is_limited)
            || self.holders(chart).all(is_speaker) && (self.knows_holders || is_local())
    }

    /// Whether the charts that have this record number are one chart, or merged with each other.
    fn has_one_owner(&self, number: Pseudonym) -> bool {
        let charts = self.graph.charts_with(number);
        let charts = charts.filter(|&(.., relation)| matches!(relation, Own | Number));
        let charts = charts.map(|(_, chart, _)| chart).unique();
        let mut apart = charts.take(CARRIERS_MAX + 1).collect_vec();
        if apart.len() > CARRIERS_MAX {
            return false;
        } else if apart.len() > 1 {
            // Another hospital's clerk may have copied the number, which says nothing of its owner.
            apart.retain(|&chart| {
                let said = self.graph.standing_of(chart, number);
                said.iter().any(|it| it.is(Own) || it.evidence.is_local)
            });
        }
        let mut frontier = Vec::from_iter(apart.pop());
        while let Some(one) = frontier.pop() {
            frontier.extend(apart.extract_if(.., |&mut other| {
                let pair = self.pair(one, other);
                let is_merge = |said: &Carrier| said.is(Merged) && said.evidence.is_local;
                pair.has_full_link() || pair.carriers().iter().any(is_merge)
            }));
        }
        apart.is_empty()
    }
}
