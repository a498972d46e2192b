//! Which charts have which numbers, by their own word or by a feed's link.
//!
//! What is set aside follows from this while entries are applied, so a change here needs a new vocabulary.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::Relation::{Former, Merged, Number};
use tamsin_protocol::{CARRIERS_MAX, Evidence, LinkState, PatientLink, Pseudonym, Remark, Traits};

use super::stated::Identities;
use crate::ends;
use crate::persons::links::Carrier;

impl Identities<'_> {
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
    pub(super) fn carriers_on(&self, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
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

    /// Whether a link between the two was withdrawn, or a draft between them cancelled.
    pub(super) fn are_parted(&self, one: Pseudonym, other: Pseudonym) -> bool {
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
