//! The erased identifiers that may never have been their patient's.
//!
//! Earlier releases erased a number with the chart that carried it, although a clerk may have mistyped it.
//! Whatever comes under such a number may be its true owner's, so loads are still refused.

use tamsin_protocol::Relation::{Former, Number};
use tamsin_protocol::{CARRIERS_MAX, Pseudonym};

use super::{Carrier, Graph, Pair, State, ends};

impl State {
    /// Those of `ids` under which a load is refused, since they may be erased for somebody else.
    pub fn unclaimed(&self, ids: &[Pseudonym]) -> Vec<Pseudonym> {
        let (graph, is_erased) = (self.persons.links.graph(), |id| {
            self.erasures.get(id).is_some()
        });
        let is_unclaimed = |&id: &Pseudonym| {
            is_erased(id)
                && !self.was_asked_for(&graph, id)
                && self.was_only_copied(&graph, id, is_erased)
        };
        ids.iter().copied().filter(is_unclaimed).collect()
    }

    /// Whether `number`, which nobody has asked for, is erased only because a clerk has copied it onto a
    /// chart of the erased person.
    pub fn was_only_copied(
        &self,
        graph: &Graph,
        number: Pseudonym,
        is_erased: impl Fn(Pseudonym) -> bool,
    ) -> bool {
        if self.was_ever_held(number) {
            return false;
        }
        // A ledger that has lost the chart knows only that some request had taken the number along.
        let origin = self.erasures.origin(number);
        let is_asked = self.erasures.get(number).is_some_and(|own| own.asked);
        if !is_asked && origin.is_some_and(|origin| origin.erased_with.is_none()) {
            return true;
        }
        // What links join to the number may have been erased only by way of it.
        let linked = graph.walk(number, |from, to| {
            is_erased(to) && is_link(&graph.pair(ends(from, to)))
        });
        let is_claimed = |&id: &Pseudonym| {
            // A chart that comes under an unclaimed id leaves its time, but no traits, and claims nothing by that.
            let is_chart = graph.numbers_of(id).any(|other| {
                let mut said = graph.said_of(id, other).into_iter();
                is_erased(other) && said.any(|it| other != id || it.evidence.traits.stated() != 0)
            });
            is_chart || self.was_ever_held(id) || self.was_asked_for(graph, id)
        };
        let ways = linked
            .iter()
            .flat_map(|&id| graph.neighbours(id).map(move |chart| (chart, id)));
        let ways = ways.filter(|&(chart, _)| is_erased(chart) && !linked.contains(&chart));
        let verdicts = ways.map(|(chart, id)| is_copied(graph, chart, id));
        !linked.iter().any(is_claimed) && verdicts.min() == Some(true)
    }

    /// The pair of `number` and a chart that got it only after its own erasure, if nobody has asked for the
    /// number except by approving that pair's draft. The chart's sender may have done so unseen.
    pub fn late_copy_of(&self, graph: &Graph, number: Pseudonym) -> Option<[Pseudonym; 2]> {
        let own = self.erasures.get(number)?.position;
        let mut charts = graph.charts_with(number).take(CARRIERS_MAX);
        charts.find_map(|(_, chart, _)| {
            let pair = graph.pair(ends(chart, number));
            let word = pair.carried().filter(|word| word.came_late())?;
            let is_approved = self.erasures.get(chart)?.position < word.position
                && word.position < own
                && pair.choosers().eq([own]);
            (is_approved && is_copied(graph, chart, number)).then_some(word.ends)
        })
    }

    /// Whether somebody has asked for `id`, other than by approving a [late copy](Self::late_copy_of) of it.
    pub(crate) fn was_asked_for(&self, graph: &Graph, id: Pseudonym) -> bool {
        self.erasures.get(id).is_some_and(|erasure| erasure.asked)
            && self.late_copy_of(graph, id).is_none()
    }
}

fn is_link(pair: &Pair) -> bool {
    pair.standing().any(|word| !word.is_suggestion())
}

/// Whether nothing joins `chart` and `number` but that a clerk has copied the one onto the other. A
/// hospital's own number is more than that only if the chart had it before its erasure, and has it still.
fn is_copied(graph: &Graph, chart: Pseudonym, number: Pseudonym) -> bool {
    let (said, pair) = (
        graph.said_of(chart, number),
        graph.pair(ends(chart, number)),
    );
    let came_late = pair.carried().is_some_and(|word| word.came_late());
    let is_copy =
        |it: &Carrier| it.is(Former) || it.is(Number) && (came_late || !it.evidence.is_local);
    !said.is_empty() && said.iter().all(is_copy) && !is_link(&pair)
}
