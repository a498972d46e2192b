//! Who is really who, and what the hospitals, the index and the officers have said so far.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};

/// A national number if it is below ten, and otherwise a chart whose tens are its hospital.
pub type Id = u8;

/// Each person is named by their true national number.
pub const ANNA: Id = 1;
pub const BOB: Id = 2;

pub const fn hospital(id: Id) -> u8 {
    id / 10
}

#[derive(PartialEq, Eq, Hash)]
pub struct Chart {
    pub id: Id,
    pub owner: Id,
    /// The date of birth that it states.
    pub born: Option<u8>,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// A hospital sends a chart with this number, which may be mistyped, or with none.
    Send(Id, Option<Id>),
    /// It sends the later of one patient's two charts as merged with the other.
    Merge(Id, Id),
    /// Its feed links a chart to a number, which may be mistyped.
    Feed(Id, Id),
    /// The index links a chart to its true number, or to another hospital's chart, which may be a stranger's.
    Index(Id, Id),
    /// An officer withdraws a link that joins two people.
    Withdraw(Id, Id),
    /// A patient asks for erasure, by their true number or by a chart.
    Request(Id),
    /// That request is sent again.
    Repeat(Id),
    /// An officer, who knows the truth, approves or cancels a draft.
    Decide { erased: Id, waiting: Id },
}

type Pairs = BTreeSet<[Id; 2]>;

fn pair(one: Id, other: Id) -> [Id; 2] {
    [one.min(other), one.max(other)]
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Truth {
    cast: &'static [Chart],
    /// The number on each chart that has been sent.
    pub on_chart: BTreeMap<Id, Option<Id>>,
    pub merged: Pairs,
    /// Each chart with every number that has been on it.
    had: Pairs,
    fed: Pairs,
    indexed: Pairs,
    /// Those of `had` and `fed` that the hospital has since replaced by another number.
    corrected: Pairs,
    withdrawn: Pairs,
    /// The ends of each cancelled draft.
    cancelled: Pairs,
    /// The waiting end of each, after every identifier that was erased by then. A later request must ask anew.
    cleared: Pairs,
    asked: BTreeSet<Id>,
    pub erased: BTreeSet<Id>,
    /// The patient for whose sake each of those was erased.
    sakes: BTreeMap<Id, Id>,
}

impl Truth {
    pub fn of(cast: &'static [Chart]) -> Self {
        Self {
            cast,
            ..Self::default()
        }
    }

    fn charts(&self) -> impl Iterator<Item = Id> + Clone {
        self.cast.iter().map(|chart| chart.id)
    }

    pub fn owner(&self, id: Id) -> Id {
        let chart = self.cast.iter().find(|chart| chart.id == id);
        chart.map_or(id, |chart| chart.owner)
    }

    pub fn born(&self, id: Id) -> Option<u8> {
        self.cast.iter().find(|chart| chart.id == id)?.born
    }

    /// All that could happen next, except for decisions.
    pub fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for chart in self.charts() {
            let numbers = [None, Some(ANNA), Some(BOB)].into_iter();
            let news = numbers.filter(|number| self.on_chart.get(&chart) != Some(number));
            steps.extend(news.map(|number| Step::Send(chart, number)));
            let unfed = [ANNA, BOB].into_iter();
            let unfed = unfed.filter(|&number| !self.fed.contains(&pair(chart, number)));
            steps.extend(unfed.map(|number| Step::Feed(chart, number)));
            steps.push(Step::Index(chart, self.owner(chart)));
        }
        for (one, other) in self.charts().tuple_combinations() {
            if hospital(one) != hospital(other) {
                steps.push(Step::Index(one, other));
            } else if self.owner(one) == self.owner(other) && self.merged.is_empty() {
                steps.push(Step::Merge(other, one));
            }
        }
        let links = &(&self.fed | &self.indexed) - &self.withdrawn;
        let wrong = links.into_iter().filter(|&ends| !self.are_one(ends));
        steps.extend(wrong.map(|[one, other]| Step::Withdraw(one, other)));
        let ask = |id| match self.asked.contains(&id) {
            true => Step::Repeat(id),
            false => Step::Request(id),
        };
        steps.extend(self.charts().chain([ANNA, BOB]).map(ask));
        steps
    }

    fn are_one(&self, [one, other]: [Id; 2]) -> bool {
        self.owner(one) == self.owner(other)
    }

    /// Whether `id` is that of the patient for whose sake `erased` was erased.
    pub fn is_wanted(&self, erased: Id, id: Id) -> bool {
        self.sakes[&erased] == self.owner(id)
    }

    /// Notes a step, after which the ledger has `erased` these.
    pub fn take(&mut self, step: Step, erased: BTreeSet<Id>) {
        match step {
            Step::Send(chart, number) => {
                self.on_chart.insert(chart, number);
                if let Some(number) = number {
                    self.had.insert(pair(chart, number));
                    self.corrected.remove(&pair(chart, number));
                    let other = pair(chart, ANNA + BOB - number);
                    if self.had.contains(&other) || self.fed.contains(&other) {
                        self.corrected.insert(other);
                    }
                }
            }
            Step::Merge(chart, other) => {
                self.on_chart.entry(chart).or_default();
                self.merged.insert(pair(chart, other));
            }
            Step::Feed(chart, number) => _ = self.fed.insert(pair(chart, number)),
            Step::Index(one, other) => _ = self.indexed.insert(pair(one, other)),
            Step::Withdraw(one, other) => _ = self.withdrawn.insert(pair(one, other)),
            Step::Request(id) => _ = self.asked.insert(id),
            Step::Decide { erased, waiting } if !self.is_wanted(erased, waiting) => {
                self.cancelled.insert(pair(erased, waiting));
                self.cleared
                    .extend(self.erased.iter().map(|&id| [id, waiting]));
            }
            Step::Decide { .. } | Step::Repeat(_) => {}
        }
        if let Step::Request(id) | Step::Decide { waiting: id, .. } = step {
            let sake = self.owner(id);
            self.sakes
                .extend((&erased - &self.erased).into_iter().map(|id| (id, sake)));
        }
        self.erased = erased;
    }

    fn is_among(&self, pairs: &[&Pairs], one: Id, other: Id) -> bool {
        let ends = pair(one, other);
        pairs.iter().any(|all| all.contains(&ends)) && !self.withdrawn.contains(&ends)
    }

    fn is_stated(&self, one: Id, other: Id) -> bool {
        self.is_among(&[&self.indexed, &self.merged], one, other)
            && !self.cancelled.contains(&pair(one, other))
    }

    /// `id`, and all that the index or a merge says to be the same person.
    pub fn stated(&self, id: Id) -> BTreeSet<Id> {
        let (mut all, mut frontier) = (BTreeSet::from([id]), vec![id]);
        while let Some(from) = frontier.pop() {
            let others = self.charts().chain([ANNA, BOB]);
            let others = others.filter(|&to| self.is_stated(from, to));
            frontier.extend(others.filter(|&to| all.insert(to)));
        }
        all
    }

    /// Whether anybody has ever said that the two belong together, and nobody has taken that back. Cancelling
    /// a draft takes back a link, and takes no number off a chart.
    fn touch(&self, one: Id, other: Id) -> bool {
        self.is_among(&[&self.had], one, other)
            || self.is_among(&[&self.fed, &self.indexed, &self.merged], one, other)
                && !self.cancelled.contains(&pair(one, other))
    }

    /// The same, if the hospital has not corrected it.
    fn claims(&self, chart: Id, number: Id) -> bool {
        self.is_stated(chart, number)
            || self.touch(chart, number) && !self.corrected.contains(&pair(chart, number))
    }

    /// Whether what has been said shows, or may show, that these charts are two people's.
    fn differ(&self, one: Id, other: Id) -> bool {
        let born = |id| self.born(id).filter(|_| self.on_chart.contains_key(&id));
        let ends = pair(one, other);
        born(one)
            .zip(born(other))
            .is_some_and(|(one, other)| one != other)
            || hospital(one) == hospital(other) && !self.merged.contains(&ends)
            || self.withdrawn.contains(&ends)
            || self.cancelled.contains(&ends)
    }

    /// Whether `id` is not the patient who has asked by `asked`, and somebody could have known that.
    pub fn is_known_stranger(&self, asked: Id, id: Id) -> bool {
        let (named, his) = (self.stated(asked), self.stated(id));
        // A wrong link of the index's has muddled who is who, for everybody.
        let is_muddled = |ids: &BTreeSet<Id>| !ids.iter().map(|&it| self.owner(it)).all_equal();
        if self.are_one([asked, id]) || is_muddled(&named) || is_muddled(&his) {
            return false;
        }
        let is_hers = |&chart: &Id| {
            named.contains(&chart) || self.are_one([chart, asked]) && self.claims(chart, asked)
        };
        let his_charts = Vec::from_iter(self.charts().filter(|chart| his.contains(chart)));
        let has_now = |&chart: &Id, number| match self.had.contains(&pair(chart, number)) {
            true => self.on_chart[&chart] == Some(number),
            false => self.claims(chart, number),
        };
        let mut both = iproduct!(self.charts().filter(is_hers), &his_charts);
        both.any(|(hers, &his)| self.differ(hers, his))
            || hospital(asked) == 0
                && (his.contains(&self.owner(id))
                    || !his_charts.iter().any(|it| has_now(it, asked)))
    }

    /// The charts that a request for `id` must erase with no officer's help. If it is a number that was never on a
    /// stranger's chart, or only until that was corrected, those are all the agreeing charts that have it.
    pub fn due(&self, id: Id) -> BTreeSet<Id> {
        let claimants = Vec::from_iter(self.charts().filter(|&chart| self.claims(chart, id)));
        let is_plain = |&chart: &Id| {
            self.on_chart.get(&chart) == Some(&Some(id))
                && self.stated(chart).iter().all(|&it| self.are_one([it, id]))
        };
        let is_plain = hospital(id) == 0
            && claimants.iter().all(is_plain)
            && (claimants.iter().flat_map(|&chart| self.stated(chart)))
                .filter(|&it| hospital(it) > 0)
                .sorted()
                .dedup()
                .tuple_combinations()
                .all(|(one, other)| !self.differ(one, other));
        match self.erased.is_empty() {
            true if is_plain => &self.stated(id) | &claimants.into_iter().collect(),
            true => self.stated(id),
            false => [id].into(),
        }
    }

    /// The charts that a link, a merge, or a present or former number connects with `erased`, and that are
    /// neither erased nor cleared by an officer.
    pub fn left_beside(&self, erased: Id) -> BTreeSet<Id> {
        let is_connected = |&chart: &Id| {
            let is_shared = |number| self.touch(erased, number) && self.touch(chart, number);
            self.touch(erased, chart) || [ANNA, BOB].into_iter().any(is_shared)
        };
        let is_cleared = |chart: Id| {
            let was_cancelled = |id| self.cancelled.iter().any(|ends| ends.contains(&id));
            let was_cleared = |id| {
                let is_linked = |other| self.is_among(&[&self.fed, &self.indexed], erased, other);
                let is_asked = |other| other == erased || is_linked(other);
                (self.cleared.iter()).any(|&[other, cleared]| cleared == id && is_asked(other))
                    || !self.is_wanted(erased, chart) && was_cancelled(id)
            };
            self.stated(chart).into_iter().any(was_cleared)
        };
        let left = self.charts().filter(|chart| !self.erased.contains(chart));
        left.filter(is_connected)
            .filter(|&it| !is_cleared(it))
            .collect()
    }

    /// Whether the erasure of `erased` must not complete while `chart` is left.
    pub fn keeps_open(&self, erased: Id, chart: Id) -> bool {
        let hers = self.erased.iter().filter(|&&it| hospital(it) > 0);
        let mut both = iproduct!(self.stated(chart), hers);
        let may_contradict = both.any(|(other, &hers)| {
            (self.born(hers).zip(self.born(other))).is_some_and(|(one, other)| one != other)
        });
        self.is_stated(erased, chart) || !may_contradict
    }
}
