//! The identifiers that links join to a draft, although approving it would not erase them.
//!
//! An erasure does not follow a feed's link to another hospital's patient. Such a patient stays in the
//! model. The ledger remembers the identifier all the same, since a change to it may let the approval go further.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{Pseudonym, Vocabulary};

use super::{Effort, State};

/// The search would take more work than the entry has left.
pub(super) struct OutOfEffort;

impl State {
    /// All that the drafts of a waiting `group` would erase, if a feed's link surely stops any of them.
    pub(super) fn reach_short_of_bridges(
        &self,
        effort: &Effort,
        group: &BTreeSet<Pseudonym>,
    ) -> Result<Option<BTreeSet<Pseudonym>>, OutOfEffort> {
        if self.vocabulary() < Vocabulary::SECOND || group.len() < 2 {
            return Ok(None);
        }
        let is_erased = |id| self.erasures.get(id).is_some();
        let stops = effort.search(&self.persons.links.graph(), |graph| {
            let waiting = group
                .iter()
                .filter(|&&id| graph.neighbours(id).any(is_erased));
            let with_bridges =
                |&start| (start, self.lasting_bridges(graph, start, &BTreeSet::new()));
            waiting.map(with_bridges).collect_vec()
        });
        let stops = stops.ok_or(OutOfEffort)?;
        if stops.is_empty() || stops.iter().any(|(_, bridges)| bridges.is_empty()) {
            return Ok(None);
        }
        let mut reached = BTreeSet::new();
        for (start, bridges) in stops {
            let graph = self.graph_without(&bridges);
            let crossing = self.try_crossing(effort, &graph, start, &is_erased);
            let crossed = crossing.ok_or(OutOfEffort)?.pairs;
            reached.extend(graph.reach_with_numbers(start, |link, to| {
                !is_erased(to) && (!link.late || crossed.contains(&link.ends))
            }));
        }
        Ok(Some(reached))
    }

    pub(super) fn note_spared(&mut self, id: Pseudonym, is_spared: bool) {
        match (is_spared, self.inferred.spared.get(id)) {
            (true, None) => self.inferred.spared.insert(id, ()),
            (false, Some(())) => self.inferred.spared.remove(id),
            _ => {}
        }
    }
}
