//! The last tests of the charts that one number each has matched.
//!
//! Taking a chart takes all that links and merges join to it. So that whole *candidate* must fit the
//! person, and every other candidate, by all their numbers.

use std::collections::{BTreeMap, BTreeSet};

use itertools::iproduct;
use tamsin_protocol::Relation::Former;
use tamsin_protocol::{Pseudonym, SiteId};

use super::{Carriers, Search, contradict, is_merge, is_named};
use crate::ends;
use crate::persons::links::Carrier;

/// What some charts that belong together assert.
#[derive(Default)]
struct Profile {
    hospitals: BTreeSet<SiteId>,
    by_number: BTreeMap<Pseudonym, Vec<Carrier>>,
}

impl Profile {
    fn of(asserted: impl Iterator<Item = Carrier>) -> Self {
        let mut profile = Self::default();
        for carrier in asserted.filter(|carrier| !carrier.is(Former)) {
            profile.hospitals.insert(carrier.evidence.hospital);
            profile
                .by_number
                .entry(carrier.number)
                .or_default()
                .push(carrier);
        }
        profile
    }

    /// Whether the two contradict each other, or have charts at one hospital that it has not merged.
    fn clashes_with(&self, other: &Self) -> bool {
        let shared = self
            .by_number
            .iter()
            .filter_map(|(number, ours)| Some(iproduct!(ours, other.by_number.get(number)?)));
        let mut pairs = shared.flatten();
        pairs
            .clone()
            .any(|(one, other)| contradict(one, other) && !is_merge(one, other))
            || !self.hospitals.is_disjoint(&other.hospitals)
                && !pairs.any(|(one, other)| is_merge(one, other))
    }
}

impl Search<'_> {
    /// Keeps only the `matches` of each of `numbers` that need no officer.
    pub(super) fn drop_doubtful(&self, numbers: &[Carriers], matches: &mut [Vec<Carrier>]) {
        let charts = BTreeSet::from_iter(matches.iter().flatten().map(|carrier| carrier.chart));
        let candidates = BTreeMap::from_iter(charts.into_iter().map(|chart| {
            let group = self.group(chart);
            let profile = Profile::of(group.iter().flat_map(|&id| self.graph.asserted_by(id)));
            (chart, (group, profile))
        }));
        let person = Profile::of(
            self.asserted
                .iter()
                .chain(&self.asserted_by_erased)
                .copied(),
        );
        let fitting = candidates.iter().filter(|(_, (group, profile))| {
            let mut others = candidates
                .iter()
                .filter(|(chart, _)| !group.contains(chart));
            !profile.clashes_with(&person)
                && !others.any(|(_, (_, other))| profile.clashes_with(other))
                && !self.was_parted_from_erased(group)
        });
        let fitting = BTreeSet::from_iter(fitting.map(|(&chart, _)| chart));
        for (carriers, matches) in std::iter::zip(numbers, matches) {
            matches.retain(|one| {
                is_named(&carriers.ours, one)
                    || fitting.contains(&one.chart) && self.is_confirmed(carriers, one)
            });
        }
    }

    /// Whether somebody has decided that one of `group` is not the erased person's.
    fn was_parted_from_erased(&self, group: &BTreeSet<Pseudonym>) -> bool {
        iproduct!(group, &self.erased).any(|(&member, &erased)| {
            let word = self.graph.get(ends(member, erased));
            word.is_some_and(|word| !word.holds())
        })
    }

    /// Whether more than the lack of a contradiction speaks for `one`: its number was asked for, or its
    /// date of birth is that of a chart of the person.
    fn is_confirmed(&self, carriers: &Carriers, one: &Carrier) -> bool {
        let erased = carriers
            .others
            .iter()
            .filter(|other| (self.is_erased)(other.chart));
        let mut known = carriers.ours.iter().chain(erased);
        self.asked == Some(carriers.number)
            || known.any(|own| own.evidence.traits.agree_on_birth(one.evidence.traits))
    }

    /// Whether a number that `own` carries leads, by itself or through the links of its `group`, to
    /// records or a chart of another hospital. Nothing there can be compared with `own`.
    pub(super) fn leads_elsewhere(&self, own: &Carrier, group: &BTreeSet<Pseudonym>) -> bool {
        let hospital = own.evidence.hospital;
        !own.evidence.is_local
            && (group.iter().any(|&id| self.is_held_beyond(id, hospital))
                || self
                    .charts_named_by(group)
                    .any(|chart| chart.evidence.hospital != hospital))
    }
}
