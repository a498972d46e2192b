//! Rule 2: a number reaches one hop, and only if its carriers agree.
//!
//! The *carriers* of a number are the charts that have it now, and those that a feed has linked to it. They
//! agree if none contradicts another, nobody has parted any two, and no hospital has two that it has not
//! merged. Unless that very number was requested, each must also have the patient's date of birth.
//! If they do not agree, none is reached. The rule reads no time, no order and no further number.
//!
//! Agreement rests on there being no contradiction, which a ledger that has lost entries cannot know. So it
//! is judged once, when a client's request is taken, and written down.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::{Itertools, iproduct};
use tamsin_protocol::Relation::{Former, Merged, Number};
use tamsin_protocol::{
    CARRIERS_MAX, Evidence, LinkState, PERSON_IDENTIFIERS_MAX, PatientLink, Pseudonym, Remark,
    SiteId, Traits, WaitingLink,
};

use super::stated::{Identities, Person};
use crate::ends;
use crate::persons::links::Carrier;

/// No number is crossed if the request would then have more identifiers than this. That is a dozen at each
/// of forty hospitals.
const IDENTIFIERS_MAX: usize = 8 * PERSON_IDENTIFIERS_MAX;

/// Whom one request erases.
#[derive(Default)]
pub struct Reached {
    /// The pairs that it follows. Each either has a word that states it, or is in `matches` too.
    pairs: BTreeSet<[Pseudonym; 2]>,
    /// The pairs that only agreement joins, each with the words by which its ends have their number.
    matches: BTreeMap<[Pseudonym; 2], [PatientLink; 2]>,
}

impl Reached {
    /// The steps that lead from `start` to each identifier that `is_shown`, by way of such identifiers.
    pub fn ways_from(
        &self,
        start: Pseudonym,
        is_shown: impl Fn(Pseudonym) -> bool,
    ) -> Vec<[Pseudonym; 2]> {
        let both_ways = self
            .pairs
            .iter()
            .flat_map(|&[one, other]| [(one, other), (other, one)]);
        let next = both_ways.into_group_map();
        let (mut seen, mut frontier, mut ways) = (BTreeSet::from([start]), vec![start], Vec::new());
        while let Some(from) = frontier.pop() {
            for &to in next.get(&from).into_iter().flatten() {
                if is_shown(to) && seen.insert(to) {
                    frontier.push(to);
                    ways.push([from, to]);
                }
            }
        }
        ways
    }

    /// If `ends` is a match, the word by which its `end` has their number.
    pub fn word_for(&self, ends: [Pseudonym; 2], end: Pseudonym) -> Option<PatientLink> {
        let mut words = self.matches.get(&ends)?.iter().copied();
        words.find(|word| word.ends.contains(&end))
    }
}

/// The carriers of one number that statements make one person.
struct Party {
    person: Rc<Person>,
    carriers: Vec<Carrier>,
}

impl Identities<'_> {
    /// What approving the draft of `waiting` erases. It crosses no number, so that a draft shows all of it.
    pub fn reach_of_approval(&self, waiting: Pseudonym) -> Reached {
        Reached {
            pairs: self.person(waiting).pairs.iter().copied().collect(),
            ..Reached::default()
        }
    }

    /// What a request for `requested` erases.
    pub fn reach(&self, requested: Pseudonym) -> Reached {
        if self.graph.is_alone(requested) {
            return Reached::default();
        } else if !self.graph.may_have_numbers() {
            return self.reach_of_approval(requested);
        }
        let (own, mut reach) = (self.person(requested), self.reach_of_approval(requested));
        let carried = own.ids.iter().flat_map(|&id| self.numbers_of(id));
        let carried = carried.filter(|&number| !self.is_erased(number));
        let numbers = BTreeSet::from_iter(carried.chain(own.ids.iter().copied()));
        if own.is_cut || numbers.len() > IDENTIFIERS_MAX {
            return reach;
        }
        // Each other person that is reached, with the pair that leads there.
        let mut others = BTreeMap::new();
        for &number in &numbers {
            let is_requested = number == requested;
            let Some((ours, theirs)) = self.agreeing(&own, number, is_requested) else {
                continue;
            };
            let from = match own.ids.contains(&number) {
                true => Some(number),
                false => ours.first().map(|carrier| carrier.chart),
            };
            for (Party { person, carriers }, from) in iproduct!(&theirs, from) {
                let to = match person.ids.contains(&number) {
                    true => Some(number),
                    false => (carriers.iter().find(|it| !it.is(Former))).map(|it| it.chart),
                };
                // An erased carrier has nothing left to erase, but the request for its number covers it.
                if let Some(to) = to.filter(|&to| is_requested || !self.is_erased(to)) {
                    let way = (Rc::clone(person), from, number, to);
                    others.entry(person.ids.first().copied()).or_insert(way);
                }
            }
        }
        let persons = others.values().map(|(person, ..)| person).chain([&own]);
        let count: usize = persons.clone().map(|person| person.ids.len()).sum();
        if count > IDENTIFIERS_MAX || !self.may_be_one(persons.map(Rc::as_ref)) {
            return reach;
        }
        for (person, from, number, to) in others.into_values() {
            let word = |chart| {
                self.pair(chart, number)
                    .summary()
                    .filter(|_| chart != number)
            };
            let words = [word(from).or(word(to)), word(to).or(word(from))];
            if let [Some(one), Some(other)] = words {
                reach.pairs.extend(&person.pairs);
                reach.pairs.insert(ends(from, to));
                reach.matches.insert(ends(from, to), [one, other]);
            }
        }
        reach
    }

    /// Whether the sender of a late chart may approve its draft unseen. That is so only if the chart carries
    /// a number that was requested, and the request would have reached the chart had it come first.
    pub fn is_late_carrier(&self, waiting: &WaitingLink) -> bool {
        let (number, chart) = (waiting.erased, waiting.waiting().pseudonym);
        let said = self.graph.standing_of(chart, number);
        let is_due = waiting.link.state == LinkState::Carried
            && waiting.link.came_late()
            && !said.is_empty()
            && said.iter().all(|it| it.is(Number))
            && self.state.was_asked_for(&self.graph, number)
            // A hospital may since have given its own number to somebody else.
            && !self.state.was_ever_held(number);
        let fits = |(ours, theirs): (Vec<Carrier>, Vec<Party>)| {
            let own = self.erased_person(number);
            let persons = theirs.iter().map(|party| party.person.as_ref());
            !ours.iter().any(|it| it.evidence.is_local)
                && theirs.iter().any(|it| it.person.ids.contains(&chart))
                && self.may_be_one(persons.chain([own.as_ref()]))
        };
        is_due && (self.agreeing(&self.erased_person(number), number, true)).is_some_and(fits)
    }

    /// Whether the match of two charts has proved wrong: somebody has parted them, or they have lost every
    /// number that they shared. A hospital that was away may show that. A ledger that lacks a chart shows nothing.
    pub fn is_refuted(&self, [one, other]: [Pseudonym; 2]) -> bool {
        let ours = BTreeSet::from_iter(self.graph.numbers_of(one).chain([one]));
        let theirs = self.graph.numbers_of(other).chain([other]);
        let has = |chart, number| chart == number || self.carries(chart, number);
        let shared = theirs.filter(|number| ours.contains(number));
        let kept = shared.map(|number| has(one, number) && has(other, number));
        kept.max() == Some(false) || self.are_parted(one, other)
    }

    /// The identifiers that `chart` carries now.
    pub fn numbers_of(&self, chart: Pseudonym) -> Vec<Pseudonym> {
        let all = self.graph.neighbours(chart);
        all.filter(|&number| self.carries(chart, number)).collect()
    }

    /// Whether `chart` carries `number` now, and did not merely carry it once.
    pub fn carries(&self, chart: Pseudonym, number: Pseudonym) -> bool {
        let said = self.carriers_on(chart, number);
        said.iter().any(|it| !it.is(Former))
    }

    /// What stands of the words that `chart` has `number`. A feed's link counts as a chart that states nothing.
    fn carriers_on(&self, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
        if chart == number {
            return self.graph.said_of(chart, chart);
        }
        let pair = self.pair(chart, number);
        let mut said = pair.carriers();
        said.retain(|it| it.chart == chart);
        if !said.iter().all(|it| it.is(Former)) || pair.has_full_link() {
            return said;
        }
        let feeds = self.feeds_linking(&pair);
        // Among shared ids, only records show which end is the chart. Other hospitals may hold them too.
        let is_chart = || {
            let has_no_rival = self.holders(number).next().is_none();
            (self.holders(chart)).any(|hospital| has_no_rival || feeds.contains(&hospital))
        };
        if feeds.is_empty()
            || !pair.is_local_end(chart) && (pair.is_local_end(number) || !is_chart())
        {
            return said;
        }
        let linked = |hospital| Carrier {
            chart,
            number,
            evidence: Evidence {
                chart_is_lesser: chart < number,
                hospital,
                position: Default::default(),
                relation: Number,
                traits: Traits::default(),
                names_person: self.graph.charts_with(number).next().is_none(),
                is_local: false,
                is_limited: !pair.is_local_end(chart),
                updated_s: None,
            },
        };
        feeds.iter().copied().map(linked).collect()
    }

    /// Every chart that has or has had `number`, by its own word or by a feed's link.
    pub fn charts_with(&self, number: Pseudonym) -> Vec<Pseudonym> {
        let charts = self.graph.charts_with(number).map(|(_, chart, _)| chart);
        let mut charts = BTreeSet::from_iter(charts);
        if self.graph.may_have_limited() {
            let others = self.graph.neighbours(number);
            let others = others.filter(|id| !charts.contains(id)).collect_vec();
            let linked = |&id: &Pseudonym| !self.carriers_on(id, number).is_empty();
            charts.extend(others.into_iter().filter(linked));
        }
        charts.into_iter().collect()
    }

    /// Nothing if `number` is a placeholder, or its carriers are known to be disputed.
    fn carriers(&self, number: Pseudonym) -> Option<Vec<Carrier>> {
        let present = self.graph.charts_with(number).filter(|it| it.2 != Former);
        if present.map(|it| it.1).unique().nth(CARRIERS_MAX).is_some() {
            return None;
        }
        let mut all = Vec::new();
        for chart in self.charts_with(number) {
            let mut said = self.carriers_on(chart, number);
            // The request may have named the number only because it was on that chart by mistake.
            let counts_if_lost = self.is_erased(chart) && self.is_erased(number);
            if said.is_empty() {
                // An officer has cancelled its draft, or only a lost history could say whether it stands.
                let is_withdrawn = self.pair(chart, number).is_withdrawn();
                let claims = self.graph.said_of(chart, number);
                if !is_withdrawn && claims.iter().any(|it| !it.is(Former)) {
                    return None;
                }
            }
            said.retain(|it| !it.is(Former) || counts_if_lost);
            all.extend(said);
        }
        let charts = all.iter().map(|it| it.chart).dedup();
        (charts.count() <= CARRIERS_MAX).then_some(all)
    }

    /// The carriers of `number` that are in `own`, and those of each other person, if all agree.
    fn agreeing(
        &self,
        own: &Rc<Person>,
        number: Pseudonym,
        is_requested: bool,
    ) -> Option<(Vec<Carrier>, Vec<Party>)> {
        let all = self.carriers(number)?;
        let (ours, others): (Vec<Carrier>, Vec<_>) =
            all.iter().partition(|it| own.ids.contains(&it.chart));
        let (mut parties, mut count) = (Vec::<Party>::new(), 0);
        for carrier in others {
            let is_known = |party: &&mut Party| party.person.ids.contains(&carrier.chart);
            if let Some(party) = parties.iter_mut().find(is_known) {
                party.carriers.push(carrier);
                continue;
            }
            let person = match self.is_erased(carrier.chart) {
                true => self.erased_person(carrier.chart),
                false => self.person(carrier.chart),
            };
            count += person.ids.len();
            if person.is_cut || count > IDENTIFIERS_MAX {
                return None;
            }
            let carriers = vec![carrier];
            parties.push(Party { person, carriers });
        }
        let sides = parties.iter().map(|party| &party.carriers).chain([&ours]);
        let clash = |(one, other): (&Carrier, &Carrier)| {
            one.evidence.hospital == other.evidence.hospital
                || one.evidence.traits.contradict(other.evidence.traits)
        };
        // If only a link gives the number to the patient's chart, hubs cannot compare that with any carrier.
        let states_traits = |&id: &Pseudonym| {
            let charts = self.graph.said_of(id, id);
            charts.iter().any(|it| it.evidence.traits.stated() != 0)
        };
        let is_requested = is_requested && (!ours.is_empty() || !own.ids.iter().any(states_traits));
        let is_confirmed = |Party { carriers, .. }: &Party| {
            let speaks = |chart| {
                let said = carriers.iter().copied().filter(|it| it.chart == chart);
                self.may_speak_for(chart, &said.collect_vec())
            };
            is_requested
                && (carriers.iter()).any(|it| speaks(it.chart) && !self.names_a_foreign_chart(it))
                || iproduct!(&ours, carriers)
                    .any(|(one, other)| one.evidence.traits.agree_on_birth(other.evidence.traits))
        };
        // A number such as a family's insurance policy stands only for a chart that has it alone.
        let is_sole = is_requested && ours.is_empty() && parties.len() == 1;
        let agree = !(sides.tuple_combinations())
            .any(|(one, other)| iproduct!(one, other).any(clash))
            && parties.iter().all(is_confirmed)
            && (is_sole || self.names_person(number, &all));
        agree.then_some((ours, parties))
    }

    /// Whether the number is an id of the carrier's own system that only other hospitals have for a patient.
    /// A request for it names that patient's chart, and one mistyped id must not take the carrier along.
    fn names_a_foreign_chart(&self, carrier: &Carrier) -> bool {
        let is_one_system = |word: PatientLink| word.systems[0] == word.systems[1];
        let charts = self.graph.said_of(carrier.number, carrier.number);
        let hospitals = charts.iter().map(|it| it.evidence.hospital);
        let hospitals = BTreeSet::from_iter(hospitals.chain(self.holders(carrier.number)));
        !hospitals.is_empty()
            && !hospitals.contains(&carrier.evidence.hospital)
            && self.graph.get(carrier.ends()).is_some_and(is_one_system)
    }

    fn names_person(&self, number: Pseudonym, carriers: &[Carrier]) -> bool {
        let is_declared = |word: PatientLink| {
            let system = word.systems[usize::from(word.ends[1] == number)];
            self.state.federation.systems().is_confirmed(system)
        };
        carriers.iter().any(|it| it.evidence.names_person)
            || (carriers.iter().find_map(|it| self.graph.get(it.ends()))).is_some_and(is_declared)
    }

    /// The erased identifiers that were erased as one person with `id`.
    fn erased_person(&self, id: Pseudonym) -> Rc<Person> {
        Rc::new(Person {
            ids: self.graph.walk(id, |_, to| self.is_erased(to)),
            ..Person::default()
        })
    }

    /// Whether no hospital has charts of two of these, and nobody has parted any two.
    fn may_be_one<'p>(&self, persons: impl Iterator<Item = &'p Person> + Clone) -> bool {
        let hospitals = |person: &Person| -> BTreeSet<SiteId> {
            let charts = person.ids.iter().flat_map(|&id| self.graph.said_of(id, id));
            charts.map(|chart| chart.evidence.hospital).collect()
        };
        let are_parted = |(one, other): (&Person, &Person)| {
            iproduct!(&one.ids, &other.ids).any(|(&one, &other)| self.are_parted(one, other))
        };
        persons.clone().nth(1).is_none()
            || persons.clone().flat_map(hospitals).all_unique()
                && !persons.tuple_combinations().any(are_parted)
    }

    /// Whether a link between the two was withdrawn, or a draft between them cancelled.
    fn are_parted(&self, one: Pseudonym, other: Pseudonym) -> bool {
        let is_known = self.graph.get(ends(one, other)).is_some();
        is_known && self.pair(one, other).is_parted()
    }

    /// Whether `pair` of the `erased` identifier is no draft, because its other end is a number that only an
    /// erased chart carries. Nothing is stored under it, so there is nothing to decide. It may be a stranger's,
    /// so it is not erased either. It becomes a draft as soon as records, a chart or a link hang on it.
    pub fn is_idle(&self, erased: Pseudonym, number: Pseudonym) -> bool {
        let pair = self.pair(erased, number);
        let is_copied =
            |said: &Carrier| said.chart == erased && !(said.is(Merged) && said.evidence.is_local);
        let is_mere_number = |word: PatientLink| match word.state {
            LinkState::Carried => {
                let mut said = pair.evidence().map(|it| Carrier::new(word.ends, it));
                said.all(|it| is_copied(&it))
            }
            LinkState::Questioned => false,
            _ => {
                let is_carried = |chart| self.is_erased(chart) && chart != number;
                pair.is_list_limited(&word)
                    && !word.list.late
                    && !pair.is_local_end(number)
                    && self.charts_with(number).into_iter().any(is_carried)
            }
        };
        let is_stated = |other| !self.is_erased(other) && self.is_stated(&self.pair(number, other));
        let enrolled = [Remark::enrolled(number, erased), Remark::Enrolled];
        self.holders(number).next().is_none()
            && !pair.remarks().any(|remark| enrolled.contains(&remark))
            && pair.lists().all(is_mere_number)
            && self.graph.numbers_of(number).next().is_none()
            && !self.state.inferred.was_draft(ends(erased, number))
            && !self
                .graph
                .neighbours(number)
                .take(CARRIERS_MAX + 1)
                .any(is_stated)
    }
}
