//! What is known of the charts around an erased person: what they state, and what is left to do for them.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use tamsin_protocol::{Claim, Pseudonym, Relation, SiteId, Traits};

use crate::Graph;

pub(crate) struct Outlook {
    /// The erased identifiers that may be the person's.
    pub(crate) erased: BTreeSet<Pseudonym>,
    pub(crate) awaits_draft: bool,
    /// The most that the holders of every one of them have done.
    pub(crate) reached: Option<Claim>,
    /// The hospitals that have yet to do their part for any of them.
    pub(crate) awaited: BTreeSet<SiteId>,
}

/// The traits that some charts state, by the number with which they are hashed.
pub(crate) struct Stated(HashMap<Pseudonym, Vec<Traits>>);

impl Stated {
    /// All that hospitals have said of these charts, except where a chart's own versions disagree, or
    /// where it names a merge. A hospital may well merge two charts that contradict each other.
    pub(crate) fn of<'a>(graph: &Graph, charts: impl IntoIterator<Item = &'a Pseudonym>) -> Self {
        let said = charts.into_iter().flat_map(|&chart| {
            let numbers = graph.numbers_of(chart);
            numbers.flat_map(move |number| graph.said_of(chart, number))
        });
        let said = said.filter(|carrier| !carrier.is_disputed() && !carrier.is(Relation::Merged));
        let traits = said.map(|carrier| (carrier.number, carrier.evidence.traits));
        Self(traits.into_group_map())
    }

    /// Whether `test` holds for any two that can be compared.
    pub(crate) fn any(&self, other: &Self, test: impl Fn(Traits, Traits) -> bool) -> bool {
        other.0.iter().any(|(number, theirs)| {
            let ours = self.0.get(number).into_iter().flatten();
            ours.cartesian_product(theirs)
                .any(|(&own, &their)| test(own, their))
        })
    }

    /// Whether both state some trait with one number.
    pub(crate) fn meets(&self, other: &Self) -> bool {
        self.any(other, |own, their| own.stated() != 0 && their.stated() != 0)
    }

    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        self.any(other, Traits::contradict)
    }

    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.any(other, Traits::agree_on_birth)
    }

    /// A person may have charts that contradict each other, so one that agrees is enough.
    pub(crate) fn rules_out(&self, other: &Self) -> bool {
        self.any(other, Traits::surely_differ) && !self.agrees_with(other)
    }
}
