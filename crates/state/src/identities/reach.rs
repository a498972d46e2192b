//! Rule 2: a number reaches one hop, and only if nothing tells its charts apart.
//!
//! Every chart that has or has had a number is a witness against the others, until its hospital gives it another
//! number in that one's place. If any two witnesses [may be two people's](Identities::may_be_two), the number
//! reaches nobody. Otherwise it reaches those whose [claim](Claim) is sound. Unless that very number was
//! requested, each must also have the patient's date of birth.
//!
//! Agreement rests on there being no contradiction, which a ledger that has lost entries cannot know. So it
//! is judged once, when a client's request is taken, and written down.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::{Itertools, iproduct};
use tamsin_protocol::Relation::{Former, Merged, Number};
use tamsin_protocol::{
    CARRIERS_MAX, Identifier, PERSON_IDENTIFIERS_MAX, PatientLink, Position, Pseudonym, SiteId, Tag,
};

use super::neighbours::Stated;
use super::stated::{Identities, Person};
use crate::persons::links::Carrier;
use crate::{Graph, ends};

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
    /// The steps that lead from `start` to each identifier, as far as it `may_take` them.
    pub fn ways_from(
        &self,
        start: Pseudonym,
        may_take: impl Fn([Pseudonym; 2]) -> bool,
    ) -> Vec<[Pseudonym; 2]> {
        let both_ways = self
            .pairs
            .iter()
            .flat_map(|&[one, other]| [(one, other), (other, one)]);
        let next = both_ways.into_group_map();
        let (mut seen, mut frontier, mut ways) = (BTreeSet::from([start]), vec![start], Vec::new());
        while let Some(from) = frontier.pop() {
            for &to in next.get(&from).into_iter().flatten() {
                if !seen.contains(&to) && may_take([from, to]) {
                    seen.insert(to);
                    frontier.push(to);
                    ways.push([from, to]);
                }
            }
        }
        ways
    }

    /// A word that names the identifier which one of those steps leads to.
    pub(crate) fn word_of_step(
        &self,
        graph: &Graph,
        [from, to]: [Pseudonym; 2],
    ) -> Option<PatientLink> {
        let ends = ends(from, to);
        self.word_for(ends, to).or_else(|| graph.get(ends))
    }

    /// If `ends` is a match, the word by which its `end` has their number.
    pub fn word_for(&self, ends: [Pseudonym; 2], end: Pseudonym) -> Option<PatientLink> {
        let mut words = self.matches.get(&ends)?.iter().copied();
        words.find(|word| word.ends.contains(&end))
    }
}

/// What a chart's word, or a feed's link, shows about whose a number is.
#[derive(Clone, Copy, PartialEq)]
enum Claim {
    /// The chart has the number now, and nothing says that its patient has another.
    Sound,
    /// It may have been right. The chart waits in a draft, and still counts against the others.
    Doubtful,
    /// Its hospital has put another number in that one's place. The chart waits in a draft, and holds nobody up.
    Corrected,
}

/// One person, with what is said of its charts and one number.
struct Party {
    person: Rc<Person>,
    number: Pseudonym,
    carriers: Vec<(Carrier, Claim)>,
    sketch: OnceCell<Sketch>,
}

/// All by which a party can be told from another.
struct Sketch {
    hospitals: BTreeSet<SiteId>,
    /// The systems of its identifiers, and those in which a hospital has given one of its charts an id.
    systems: BTreeSet<Tag>,
    local_systems: BTreeSet<Tag>,
    stated: Stated,
    /// See [`Traits::stated`](tamsin_protocol::Traits::stated).
    traits: u8,
}

impl Party {
    fn new(person: Rc<Person>, number: Pseudonym) -> Self {
        Self {
            person,
            number,
            carriers: Vec::new(),
            sketch: OnceCell::new(),
        }
    }

    fn all(&self) -> impl Iterator<Item = &Carrier> + Clone {
        self.carriers.iter().map(|(carrier, _)| carrier)
    }

    fn sound(&self) -> impl Iterator<Item = &Carrier> + Clone {
        let sound = self.carriers.iter().filter(|it| it.1 == Claim::Sound);
        sound.map(|(carrier, _)| carrier)
    }

    /// The traits that it states with its number.
    fn traits(&self) -> u8 {
        self.all()
            .fold(0, |all, it| all | it.evidence.traits.stated())
    }
}

/// The way from the requested person to another.
struct Way {
    party: Party,
    from: Pseudonym,
    to: Pseudonym,
    /// The traits that the requested person states with the same number.
    compared: u8,
}

impl Identities<'_> {
    /// What approving the draft of `waiting` erases. It crosses no number, so that a draft shows all of it.
    pub fn reach_of_approval(&self, waiting: Pseudonym) -> Reached {
        Reached {
            pairs: self.person(waiting).pairs.iter().copied().collect(),
            ..Reached::default()
        }
    }

    /// What a request for `requested` erases. [`Self::rivals_of`] says whom that leaves in drafts.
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
        let mut ways = BTreeMap::new();
        for &number in &numbers {
            for way in self.ways_across(&own, number, number == requested) {
                ways.entry(way.party.person.ids.first().copied())
                    .or_insert(way);
            }
        }
        let count: usize = ways.values().map(|way| way.party.person.ids.len()).sum();
        // Two who have different numbers of the patient's can be compared only by way of her chart.
        let clash = |(one, other): (&Way, &Way)| {
            one.party.number != other.party.number
                && self.may_be_two(&one.party, &other.party, one.compared & other.compared)
        };
        if own.ids.len() + count > IDENTIFIERS_MAX || ways.values().tuple_combinations().any(clash)
        {
            return reach;
        }
        for Way {
            party, from, to, ..
        } in ways.into_values()
        {
            let word = |chart| {
                let summary = self.pair(chart, party.number).summary();
                summary.filter(|_| chart != party.number)
            };
            let words = [word(from).or(word(to)), word(to).or(word(from))];
            if let [Some(one), Some(other)] = words {
                reach.pairs.extend(&party.person.pairs);
                reach.pairs.insert(ends(from, to));
                reach.matches.insert(ends(from, to), [one, other]);
            }
        }
        reach
    }

    /// Whether the `request` at this position, or else a new one, may take a step of what a list's order has `reached`.
    /// That of an earlier step follows nothing that was said after it, and no request goes on from another's.
    pub fn may_follow(
        &self,
        reached: &Reached,
        [from, to]: [Pseudonym; 2],
        request: Option<Position>,
    ) -> bool {
        let was_said = |ends| {
            let pair = self.graph.pair(ends);
            request.is_none_or(|request| {
                pair.has_full_link() && pair.is_followed_at(request)
                    || pair.standing().any(|it| it.position.precedes(request))
                        && pair.evidence().all(|it| it.position.precedes(request))
            })
        };
        let ends = ends(from, to);
        self.erased_at(from)
            .is_none_or(|cause| Some(cause) == request)
            && match reached.matches.get(&ends) {
                None => was_said(ends),
                Some(words) => words.iter().all(|it| was_said(it.ends)),
            }
    }

    /// The other persons whom a request of `own` reaches across `number`.
    fn ways_across(&self, own: &Rc<Person>, number: Pseudonym, is_requested: bool) -> Vec<Way> {
        let parties = self.witnesses(own, number);
        let agreeing = parties.filter(|(ours, theirs)| self.agree(ours, theirs, is_requested));
        let Some((ours, theirs)) = agreeing else {
            return Vec::new();
        };
        let end_at = |party: &Party| {
            let chart = party.sound().next()?.chart;
            Some(if party.person.ids.contains(&number) {
                number
            } else {
                chart
            })
        };
        let from = own
            .ids
            .contains(&number)
            .then_some(number)
            .or(end_at(&ours));
        let way = |party: Party| {
            // An erased carrier has nothing left to erase, but the request for its number covers it.
            let to = end_at(&party).filter(|&to| is_requested || !self.is_erased(to))?;
            let (from, compared) = (from?, ours.traits());
            Some(Way {
                party,
                from,
                to,
                compared,
            })
        };
        theirs.into_iter().filter_map(way).collect()
    }

    /// The party of `own`, and each other one that counts on `number`. Nothing if there is no other, if the number is
    /// a placeholder, or if its charts are known to be disputed.
    fn witnesses(&self, own: &Rc<Person>, number: Pseudonym) -> Option<(Party, Vec<Party>)> {
        let present = self.graph.charts_with(number).filter(|it| it.2 != Former);
        if present.map(|it| it.1).unique().nth(CARRIERS_MAX).is_some() {
            return None;
        }
        let charts = self.charts_with(number);
        charts.iter().find(|chart| !own.ids.contains(chart))?;
        let mut parties = vec![Party::new(Rc::clone(own), number)];
        let (mut identifiers, mut witnesses) = (0, 0);
        for chart in charts {
            let mut said = self.graph.standing_of(chart, number);
            if said.is_empty() {
                said = self.carriers_on(chart, number);
            }
            if said.is_empty() {
                // An officer has cancelled its draft, or only a lost history could say whether it stands.
                let is_withdrawn = self.pair(chart, number).is_withdrawn();
                let claims = self.graph.said_of(chart, number);
                if !is_withdrawn && claims.iter().any(|it| !it.is(Former)) {
                    return None;
                }
                continue;
            }
            let known = parties.iter().position(|it| it.person.ids.contains(&chart));
            let person = match known {
                Some(place) => Rc::clone(&parties[place].person),
                None if self.is_erased(chart) => self.erased_person(chart),
                None => self.person(chart),
            };
            // What the patient's own chart said with a number can be compared, even once that is corrected.
            let claims = said
                .into_iter()
                .filter_map(|it| match self.claim(&it, &person) {
                    Claim::Corrected => (known == Some(0)).then_some((it, Claim::Doubtful)),
                    claim => Some((it, claim)),
                });
            let claims = Vec::from_iter(claims);
            if claims.is_empty() {
                continue;
            }
            witnesses += 1;
            identifiers += known.map_or(person.ids.len(), |_| 0);
            if witnesses > CARRIERS_MAX || identifiers > IDENTIFIERS_MAX || person.is_cut {
                return None;
            }
            let place = known.unwrap_or(parties.len());
            parties.extend(known.is_none().then(|| Party::new(person, number)));
            parties[place].carriers.extend(claims);
        }
        // A link that came after an erasure makes no carrier, and may be right all the same.
        let erased = self
            .linked_erasures(number)
            .filter(|id| !parties.iter().any(|it| it.person.ids.contains(id)));
        let erased = Vec::from_iter(
            erased
                .take(CARRIERS_MAX)
                .map(|id| Party::new(self.erased_person(id), number)),
        );
        parties.extend(erased);
        Some((parties.remove(0), parties))
    }

    /// The erased identifiers that a link or a merge joins to `id`.
    fn linked_erasures(&self, id: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        let others = self
            .graph
            .neighbours(id)
            .filter(|&other| self.is_erased(other));
        others.filter(move |&other| {
            let pair = self.pair(id, other);
            pair.has_link() || pair.is_merged()
        })
    }

    fn claim(&self, said: &Carrier, person: &Person) -> Claim {
        let Carrier { chart, number, .. } = *said;
        let is_linked = said.evidence.position == Position::default();
        // Until an officer has decided its draft, it may be that other patient's.
        let waits = !self.is_erased(chart)
            && person
                .ids
                .iter()
                .any(|&id| self.linked_erasures(id).next().is_some());
        if chart == number || !waits && !is_linked && !said.is(Former) && person.ids.len() == 1 {
            return Claim::Sound;
        }
        let Some(word) = self.graph.get(said.ends()) else {
            return Claim::Doubtful;
        };
        let system = word.identifier(number).system;
        // Among shared ids, a chart's other ids are its duplicates', and take no number's place.
        let is_rival = |id: &Identifier| id.system == system && id.pseudonym != number;
        let others = self.graph.numbers_of(chart).filter(|&id| id != chart);
        let others = others.filter_map(|id| Some(self.graph.get(ends(chart, id))?.identifier(id)));
        let others = others
            .filter(is_rival)
            .flat_map(|id| self.graph.said_of(chart, id.pseudonym));
        let others = Vec::from_iter(others.filter(|it| it.is(Number) || it.is(Former)));
        let is_one_system = word.systems[0] == word.systems[1];
        let is_replaced = match is_linked {
            true => !is_one_system && others.iter().any(|it| word.position < it.evidence.position),
            false => {
                let lost = said.evidence.position;
                // The numbers of an erased chart say who was erased, and its id may be somebody else's by now.
                let erasure = (self.state.erasures.get(chart)).filter(|_| self.is_erased(chart));
                said.is(Former)
                    && erasure.is_none_or(|erasure| lost.precedes(erasure.position))
                    && others
                        .iter()
                        .any(|it| it.is(Number) || lost < it.evidence.position)
            }
        };
        let is_on_chart = |id: &Identifier| {
            others
                .iter()
                .any(|it| it.number == id.pseudonym && it.is(Number))
        };
        let has_another = !is_one_system
            && !person.ids.contains(&number)
            && (is_linked && others.iter().any(|it| it.is(Number))
                || self
                    .identifiers(person)
                    .any(|id| is_rival(&id) && !is_on_chart(&id)));
        match (is_replaced, said.is(Former) || has_another || waits) {
            (true, _) => Claim::Corrected,
            (false, true) => Claim::Doubtful,
            (false, false) => Claim::Sound,
        }
    }

    /// The identifiers of `person` with their systems, unless it has only one. Some come twice.
    fn identifiers(&self, person: &Person) -> impl Iterator<Item = Identifier> {
        let words = person.pairs.iter().filter_map(|&ends| self.graph.get(ends));
        words.flat_map(|word| word.ends.map(|end| word.identifier(end)))
    }

    /// Whether all the witnesses may be one person, and each sound one is shown to be the patient.
    fn agree(&self, ours: &Party, theirs: &[Party], is_requested: bool) -> bool {
        // If only a link gives the number to the patient's chart, hubs cannot compare that with any carrier.
        let is_requested =
            is_requested && (!ours.carriers.is_empty() || self.sketch(ours).traits == 0);
        let is_confirmed = |party: &Party| {
            let speaks = |chart| {
                let said = party.sound().copied().filter(|it| it.chart == chart);
                self.may_speak_for(chart, &said.collect_vec())
            };
            party.sound().next().is_none()
                || is_requested
                    && party
                        .sound()
                        .any(|it| speaks(it.chart) && !self.names_a_foreign_chart(it))
                || iproduct!(ours.sound(), party.sound())
                    .any(|(one, other)| one.evidence.traits.agree_on_birth(other.evidence.traits))
        };
        let parties = theirs.iter().chain([ours]);
        // A number such as a family's insurance policy stands only for a chart that has it alone.
        let is_sole = is_requested && ours.carriers.is_empty() && theirs.len() == 1;
        let all = Vec::from_iter(parties.clone().flat_map(Party::all).copied());
        theirs.iter().all(is_confirmed)
            && (is_sole || self.names_person(ours.number, &all))
            && !(parties.tuple_combinations()).any(|(one, other)| self.may_be_two(one, other, 0))
    }

    /// Whether one hospital has both, somebody has parted them, they contradict each other under any number, or
    /// both state a trait that hubs cannot compare. The traits in `compared` are known to agree.
    fn may_be_two(&self, one: &Party, other: &Party, compared: u8) -> bool {
        let [ours, theirs] = [one, other].map(|party| self.sketch(party));
        let is_one_number = one.number == other.number;
        let contradict = |(one, other): (&Carrier, &Carrier)| {
            one.evidence.traits.contradict(other.evidence.traits)
        };
        let are_compared = is_one_number && one.traits() != 0 && other.traits() != 0
            || ours.stated.meets(&theirs.stated);
        !ours.hospitals.is_disjoint(&theirs.hospitals)
            || !ours.local_systems.is_disjoint(&theirs.systems)
            || !theirs.local_systems.is_disjoint(&ours.systems)
            || is_one_number && iproduct!(one.all(), other.all()).any(contradict)
            || ours.stated.contradicts(&theirs.stated)
            || !are_compared && ours.traits & theirs.traits & !compared != 0
            || iproduct!(&one.person.ids, &other.person.ids)
                .any(|(&one, &other)| self.are_parted(one, other))
    }

    fn sketch<'p>(&self, party: &'p Party) -> &'p Sketch {
        party.sketch.get_or_init(|| {
            let ids = party.person.ids.iter().copied();
            let charts = Vec::from_iter(ids.clone().flat_map(|id| self.graph.said_of(id, id)));
            let said = charts.iter().chain(party.all());
            // An id that no hospital calls its chart is that of whoever holds it, but the number itself is no second chart.
            let is_named = |id| {
                self.graph.numbers_of(id).next().is_some()
                    || self.graph.charts_with(id).any(|it| it.2 == Merged)
            };
            let unnamed = ids.filter(|&id| id != party.number && !is_named(id));
            let holders = unnamed.flat_map(|id| self.holders(id));
            let local_system = |it: &Carrier| {
                let (chart, pair) = (it.chart, self.pair(it.chart, it.number));
                let is_local = |own: &Carrier| own.chart == chart && own.evidence.is_local;
                let system = pair.words().first()?.identifier(chart).system;
                (pair.is_local_end(chart) || charts.iter().any(is_local) && !self.is_shared(system))
                    .then_some(system)
            };
            let others = self
                .identifiers(&party.person)
                .filter(|id| id.pseudonym != party.number);
            Sketch {
                hospitals: said
                    .clone()
                    .map(|it| it.evidence.hospital)
                    .chain(holders)
                    .collect(),
                systems: others.map(|id| id.system).collect(),
                local_systems: party.all().filter_map(local_system).collect(),
                stated: Stated::of(&self.graph, &party.person.ids),
                traits: said.fold(0, |all, it| all | it.evidence.traits.stated()),
            }
        })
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
    pub(super) fn erased_person(&self, id: Pseudonym) -> Rc<Person> {
        Rc::new(Person {
            ids: self.graph.walk(id, |_, to| self.is_erased(to)),
            ..Person::default()
        })
    }
}
