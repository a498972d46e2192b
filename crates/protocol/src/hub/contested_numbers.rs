//! Drafts for the charts that share a number with an erased person, where that number's own pairs
//! make none.
//!
//! A pair is a draft while exactly one of its ends is erased. That shows no other carrier of a number
//! that was spared, and none whose draft was cancelled in another patient's erasure.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::entry_builder::EntryBuilder;
use crate::state::{Pair, ends};
use crate::{
    Author, CARRIERS_MAX, Identifier, LinkState, PairRemark, PatientLink, Pseudonym, Relation,
    Remark, SiteId,
};

/// Two charts that carry one number, of which a request erases only the first.
pub(super) struct Rivals {
    charts: [Identifier; 2],
    number: Pseudonym,
    /// The site that sent the second chart.
    site: SiteId,
}

/// Whether a pair with one erased end is a draft, or was one that an officer has cancelled. A link
/// that was withdrawn before the erasure has put no question to anybody.
fn has_been_draft(pair: &Pair) -> bool {
    let is_decision =
        |word: &PatientLink| word.state == LinkState::Cancelled && !pair.is_limited(word);
    let mut retractions = pair.words().iter().filter(|word| !word.holds());
    pair.summary()
        .is_some_and(|word| word.holds() || retractions.all(is_decision))
}

impl EntryBuilder<'_> {
    /// The other charts with those numbers of `person` that the erasure spares. A placeholder has
    /// only its own draft.
    pub(super) fn rivals_of(&self, person: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        let carried = |chart, number| self.links.pair(ends(chart, number)).carried();
        let asserted = person
            .iter()
            .flat_map(|&chart| self.links.asserted_by(chart));
        let spared = asserted.filter(|own| {
            !own.is(Relation::Former)
                && !person.contains(&own.number)
                && !self.is_erased(own.number)
        });
        let mut rivals = Vec::new();
        for own in spared.unique_by(|own| own.number) {
            let number = own.number;
            let others = self.links.charts_with(number).map(|(_, chart, _)| chart);
            let others = others.take(CARRIERS_MAX + 1).collect_vec();
            if others.len() > CARRIERS_MAX {
                continue;
            }
            let others = others.into_iter().filter(|chart| !person.contains(chart));
            let words = others.filter_map(|chart| carried(chart, number));
            for (other, own) in words.cartesian_product(carried(own.chart, number)) {
                rivals.push(Rivals {
                    charts: [own.other_end(number), other.other_end(number)],
                    number,
                    site: other.author.site,
                });
            }
        }
        rivals
    }

    /// Gives each of these charts a draft. An approval only continues an earlier erasure, and so
    /// does not ask again about a chart that has had a draft in that one.
    pub(super) fn draft_rivals(&mut self, author: Author, rivals: Vec<Rivals>, is_approval: bool) {
        let mut drafted = BTreeSet::new();
        for Rivals {
            charts,
            number,
            site,
        } in rivals
        {
            let other = charts[1].pseudonym;
            let is_settled = self.is_erased(other)
                || self.is_erased(number)
                || is_approval && self.has_had_draft(other, number);
            if !is_settled && drafted.insert(other) {
                self.draft(author, charts, site);
            }
        }
    }

    /// Whether `chart` has been in a draft with an erased chart that still carries `number`.
    fn has_had_draft(&self, chart: Pseudonym, number: Pseudonym) -> bool {
        let mut carriers = self.links.charts_with(number).take(CARRIERS_MAX);
        carriers.any(|(_, other, _)| {
            self.is_erased(other)
                && has_been_draft(&self.links.pair(ends(chart, other)))
                && self.links.pair(ends(other, number)).carried().is_some()
        })
    }

    /// An officer has decided that `number` was the erased person's. The charts that have had drafts
    /// of their own are parted from it, so that nobody is asked about them twice.
    pub(super) fn settle_number(&mut self, author: Author, number: Pseudonym) {
        let charts = self.links.charts_with(number).take(CARRIERS_MAX);
        let asked = charts
            .filter(|&(_, chart, _)| !self.is_erased(chart) && self.has_had_draft(chart, number));
        let words =
            asked.filter_map(|(_, chart, _)| self.links.pair(ends(chart, number)).carried());
        for word in words.collect_vec() {
            let cancelled = PatientLink {
                state: LinkState::Cancelled,
                seconded: self.links.pair(word.ends).has_other_list(&word),
                author,
                position: self.next_position(),
                ..word
            };
            self.restore_links(Vec::new(), vec![cancelled]);
        }
    }

    /// Asks whether two charts are one person, unless something has been said of them already. The
    /// draft is also shown at `site`.
    fn draft(&mut self, author: Author, charts: [Identifier; 2], site: SiteId) {
        for mut word in self.links_in(&charts, author) {
            if self.links.get(word.ends).is_none() {
                // No erasure may follow it, and nobody has said that the two are one person.
                (word.late, word.list.late) = (true, false);
                let (ends, list) = (word.ends, word.list.hash);
                let remark = Remark::Repeated { list, site };
                self.restore_links(vec![PairRemark { ends, remark }], vec![word]);
            }
        }
    }

    /// `person` has just been erased at their own request. If another patient's erasure had taken one
    /// of their numbers along, cancelled drafts may have parted them from the other charts with that
    /// number. Those may well be this patient's, so each gets a draft of its own.
    pub(super) fn draft_spared_charts(
        &mut self,
        author: Author,
        person: &BTreeSet<Pseudonym>,
        is_new: impl Fn(Pseudonym) -> bool,
    ) {
        let numbers = person.iter().flat_map(|&chart| {
            self.links
                .numbers_of(chart)
                .map(move |number| (chart, number))
        });
        let mut spared = Vec::new();
        for (chart, number) in
            numbers.filter(|&(_, number)| self.is_erased(number) && !is_new(number))
        {
            let word_of = |chart| {
                let word = self.links.get(ends(chart, number));
                word.filter(|word| word.state != LinkState::Withdrawn)
            };
            let others = self
                .links
                .charts_with(number)
                .take(CARRIERS_MAX)
                .map(|(_, other, _)| other);
            let others = others
                .filter(|&other| !self.is_erased(other))
                .filter_map(word_of);
            for (other, own) in others.cartesian_product(word_of(chart)) {
                if !own.holds() || !other.holds() {
                    spared.push((
                        [own.other_end(number), other.other_end(number)],
                        other.author.site,
                    ));
                }
            }
        }
        for (charts, site) in spared
            .into_iter()
            .unique_by(|([_, other], _)| other.pseudonym)
        {
            self.draft(author, charts, site);
        }
    }

    /// Somebody asks for the first time for a number that another patient's erasure took along. A
    /// chart whose draft was cancelled is not that patient's, but may well be this one's, so its draft
    /// opens again.
    pub(super) fn reopen_drafts_of(&mut self, author: Author, number: Pseudonym) {
        let charts = self.links.charts_with(number).map(|(_, chart, _)| chart);
        let charts = charts.filter(|&chart| !self.is_erased(chart)).unique();
        let words = charts.filter_map(|chart| self.links.get(ends(chart, number)));
        let mut words = words
            .filter(|word| word.state == LinkState::Cancelled)
            .collect_vec();
        for word in &mut words {
            *word = PatientLink {
                state: LinkState::Restored,
                late: true,
                seconded: false,
                author,
                position: self.next_position(),
                ..*word
            };
        }
        if !words.is_empty() {
            self.restore_links(Vec::new(), words);
        }
    }
}
