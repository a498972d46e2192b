//! Which identifiers were set aside: all that approving a draft would have erased, across numbers too.
//!
//! One entry judged only so many drafts, and [postponed] the rest.

mod postponed;
mod spared;

use std::collections::BTreeSet;

use spared::OutOfEffort;
use tamsin_protocol::{CARRIERS_MAX, LogIndex, Pseudonym, Vocabulary};

use super::{Effort, Graph, Inferred, State};

/// An identifier with more pairs than this is a placeholder, across which nothing is judged.
pub(super) const NEIGHBOURS_MAX: usize = 4 * CARRIERS_MAX;

impl State {
    /// Something has changed between these identifiers, or one of them has been erased.
    pub(crate) fn reconsider_by_inference(&mut self, identifiers: &[Pseudonym]) {
        self.note_changed(identifiers);
        let matters = |&id: &Pseudonym| self.concerns(id) || self.erasures.get(id).is_some();
        if self.persons.set_aside.has_begun && identifiers.iter().any(matters) {
            let Inferred {
                touched,
                behind_drafts,
                ..
            } = &mut self.inferred;
            touched.extend(identifiers);
            touched.extend(
                identifiers
                    .iter()
                    .flat_map(|&id| behind_drafts.waiting_ahead_of(id)),
            );
        }
    }

    /// Whether a change to `id` may change what some draft would erase.
    fn concerns(&self, id: Pseudonym) -> bool {
        self.persons.set_aside.contains(id)
            || self.persons.set_aside.count > 0 && self.inferred.spared.get(id).is_some()
    }

    fn note_changed(&mut self, identifiers: &[Pseudonym]) {
        if self.persons.set_aside.count > 0
            && self.vocabulary() >= Vocabulary::SECOND
            && self.persons.links.graph().has_charts()
        {
            self.persons.set_aside.changed.extend(identifiers);
        }
    }

    /// What a draft would erase also depends on the other carriers of its numbers, on their links, and on
    /// who holds those numbers. So a change has every draft within two pairs of it judged again.
    fn touch_drafts_near_changes(&mut self) {
        let mut near = std::mem::take(&mut self.persons.set_aside.changed);
        let mut frontier = Vec::from_iter(near.iter().copied());
        for _ in 0..2 {
            let around =
                |id| Vec::from_iter(self.persons.links.neighbours(id).take(NEIGHBOURS_MAX + 1));
            let next = frontier.into_iter().map(around);
            let next = next.filter(|ids| ids.len() <= NEIGHBOURS_MAX).flatten();
            frontier = next.filter(|&id| near.insert(id)).collect();
        }
        near.retain(|&id| self.concerns(id));
        let Inferred {
            touched,
            behind_drafts,
            ..
        } = &mut self.inferred;
        for id in near {
            touched.extend(behind_drafts.waiting_ahead_of(id).chain([id]));
        }
    }

    /// These identifiers have gained a holder.
    pub(crate) fn reconsider_enrolled_by_inference(&mut self, pseudonyms: &[Pseudonym]) {
        self.note_changed(pseudonyms);
        for &pseudonym in pseudonyms {
            if self.concerns(pseudonym) {
                self.inferred.touched.insert(pseudonym);
            }
        }
    }

    /// The identifiers that erasing `start` would erase, itself among them, and the erased
    /// identifiers to which any of those is linked.
    pub(super) fn waiting_with(
        &self,
        graph: &Graph,
        start: Pseudonym,
    ) -> (BTreeSet<Pseudonym>, BTreeSet<Pseudonym>) {
        let mut erased = BTreeSet::new();
        let group = graph.reach_with_numbers(start, |link, to| {
            let is_erased = self.erasures.get(to).is_some();
            erased.extend(is_erased.then_some(to));
            !is_erased && !link.late
        });
        (group, erased)
    }

    /// Brings the set up to date with every call of [`Self::reconsider`] so far.
    pub(crate) fn settle_by_inference(&mut self, log_index: LogIndex) {
        self.touch_drafts_near_changes();
        let effort = Effort::default();
        self.settle_touched(log_index, &effort);
        self.judge_postponed(log_index, &effort);
    }

    fn settle_touched(&mut self, log_index: LogIndex, effort: &Effort) {
        while let Some(start) = self.inferred.touched.pop_first() {
            if self.erasures.get(start).is_some() {
                self.erasures.note_news(start);
                self.forget_set_aside(start);
                self.note_spared(start, false);
                self.note_behind_draft(effort, &BTreeSet::from([start]), &BTreeSet::new());
                continue;
            }
            let (group, erased) = self.waiting_with(&self.persons.links.graph(), start);
            erased.iter().for_each(|&id| self.erasures.note_news(id));
            let mut orders = BTreeSet::new();
            let (behind, reached) = self.note_behind_draft(effort, &group, &erased);
            if self.serving.reprieves.duration_ms() > 0 && !erased.is_empty() {
                let causes = &mut self.persons.set_aside.causes;
                causes.push((reached.as_ref().unwrap_or(&group) | &behind, erased.clone()));
            }
            for pseudonym in behind {
                orders.extend(self.put_aside(log_index, pseudonym));
            }
            for pseudonym in group {
                let is_behind = self
                    .inferred
                    .behind_drafts
                    .waiting_ahead_of(pseudonym)
                    .next()
                    .is_some();
                self.inferred.touched.remove(&pseudonym);
                let is_spared = reached
                    .as_ref()
                    .is_some_and(|all| !all.contains(&pseudonym));
                self.note_spared(pseudonym, is_spared);
                match (erased.is_empty() || is_spared) && !is_behind {
                    true => self.take_back(log_index, pseudonym),
                    false => orders.extend(self.put_aside(log_index, pseudonym)),
                }
            }
            self.delay_fences(&erased, orders);
        }
    }

    /// Finds and returns the charts behind the draft of `group`, which has none unless it is linked to
    /// some `erased` identifiers. If a feed's link stops the approval short, it also returns all that is reached.
    fn note_behind_draft(
        &mut self,
        effort: &Effort,
        group: &BTreeSet<Pseudonym>,
        erased: &BTreeSet<Pseudonym>,
    ) -> (BTreeSet<Pseudonym>, Option<BTreeSet<Pseudonym>>) {
        let search = || {
            effort.search(&self.persons.links.graph(), |graph| {
                self.behind_draft(graph, group)
            })
        };
        let may_postpone = effort.is_low() && self.vocabulary() >= Vocabulary::SECOND;
        let found = (!erased.is_empty()).then(search);
        // This comes second, or the effort that it takes could have the draft postponed in every entry.
        let reached = self.reach_short_of_bridges(effort, group);
        let behind = match (found, &reached) {
            (_, Ok(Some(reached))) => reached - group,
            (Some(None), _) | (Some(_), Err(OutOfEffort)) if may_postpone => {
                self.postpone(group, erased)
            }
            (found, _) => found.flatten().unwrap_or_default(),
        };
        let reached = reached.ok().flatten();
        let freed = self.inferred.behind_drafts.replace(group, &behind);
        self.inferred.touched.extend(freed);
        (behind, reached)
    }
}
