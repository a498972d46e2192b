//! Which charts carry which numbers.
//!
//! A chart and each of its numbers are a pair with a [`LinkState::Carried`] word, and with the
//! hospital's [`Evidence`] as a remark. So they are copied, restored, withdrawn and shown in drafts
//! just as links are. The word is always late, and an erasure follows it only where the leader has
//! noted [`Remark::Crossed`] for that very request.

use itertools::Itertools;
use tamsin_protocol::{
    Evidence, LinkState, PatientLink, Position, Pseudonym, Relation, Remark, Tag,
};

use super::links::{Carrier, Graph, ends};
use super::pair::Pair;

impl Pair {
    /// The evidence among its remarks.
    pub fn evidence(&self) -> impl Iterator<Item = Evidence> {
        self.remarks().filter_map(|remark| match remark {
            Remark::Evidence(evidence) => Some(evidence),
            _ => None,
        })
    }

    /// What hospitals say of one end as a chart and the other as its number, if that surely stands.
    pub(crate) fn carriers(&self) -> Vec<Carrier> {
        let word = self.words().first().filter(|_| self.is_surely_carried());
        let all = word
            .into_iter()
            .flat_map(|word| self.evidence().map(|said| Carrier::new(word.ends, said)));
        all.collect()
    }

    /// Takes each end that `is_shared` for an id that no hospital gives out.
    pub(crate) fn disown(&mut self, is_shared: [bool; 2]) {
        for (remark, _) in &mut self.remarks {
            match remark {
                Remark::Evidence(said) => {
                    said.is_local &= !is_shared[usize::from(said.chart_is_lesser)]
                }
                Remark::Local(are_local) => {
                    *are_local = [0, 1].map(|end| are_local[end] && !is_shared[end])
                }
                _ => {}
            }
        }
    }

    /// Whether a hospital says that it has merged the two ends.
    pub(crate) fn is_merged(&self) -> bool {
        self.carriers().iter().any(|said| said.is(Relation::Merged))
    }

    /// Whether one end is a chart that surely has the other now.
    pub fn is_carried_now(&self) -> bool {
        self.carriers()
            .iter()
            .any(|said| !said.is(Relation::Former))
    }

    /// Whether its last sender has taken it back. That is no officer's decision on a draft.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.summary().is_some_and(|word| {
            word.state == LinkState::Withdrawn
                || word.state == LinkState::Cancelled && self.is_limited(&word)
        })
    }

    /// Whether the last word of its senders and officers is that the two ends are not one person.
    pub(crate) fn is_parted(&self) -> bool {
        let summary = self.clone().without_question().summary();
        summary.is_some_and(|word| !word.holds())
    }

    /// The word that one end carries the other, unless somebody has withdrawn or cancelled it.
    pub fn carried(&self) -> Option<PatientLink> {
        self.standing()
            .find(|word| word.state == LinkState::Carried)
    }

    /// Whether the pair is a link, or some request has crossed it or approved its draft.
    pub(crate) fn joins(&self) -> bool {
        self.standing().any(|word| !word.is_suggestion()) || self.choosers().next().is_some()
    }

    /// The positions of those requests.
    pub fn choosers(&self) -> impl Iterator<Item = Position> {
        self.remarks().filter_map(|remark| match remark {
            Remark::Crossed { request } => Some(request),
            _ => None,
        })
    }

    /// Whether the leader has found that the request at `request` crosses this pair, and no recovery
    /// has shown since that the chart had lost the number by then.
    pub(crate) fn is_crossed_at(&self, request: Position) -> bool {
        let was_lost =
            |said: Evidence| said.relation == Relation::Former && !request.precedes(said.position);
        self.remarks().contains(&Remark::Crossed { request })
            && self.is_surely_carried()
            && !self.evidence().all(was_lost)
    }

    fn is_surely_carried(&self) -> bool {
        self.surely_standing()
            .any(|word| word.state == LinkState::Carried)
    }
}

impl Graph<'_> {
    /// The cases under which `number` is [known](Remark::Asked) to have been requested.
    pub fn cases_of(&self, number: Pseudonym) -> Vec<Tag> {
        let case = |remark| match remark {
            Remark::Asked { case } => Some(case),
            _ => None,
        };
        self.pair([number; 2]).remarks().filter_map(case).collect()
    }

    /// What each hospital has said of `chart` and `number`, even if that was withdrawn since.
    pub fn said_of(&self, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
        carriers_on(&self.pair(ends(chart, number)), chart, number)
    }

    /// The same, but nothing if it was withdrawn or its draft was cancelled.
    pub(crate) fn standing_of(&self, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
        let pair = self.pair(ends(chart, number));
        match chart == number || pair.is_surely_carried() {
            true => carriers_on(&pair, chart, number),
            false => Vec::new(),
        }
    }

    /// All that stands of what hospitals have asserted of `chart`, its own id included.
    pub(crate) fn asserted_by(&self, chart: Pseudonym) -> Vec<Carrier> {
        let numbers = self.numbers_of(chart);
        Vec::from_iter(numbers.flat_map(|number| self.standing_of(chart, number)))
    }
}

fn carriers_on(pair: &Pair, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
    let all = pair
        .evidence()
        .map(|evidence| Carrier::new(ends(chart, number), evidence));
    all.filter(|carrier| carrier.chart == chart).collect()
}
