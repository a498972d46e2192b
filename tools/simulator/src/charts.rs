//! People whose charts have typing errors and shared numbers, and the truth about who is who.
//!
//! Twelve people have a national number each, and a chart at each of the first three hospitals. Each
//! two of them share an insurance policy, and the first two are twins. Clerks mistype national numbers
//! as other people's, correct them, leave them out, and sometimes know only a year of birth.
//! The first three people also have a duplicate chart at each hospital, which is merged and unmerged, and
//! one chart has a merge that names another person's national number.
//!
//! - A request erases the charts of one person at most: the one whose chart it names, or one whose chart
//!   has carried the number that it names.
//! - An unreviewed request for a chart erases the person's other charts that carry the same number.
//!   Only while a recovery lacks a hospital, which may hold records under that number, does a number that
//!   a stranger has carried too wait in a draft instead. So does the number of a person of whom an officer
//!   has said, wrongly, that two of their charts are different people's, or whose chart says that it was
//!   merged into an erased stranger's. If the chart states no day of birth, and its mistyped merge matches
//!   another of the person's charts that does, the charts that state a day may wait too.
//! - An unreviewed request for either of two merged charts erases the other too.
//! - A chart and a number of which only one is erased are in a draft, until somebody cancels that.
//! - If a request for a chart spares one of its numbers, each other chart with that number gets a draft.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::site::ClientRequest;
use tamsin_protocol::{
    Asserted, Assertion, ErasureRequest, Event, Identifier, LinkAction, LinkChange, LinkState,
    PairRemark, Position, Pseudonym, Query, Relation, Remark, SiteId, State, Tag, Traits,
};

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
/// The hospital, the person and the national number of the mistyped merge. That hospital puts the number
/// on no chart, since it would then have merged two charts of its own, and that is believed.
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
    let is_misnamed = hospital == merging_hospital && national == Some(misnamed);
    let numbers = national.filter(|_| !is_misnamed).into_iter();
    let numbers = numbers.chain([PEOPLE + person / 2]);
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
    /// Whether each chart carries each number or is merged with its duplicate, and since when that is so.
    carries: BTreeMap<Ends, (Position, bool)>,
    /// The pairs of a chart and a number that it has ever had, or of two charts that an erasure has
    /// asked about, and those whose drafts were cancelled.
    had: BTreeSet<Ends>,
    cancelled: BTreeSet<Ends>,
    /// The pairs of a chart and an identifier whose last evidence states a day of birth.
    with_day: BTreeSet<Ends>,
    /// The pairs that an officer's decision has linked.
    linked: BTreeSet<Ends>,
    /// The charts that a request in the last entry had to take with it.
    due: Patients,
    /// Each number of a chart that the last entry asked for, with each chart that carries it.
    carriers: Vec<Ends>,
    /// The hospitals that a recovery has gone on without, and that have not returned. After a recovery, they include
    /// one that has said that its disk has patients whom its roster lacks, until it has vouched.
    left_out: BTreeSet<SiteId>,
    has_halted: bool,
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
            Event::Excuse { site } => _ = self.history.left_out.insert(*site),
            Event::Halt { .. } => self.history.has_halted = true,
            Event::Doubt { site } if self.history.has_halted => {
                self.history.left_out.insert(*site);
            }
            Event::Vouch { site } => _ = self.history.left_out.remove(site),
            Event::Remarks(remarks) => remarks.iter().for_each(|remark| self.note(remark)),
            Event::Erase {
                requests, restored, ..
            } => {
                let named = requests.iter().filter(|request| request.asked);
                let named: Patients = named.map(|request| request.pseudonym).collect();
                forbid(named - asked, LinkViolation::Stranger)?;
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
        let carries = said.relation == Relation::Number || is_merged && CHARTS.has(ends[1]);
        let known = self.history.carries.entry(ends).or_default();
        *known = (said.position, carries).max(*known);
        if known.0 == said.position {
            let Traits([.., day, _birth_order]) = said.traits;
            match day.is_some() && said.relation != Relation::Former {
                true => self.history.with_day.insert(ends),
                false => self.history.with_day.remove(&ends),
            };
        }
        self.ever_carried.extend(
            owner(ends[0])
                .filter(|_| carries || is_merged)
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

    /// The chart and the number of the mistyped merge, if this history has had it.
    fn mistyped_merge(&self) -> Option<Ends> {
        let (hospital, person, misnamed) = MISTYPED_MERGE;
        let ends = [FIRST_CHART + person * HOSPITALS + hospital, misnamed].map(Patients::pseudonym);
        self.ways().find(|&way| way == ends)
    }

    /// Whether the mistyped merge is on a chart of `person`, and names a number that is erased.
    fn is_merged_into_erased_stranger(&self, person: u8) -> bool {
        self.mistyped_merge().is_some_and(|[chart, number]| {
            owner(chart) == Some(person) && self.history.erased.has(number)
        })
    }

    /// Whether the chart that was `asked` for states no day of birth, and matches two that do by different
    /// numbers: `other`, and a third by the mistyped merge. Those two might differ in that day.
    fn lacks_day_between(&self, asked: Pseudonym, other: Pseudonym) -> bool {
        let has_day = |chart, number| self.history.with_day.contains(&[chart, number]);
        self.mistyped_merge().is_some_and(|[chart, misnamed]| {
            let is_third =
                |third| third != other && owner(third) == owner(asked) && has_day(third, misnamed);
            chart == asked
                && !has_day(asked, asked)
                && has_day(other, other)
                && (CHARTS - self.history.erased).pseudonyms().any(is_third)
        })
    }

    fn erase(&mut self, request: &ErasureRequest, restored: bool) -> Verdict {
        let (id, only) = (request.pseudonym, Patients::from_iter([request.pseudonym]));
        if self.history.erased.has(id) {
            return Ok(());
        }
        self.history.erased |= only;
        let is_new = request.asked && !restored;
        if let Some(person) = owner(id).filter(|_| is_new && !request.reviewed) {
            let is_merged = |&other: &Pseudonym| {
                self.surely_carries(id, other) || self.surely_carries(other, id)
            };
            self.history.due |= CHARTS.pseudonyms().filter(is_merged).collect();
            let number = Patients::pseudonym(person);
            let is_contested = self
                .ever_carried
                .iter()
                .any(|&(carried, by)| carried == number && by != person);
            let is_parted = self
                .history
                .cancelled
                .iter()
                .any(|ends| ends.iter().all(|&end| owner(end) == Some(person)));
            let may_wait = is_contested && !self.history.left_out.is_empty()
                || is_parted
                || self.is_merged_into_erased_stranger(person);
            if self.surely_carries(id, number) && !self.history.erased.has(number) && !may_wait {
                let own = CHARTS
                    .pseudonyms()
                    .filter(|&chart| owner(chart) == Some(person));
                let due = own
                    .filter(|&chart| self.surely_carries(chart, number))
                    .filter(|&chart| !self.lacks_day_between(id, chart))
                    .collect();
                self.history.due |= due;
            }
        }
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

    /// Every way by which approving a draft could go on to a further identifier.
    pub fn possible_ways(&self) -> Vec<Ends> {
        self.ways().chain(both_ways(&self.history.linked)).collect()
    }

    /// Each erased identifier with each chart or number that it has left behind.
    fn left_behind(&self) -> impl Iterator<Item = Ends> {
        let erased = self.history.erased;
        self.ways()
            .filter(move |&[from, to]| erased.has(from) && !erased.has(to))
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
