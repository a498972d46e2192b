//! People whose charts have typing errors and shared numbers, and the truth about who is who.
//!
//! Twelve people have a national number each, and a chart at each of the first three hospitals. Each
//! two of them share an insurance policy, and the first two are twins. Clerks mistype national numbers
//! as other people's, correct them, leave them out, and sometimes know only a year of birth.
//! The first three people also have a duplicate chart at each hospital, which is merged and unmerged, and
//! one chart has a merge that names another person's national number.
//!
//! The model applies the three rules to the ledger's words by itself:
//!
//! 1. A request for either of two merged charts erases the other too, unless it was reviewed.
//! 2. A request erases another hospital's chart only across one number that it names or that its chart
//!    carries, and only if no carrier of that number contradicts another. If it was not reviewed, and nothing
//!    has ever put that number or that person in doubt, it must.
//! 3. A number is erased only if somebody names it. Each chart that is left beside an erased chart or number
//!    waits in a draft until somebody cancels that, and a number without records never does.
//!
//! Beyond the rules, a request erases the charts of one true person at most.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{
    Asserted, Assertion, ErasureRequest, Event, Identifier, LinkAction, LinkChange, LinkState,
    PairRemark, Position, Pseudonym, Query, Relation, Remark, Tag, Traits,
};
use tamsin_site_rules::ClientRequest;
use tamsin_state::State;

use crate::Patients;
use crate::dice::Dice;
use crate::links::Ends;
use crate::persons::{LinkViolation, Verdict, closure, forbid};

const PEOPLE: u8 = 12;
const TWINS: u8 = 2;
const HOSPITALS: u8 = 3;
/// The national numbers come first among the 64 identifiers, then the policies, the charts and the duplicates.
const FIRST_CHART: u8 = PEOPLE + PEOPLE / 2;
/// So many people have duplicates.
const DUPLICATED: u8 = 3;
/// The hospital, the person and the national number of the mistyped merge.
const MISTYPED_MERGE: (u8, u8, u8) = (2, 2, 3);

/// Records lie only under these.
pub(crate) const CHARTS: Patients =
    Patients(((1 << ((PEOPLE + DUPLICATED) * HOSPITALS)) - 1) << FIRST_CHART);

/// Whose chart this truly is. Nothing for a number.
fn owner(id: Pseudonym) -> Option<u8> {
    CHARTS
        .has(id)
        .then(|| (Patients::number(id) - FIRST_CHART) / HOSPITALS % PEOPLE)
}

fn hospital(chart: Pseudonym) -> u8 {
    (Patients::number(chart) - FIRST_CHART) % HOSPITALS
}

/// Whether nothing on these two charts tells their patients apart.
fn look_alike(one: Pseudonym, other: Pseudonym) -> bool {
    let born = |chart| owner(chart).map(|person| person.max(TWINS - 1));
    born(one) == born(other)
}

/// What the feed or the privacy office at `site` does next.
pub(crate) fn draw_request(dice: &mut Dice, site: usize) -> ClientRequest {
    // Most requests are about a few people, so that their charts meet.
    let among = dice.pick(&[4, 4, 4, PEOPLE.into()]);
    let (person, hospital) = (dice.index(among) as u8, site as u8 % HOSPITALS);
    let chart = FIRST_CHART + person * HOSPITALS + hospital;
    if site >= HOSPITALS.into() || dice.one_in(5) {
        let preview = Query::Preview(vec![Patients::pseudonym(chart)]);
        return ClientRequest::Query(if dice.one_in(4) {
            preview
        } else {
            Query::Drafts(None)
        });
    }
    let knows_day = !dice.one_in(4);
    let asserted = |number, relation| {
        let born = Some(Tag([number, person.max(TWINS - 1), 0, 0, 0, 0]));
        Asserted {
            identifier: Identifier {
                pseudonym: Patients::pseudonym(number),
                system: Tag::default(),
            },
            relation,
            traits: Traits([None, born, None, born.filter(|_| knows_day), None]),
            names_person: number < PEOPLE,
            is_local: number >= FIRST_CHART && relation == Relation::Merged,
        }
    };
    let national = match dice.within(0..=7) {
        0 => None,
        // Nothing could tell twins apart who had one national number.
        1 | 2 if person >= TWINS => Some(dice.index(among) as u8),
        _ => Some(person),
    };
    let (merging_hospital, merging_person, misnamed) = MISTYPED_MERGE;
    let numbers = national.into_iter().chain([PEOPLE + person / 2]);
    let duplicate = (person < DUPLICATED && !dice.one_in(3)).then_some(chart + PEOPLE * HOSPITALS);
    let mistyped = (hospital, person) == (merging_hospital, merging_person) && dice.one_in(2);
    let merges = duplicate.into_iter().chain(mistyped.then_some(misnamed));
    let assertion = Assertion {
        chart: asserted(chart, Relation::Own),
        others: numbers
            .map(|number| asserted(number, Relation::Number))
            .chain(merges.map(|other| asserted(other, Relation::Merged)))
            .collect(),
        updated_s: None,
    };
    ClientRequest::Link(LinkChange::new(
        Tag::default(),
        LinkAction::Assert(vec![assertion]),
    ))
}

fn both_ways<'a>(pairs: impl IntoIterator<Item = &'a Ends>) -> impl Iterator<Item = Ends> {
    pairs
        .into_iter()
        .flat_map(|&[one, other]| [[one, other], [other, one]])
}

/// What one history of the ledger has.
#[derive(Default)]
struct History {
    erased: Patients,
    erased_at: BTreeMap<Pseudonym, Position>,
    /// Each chart with all that it has ever named as merged.
    merged: BTreeSet<Ends>,
    /// Whether each chart has each number or duplicate, as a number or as a merge, and since when that is so.
    carries: BTreeMap<Ends, (Position, bool)>,
    /// The pairs of a chart and a number that it has ever had, or of two charts that an erasure has
    /// asked about, and those whose drafts were cancelled.
    had: BTreeSet<Ends>,
    cancelled: BTreeSet<Ends>,
    /// The identifiers under which a hospital has enrolled records.
    enrolled: Patients,
    /// The pairs that an officer's decision has linked.
    linked: BTreeSet<Ends>,
    /// The charts that a request in the last entry had to take with it.
    due: Patients,
    /// Each number of a chart that the last entry asked for, with each chart that carries it.
    carriers: Vec<Ends>,
}

#[derive(Default)]
pub(crate) struct Charts {
    history: History,
    has_rolled_back: bool,
    /// Each number with each person whose chart has carried it, in any history.
    ever_carried: BTreeSet<(Pseudonym, u8)>,
    /// All that any history has [had](History::had).
    ever_had: BTreeSet<Ends>,
    /// What each request named, and whose charts it has erased, in any history.
    requests: BTreeMap<Position, (Patients, BTreeSet<u8>)>,
    /// Whom the rules let each request erase, by the words that the ledger had when it took that request.
    allowed: BTreeMap<Position, Patients>,
    /// How many charts were erased with another, and which have waited in drafts.
    pub crossed: u64,
    pub drafted: Patients,
}

impl Charts {
    pub fn roll_back(&mut self) {
        self.history = History::default();
        self.has_rolled_back = true;
    }

    pub fn erased(&self) -> Patients {
        self.history.erased
    }

    /// `asked` is whom any client has ever named.
    pub fn follow(&mut self, event: &Event, asked: Patients) -> Verdict {
        match event {
            Event::Link(words) => {
                for word in words {
                    match word.state {
                        LinkState::Carried | LinkState::Questioned => {
                            self.history.had.insert(word.ends);
                            self.ever_had.insert(word.ends);
                        }
                        LinkState::Cancelled => _ = self.history.cancelled.insert(word.ends),
                        LinkState::Restored => _ = self.history.linked.insert(word.ends),
                        _ => {}
                    }
                }
            }
            Event::Enrol { pseudonyms, .. } => {
                self.history.enrolled |= pseudonyms.iter().copied().collect();
            }
            Event::Unenrol { pseudonyms, .. } => {
                self.history.enrolled -= pseudonyms.iter().copied().collect();
            }
            Event::Remarks(remarks) => remarks.iter().for_each(|remark| self.note(remark)),
            Event::Erase {
                requests, restored, ..
            } => {
                let named = requests.iter().filter(|request| request.asked);
                let named: Patients = named.map(|request| request.pseudonym).collect();
                forbid(named - asked, LinkViolation::Stranger)?;
                for request in requests.iter().filter(|request| request.asked && !restored) {
                    self.judge(request);
                }
                return requests
                    .iter()
                    .try_for_each(|request| self.erase(request, *restored));
            }
            _ => {}
        }
        Ok(())
    }

    fn note(&mut self, &PairRemark { mut ends, remark }: &PairRemark) {
        let Remark::Evidence(said) = remark else {
            return;
        };
        if !said.chart_is_lesser {
            ends.reverse();
        }
        let is_merged = said.relation == Relation::Merged;
        self.history.merged.extend(is_merged.then_some(ends));
        let carries = said.relation == Relation::Number || is_merged;
        let known = self.history.carries.entry(ends).or_default();
        *known = (said.position, carries).max(*known);
        self.ever_carried.extend(
            owner(ends[0])
                .filter(|_| carries)
                .map(|person| (ends[1], person)),
        );
    }

    fn carries(&self, chart: Pseudonym, number: Pseudonym) -> bool {
        let (history, ends) = (&self.history, [chart.min(number), chart.max(number)]);
        history
            .carries
            .get(&[chart, number])
            .is_some_and(|&(_, carries)| carries)
            && history.had.contains(&ends)
            && !history.cancelled.contains(&ends)
    }

    /// A recovery can bring back a number of a chart that has since been sent without it. Such a chart
    /// may wait in a draft, where another would be erased.
    fn surely_carries(&self, chart: Pseudonym, number: Pseudonym) -> bool {
        let last_word = |other| {
            self.history
                .carries
                .get(&[chart, other])
                .map(|&(position, _)| position)
        };
        let is_outdated = self.has_rolled_back && last_word(number) < last_word(chart);
        self.carries(chart, number) && !is_outdated
    }

    /// Rule 1: `id` and the chart that is merged with it, if `stands` says so.
    fn stated(&self, id: Pseudonym, stands: fn(&Self, Pseudonym, Pseudonym) -> bool) -> Patients {
        let is_merged = |&other: &Pseudonym| stands(self, id, other) || stands(self, other, id);
        let merged = CHARTS
            .pseudonyms()
            .filter(|_| CHARTS.has(id))
            .filter(is_merged);
        merged.chain([id]).collect()
    }

    /// The numbers that a request for `id` may cross.
    fn numbers_around(&self, id: Pseudonym) -> Vec<Pseudonym> {
        let own =
            self.stated(id, Self::carries) - (self.history.erased - [id].into_iter().collect());
        let is_near = |&number: &Pseudonym| {
            number == id || own.pseudonyms().any(|chart| self.carries(chart, number))
        };
        (0..FIRST_CHART)
            .map(Patients::pseudonym)
            .filter(is_near)
            .collect()
    }

    /// Notes whom a client's `request` may erase, and whom it must.
    fn judge(&mut self, request: &ErasureRequest) {
        let id = request.pseudonym;
        let (mut allowed, mut due) = (self.stated(id, Self::carries), Patients::default());
        for number in self.numbers_around(id) {
            let carriers =
                Vec::from_iter(CHARTS.pseudonyms().filter(|&it| self.carries(it, number)));
            let agree = |(&one, &other): (&Pseudonym, &Pseudonym)| {
                look_alike(one, other) && (one == other || hospital(one) != hospital(other))
            };
            let names_person = Patients::number(number) < PEOPLE;
            let mut pairs = carriers
                .iter()
                .flat_map(|one| carriers.iter().map(move |other| (one, other)));
            if pairs.all(agree) && (names_person || carriers.len() == 1) {
                for &chart in &carriers {
                    allowed |= self.stated(chart, Self::carries);
                }
                if names_person && self.is_beyond_doubt(id, number) {
                    due |= carriers.into_iter().collect();
                }
            }
        }
        // An earlier request that is held back may be on its way to `id`. This one then takes that way too.
        for &earlier in self.allowed.values().filter(|earlier| earlier.has(id)) {
            allowed |= earlier;
        }
        *self.allowed.entry(request.position).or_default() |= allowed;
        if !request.reviewed && !self.history.erased.has(id) {
            self.history.due |= due | self.stated(id, Self::surely_carries);
        }
    }

    /// Whether all the charts that are said to have `number` surely do, and nothing has happened to their
    /// patient that would put a request for `id` in doubt.
    fn is_beyond_doubt(&self, id: Pseudonym, number: Pseudonym) -> bool {
        let history = &self.history;
        let is_said =
            |&chart: &Pseudonym| history.carries.get(&[chart, number]).is_some_and(|it| it.1);
        let said = Vec::from_iter(CHARTS.pseudonyms().filter(is_said));
        let is_theirs = |&end: &Pseudonym| said.iter().any(|&chart| owner(chart) == owner(end));
        // What was on a chart when it was erased can no longer be corrected.
        let is_against = |chart| {
            let lost = history.carries.get(&[chart, number]).map(|it| it.0);
            !is_theirs(&chart)
                && lost
                    .zip(history.erased_at.get(&chart))
                    .is_some_and(|(lost, &erased)| !lost.precedes(erased))
        };
        // Such a chart may be another patient's, until an officer has decided that.
        let waits = |&chart: &Pseudonym| {
            let merged = history
                .merged
                .iter()
                .filter(|&&[chart, other]| self.carries(chart, other));
            both_ways(history.linked.iter().chain(merged))
                .any(|[own, other]| own == chart && history.erased.has(other))
        };
        (id == number || said.contains(&id))
            && !CHARTS.pseudonyms().any(is_against)
            && !said.iter().any(waits)
            && !history.erased.has(number)
            && said.iter().all(|&chart| self.surely_carries(chart, number))
            && !history.erased.pseudonyms().any(|erased| is_theirs(&erased))
            && !history
                .cancelled
                .iter()
                .any(|ends| ends.iter().all(is_theirs))
    }

    fn erase(&mut self, request: &ErasureRequest, restored: bool) -> Verdict {
        let (id, only) = (request.pseudonym, Patients::from_iter([request.pseudonym]));
        if self.history.erased.has(id) {
            return Ok(());
        }
        self.history.erased |= only;
        self.history.erased_at.insert(id, request.position);
        let is_new = request.asked && !restored;
        let allowed = self.allowed.get(&request.position).copied();
        forbid(only - allowed.unwrap_or_default(), LinkViolation::Guessed)?;
        let had = Vec::from_iter(self.ways().filter(|&[chart, _]| is_new && chart == id));
        for [_, number] in had {
            let charts = CHARTS
                .pseudonyms()
                .filter(|&chart| self.carries(id, number) && self.carries(chart, number));
            let carriers = Vec::from_iter(charts.map(|chart| [number, chart]));
            self.history.carriers.extend(carriers);
        }
        let (named, people) = self.requests.entry(request.position).or_default();
        if is_new {
            *named |= only;
        }
        let Some(person) = owner(id) else {
            return Ok(());
        };
        people.insert(person);
        self.crossed += u64::from(!request.asked && !restored);
        let is_meant =
            |named| owner(named) == Some(person) || self.ever_carried.contains(&(named, person));
        match named.pseudonyms().any(is_meant) && people.len() <= named.pseudonyms().count() {
            true => Ok(()),
            false => Err(LinkViolation::Stranger(only)),
        }
    }

    /// Each chart with each number that it has had, both ways round, unless their draft was cancelled.
    fn ways(&self) -> impl Iterator<Item = Ends> {
        both_ways(self.history.had.difference(&self.history.cancelled))
    }

    /// Every way by which the drafts of one erasure could lead to those of another.
    fn possible_ways(&self) -> Vec<Ends> {
        self.ways().chain(both_ways(&self.history.linked)).collect()
    }

    /// All that approving a draft may erase: its chart, and what is merged with that.
    pub fn in_or_behind_drafts(&self) -> Patients {
        let erased = self.history.erased;
        let ways = self.possible_ways().into_iter();
        let waiting = ways.filter(|&[from, to]| erased.has(from) && !erased.has(to));
        let stated = waiting.map(|[_, to]| self.stated(to, Self::carries));
        stated.fold(Patients::default(), |all, more| all | more) - erased
    }

    /// Each erased identifier with each chart that it has left behind. A duplicate that was unmerged again
    /// is no chart until it has records.
    fn left_behind(&self) -> impl Iterator<Item = Ends> {
        let History {
            erased, enrolled, ..
        } = self.history;
        let was_unmerged = |way| self.history.carries.get(&way).is_some_and(|it| !it.1);
        self.ways().filter(move |&[from, to]| {
            erased.has(from)
                && (CHARTS - erased).has(to)
                && (enrolled.has(to) || !was_unmerged([from, to]))
        })
    }

    /// The identifiers that wait in the drafts of these `erased` ones.
    pub fn waiting_on(&self, erased: Patients) -> Patients {
        self.left_behind()
            .filter(|&[from, _]| erased.has(from))
            .map(|[_, to]| to)
            .collect()
    }

    /// The same person's charts that wait in drafts of `erased`, and then all that its drafts could reach.
    pub fn waiting_with(&self, erased: Pseudonym) -> [Patients; 2] {
        let only = Patients::from_iter([erased]);
        let own = self.waiting_on(only).pseudonyms();
        let own = own.filter(|&chart| owner(chart).is_some() && owner(chart) == owner(erased));
        let reach = closure(only, &self.possible_ways()) - self.history.erased;
        [own.collect(), reach]
    }

    pub fn check(&mut self, ledger: &State) -> Verdict {
        let is_free = |id: &Pseudonym| ledger.held_back(&[*id]).is_empty();
        let missed = (self.history.due - self.history.erased).pseudonyms();
        forbid(missed.filter(is_free).collect(), LinkViolation::LeftBehind)?;
        self.history.due = Patients::default();
        let carriers = std::mem::take(&mut self.history.carriers).into_iter();
        let erased = self.history.erased;
        let was_drafted = |chart| {
            // Of a cancelled draft, a recovery brings back only the cancellation.
            let decided = self.history.cancelled.intersection(&self.ever_had);
            both_ways(self.history.had.iter().chain(decided))
                .any(|[from, to]| to == chart && (erased & CHARTS).has(from))
        };
        let spared =
            carriers.filter(|ends| ends.iter().all(|end| !erased.has(*end) && is_free(end)));
        let overlooked = spared
            .map(|[_, chart]| chart)
            .filter(|&chart| !was_drafted(chart));
        forbid(overlooked.collect(), LinkViolation::NoDraft)?;
        let waiting = Vec::from_iter(self.left_behind().filter(|[_, to]| is_free(to)));
        self.drafted |= waiting.iter().map(|&[_, to]| to).collect::<Patients>() & CHARTS;
        let members = ledger.members().filter(|&(site, _)| ledger.belongs(site));
        let listed = members.flat_map(|(site, _)| ledger.waiting_links(site));
        let listed =
            BTreeSet::from_iter(listed.map(|each| [each.erased, each.waiting().pseudonym]));
        let is_number = |&[_, to]: &Ends| {
            !CHARTS.has(to) && !self.history.linked.iter().any(|it| it.contains(&to))
        };
        let needless = listed
            .iter()
            .filter(|way| is_number(way) && self.history.carries.contains_key(*way));
        forbid(
            needless.map(|&[_, to]| to).collect(),
            LinkViolation::FalseDraft,
        )?;
        let is_hidden = |way: &&Ends| {
            !listed.contains(*way)
                || ledger
                    .status(way[0])
                    .is_none_or(|status| status.drafts.is_empty())
        };
        forbid(
            waiting
                .iter()
                .filter(is_hidden)
                .map(|&[_, to]| to)
                .collect(),
            LinkViolation::NoDraft,
        )
    }
}
