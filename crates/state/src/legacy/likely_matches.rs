//! The identifiers around an erased person that nothing shows to be a stranger's.
//!
//! The [last steps](crate::across::erasures::last_steps) of an erasure wait for them: for the decision on those that are in
//! drafts, and for the holders of those that other requests have erased.

use std::collections::BTreeSet;

use tamsin_protocol::{Pseudonym, Relation};

use super::set_aside::NEIGHBOURS_MAX;
use super::{Graph, State, ends};
use crate::identities::neighbours::Stated;

pub(super) struct LikelyMatches {
    /// The erased ones, the person's own among them.
    pub(super) erased: BTreeSet<Pseudonym>,
    /// Whether a hospital may hold one that waits in a draft.
    pub(super) awaits_draft: bool,
}

impl State {
    /// All that the status of `erased` names, whether or not it is a stranger's.
    pub(super) fn possible_matches(&self, erased: Pseudonym) -> LikelyMatches {
        let mut awaits_draft = false;
        let erased = self.persons.links.graph().search(erased, |_, to, _| {
            let is_erased = self.erasures.get(to).is_some();
            awaits_draft |= !is_erased;
            is_erased
        });
        LikelyMatches {
            erased,
            awaits_draft,
        }
    }

    /// Those of them that may belong to `person`, of which `start` is one identifier.
    pub(super) fn likely_matches(
        &self,
        graph: &Graph,
        start: Pseudonym,
        person: &BTreeSet<Pseudonym>,
        has_unsure_member: bool,
    ) -> LikelyMatches {
        let own = Stated::of(graph, person);
        // Whether what is `known` of the person rules out the `other` charts, to which a pair leads.
        let rules_out = |known: &Stated, (from, to), other: &Stated| {
            let mut said = graph.said_of(to, from).into_iter();
            let carries_it = said.any(|carrier| !carrier.is(Relation::Former));
            match carries_it && self.was_asked_beside_another(from, person) {
                true => Stated::of(graph, [&from]).rules_out(other),
                false => known.rules_out(other),
            }
        };
        let is_stranger = |way, other: &Stated| own.rules_out(other) && rules_out(&own, way, other);
        let (mut alike, mut drafts) = (person.clone(), Vec::new());
        let mut erased = graph.search(start, |from, to, _| {
            if person.contains(&to) {
                return true;
            } else if self.erasures.get(to).is_none() {
                drafts.push((from, to));
                return false;
            }
            let other = Stated::of(graph, [&to]);
            alike.extend(own.agrees_with(&other).then_some(to));
            !is_stranger((from, to), &other)
        });
        let known = Stated::of(graph, &alike);
        let (mut awaits_draft, mut seen) = (false, BTreeSet::new());
        while !awaits_draft && !drafts.is_empty() {
            let mut drafted = Vec::new();
            awaits_draft = drafts.drain(..).any(|way @ (erased, waiting)| {
                let (group, _) = self.waiting_with(graph, waiting);
                let pair = graph.pair(ends(erased, waiting));
                // A link is somebody's word, which only an officer can overrule.
                let is_linked = pair.standing().any(|word| !word.is_suggestion());
                if !is_linked && rules_out(&known, way, &Stated::of(graph, &group)) {
                    return false;
                }
                drafted.extend(
                    self.with_charts_behind(&group)
                        .filter(|&id| seen.insert(id)),
                );
                has_unsure_member || self.is_stored(&group)
            });
            // Another request may have erased what a draft would have, and have left the draft's number
            // waiting. The drafts that this request has left count too.
            for from in drafted.into_iter().filter(|_| !awaits_draft) {
                for first in self.erased_beside(graph, from) {
                    let mut is_match = |from, to| {
                        if self.erasures.get(to).is_none() {
                            drafts.push((from, to));
                            return false;
                        }
                        !erased.contains(&to) && !is_stranger((from, to), &Stated::of(graph, [&to]))
                    };
                    if is_match(from, first) {
                        let beyond = graph.search(first, |from, to, _| is_match(from, to));
                        erased.extend(beyond);
                    }
                }
            }
        }
        LikelyMatches {
            erased,
            awaits_draft,
        }
    }

    /// The erased identifiers that may have any of `erased` as a likely match beyond one or more drafts.
    pub(crate) fn matched_across_drafts(
        &self,
        erased: &BTreeSet<Pseudonym>,
    ) -> BTreeSet<Pseudonym> {
        let (mut matched, mut next) = (BTreeSet::new(), self.matched_across_one_draft(erased));
        while !next.is_empty() {
            matched.extend(&next);
            next = self.matched_across_one_draft(&next);
            next.retain(|id| !matched.contains(id) && !erased.contains(id));
        }
        matched
    }

    fn matched_across_one_draft(&self, erased: &BTreeSet<Pseudonym>) -> BTreeSet<Pseudonym> {
        let graph = self.persons.links.graph();
        let around = BTreeSet::from_iter(erased.iter().flat_map(|&id| graph.neighbours(id)));
        let drafted = around.difference(erased).copied();
        let drafted = drafted.filter(|&id| !is_placeholder(&graph, id));
        let behind_drafts = &self.inferred.behind_drafts;
        let (mut seen, mut matched) = (BTreeSet::new(), BTreeSet::new());
        for waiting in drafted.flat_map(|id| behind_drafts.waiting_ahead_of(id).chain([id])) {
            if seen.contains(&waiting) {
                continue;
            }
            let (group, ends) = self.waiting_with(&graph, waiting);
            seen.extend(group);
            for &end in ends.difference(erased) {
                if !matched.contains(&end) {
                    matched.extend(self.possible_matches(end).erased);
                }
            }
        }
        matched
    }

    /// The erased neighbours of an identifier that is in a draft or behind one.
    fn erased_beside(&self, graph: &Graph, drafted: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        let others = (!is_placeholder(graph, drafted)).then(|| graph.neighbours(drafted));
        let others = others.into_iter().flatten();
        others.filter(|&id| self.erasures.get(id).is_some())
    }

    /// Whether `number` was asked for, and one call has erased it with another identifier of `person` that
    /// was asked for too. Those may be two patients' requests, so the charts do not say whose the number is.
    fn was_asked_beside_another(&self, number: Pseudonym, person: &BTreeSet<Pseudonym>) -> bool {
        let asked_at = |id| {
            let erasure = self.erasures.get(id)?;
            erasure.asked.then_some(erasure.position)
        };
        let mut others = person.iter().filter(|&&id| id != number);
        person.contains(&number)
            && asked_at(number).is_some_and(|at| others.any(|&id| asked_at(id) == Some(at)))
    }

    /// A waiting `group`, and the charts behind its draft.
    fn with_charts_behind(&self, group: &BTreeSet<Pseudonym>) -> impl Iterator<Item = Pseudonym> {
        let behind_drafts = &self.inferred.behind_drafts;
        let behind = group.iter().flat_map(|&id| behind_drafts.behind(id));
        group.iter().copied().chain(behind)
    }

    /// Whether a hospital may hold any of those.
    fn is_stored(&self, group: &BTreeSet<Pseudonym>) -> bool {
        let mut all = self.with_charts_behind(group);
        all.any(|id| self.erasures.waiting_for(id).next().is_some() || self.is_postponed(id))
    }
}

fn is_placeholder(graph: &Graph, id: Pseudonym) -> bool {
    graph.neighbours(id).nth(NEIGHBOURS_MAX).is_some()
}
