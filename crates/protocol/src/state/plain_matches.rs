//! What a link or a chart that comes after an erasure may erase without anybody looking at it.
//!
//! Only four things may, and only if the erased identifier [is surely its patient's](super::unclaimed):
//!
//! 1. a link, unless its erased end [may be reused](super::reused_ids), or is a number that nobody asked
//!    for and that a spared chart carries, or a withdrawal of unknown order may be the last word on it;
//! 2. a further chart that the erasure would have taken, had that chart come first;
//! 3. an erased chart's merge with another patient of its own hospital;
//! 4. an erased chart's new number, if no records, link or other chart hang on it.
//!
//! A merge also needs the erased patient's date of birth on the chart that names it.
//!
//! Everything else waits for an officer. An erased chart gets no further than that, because its id may
//! since have been given to somebody else, and the ledger may have nothing that would show it.

use itertools::iproduct;

use super::crossing::contradict;
use super::{Carrier, Effort, Graph, State};
use crate::Relation::{Former, Merged, Number, Own};
use crate::{CARRIERS_MAX, LinkState, Pseudonym, WaitingLink};

impl State {
    /// Whether the sender of a link or a chart may approve its draft unseen.
    pub(crate) fn is_plain_match(&self, effort: &Effort, waiting: &WaitingLink) -> bool {
        let (graph, erased) = (self.links.graph(), waiting.erased);
        let other = waiting.waiting().pseudonym;
        let late = graph.said_of(other, erased);
        if graph.has_charts() && self.may_be_strangers(erased, &late) {
            return false;
        }
        match waiting.link.state {
            LinkState::Made | LinkState::Restored => {
                let pair = graph.pair(waiting.link.ends);
                pair.retractions_in_doubt(waiting.link.list.hash) == 0
                    && !self.may_be_reused(&graph, erased)
                    && (self.was_asked_for(&graph, erased)
                        || self.kept_carriers(&graph, erased).is_empty())
            }
            LinkState::Carried => {
                let mut said_by_erased = graph.said_of(erased, other).into_iter();
                let is_copy = |said: &Carrier| said.is(Number) && !said.evidence.is_local;
                let traits = late.iter().map(|said| said.evidence.traits);
                waiting.link.came_late()
                    && (!late.iter().any(|said| said.is(Merged))
                        || self.has_birth_of_erased(&graph, erased, traits))
                    && (!late.iter().any(is_copy) || self.is_confirmed(&graph, erased, &late))
                    && said_by_erased.all(|said| self.may_erased_chart_take(&graph, &said))
                    && self.would_have_crossed(effort, &graph, waiting)
            }
            LinkState::Questioned | LinkState::Withdrawn | LinkState::Cancelled => false,
        }
    }

    /// Whether an erased chart's word is enough to erase the identifier that it has `said` is its own.
    fn may_erased_chart_take(&self, graph: &Graph, said: &Carrier) -> bool {
        let (id, evidence) = (said.number, said.evidence);
        let is_ours = |site| self.is_same_hospital(site, evidence.hospital);
        match evidence.relation {
            Merged => {
                let mut charts = graph.said_of(id, id).into_iter();
                let is_own_patient = evidence.is_local
                    || self.erasures.waiting_for(id).any(is_ours)
                    || charts.any(|chart| is_ours(chart.evidence.hospital));
                let versions = graph.said_of(said.chart, said.chart).into_iter();
                let own = versions.filter(|own| is_ours(own.evidence.hospital));
                let traits = own.map(|own| own.evidence.traits);
                is_own_patient && self.has_birth_of_erased(graph, said.chart, traits)
            }
            Number => {
                let is_erased = |other| self.erasures.get(other).is_some();
                !self.was_ever_held(id)
                    && !self.lacks_a_member()
                    && self.unsure_members().is_empty()
                    && graph.numbers_of(id).next().is_none()
                    && graph.neighbours(id).all(is_erased)
            }
            Own | Former => false,
        }
    }

    /// Whether the erasure would have crossed the pair that is `waiting`, had its chart come first.
    fn would_have_crossed(&self, effort: &Effort, graph: &Graph, waiting: &WaitingLink) -> bool {
        let (number, ends) = (waiting.erased, waiting.link.ends);
        let carriers = self.kept_carriers(graph, number).into_iter();
        let (own, rivals): (Vec<_>, Vec<_>) = carriers.partition(|carrier| carrier.ends() == ends);
        let spared = rivals
            .iter()
            .filter(|rival| graph.standing_of(rival.chart, number).is_empty());
        iproduct!(spared, &own).all(|(rival, own)| contradict(rival, own))
            && self.crossing_from(effort, number).pairs.contains(&ends)
    }

    /// The charts with the erased `number` that are not erased. The erased patient may have had it by
    /// mistake, and one of these by right.
    pub(super) fn kept_carriers(&self, graph: &Graph, number: Pseudonym) -> Vec<Carrier> {
        let charts = graph.charts_with(number).take(CARRIERS_MAX);
        charts
            .filter(|&(_, chart, relation)| {
                relation != Former && self.erasures.get(chart).is_none()
            })
            .flat_map(|(_, chart, _)| graph.said_of(chart, number))
            .collect()
    }
}
