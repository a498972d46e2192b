//! Keeps a recovery from adding identifiers to an erasure that was complete without them.
//!
//! One call can erase several identifiers that are linked only through a patient who was erased before.
//! Release d5d8d780 let the first of those complete without waiting for the others. Following the links
//! again finds them all, and their holders would then seem to have turned up late.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::{Pseudonym, State};

/// The parts of `person` that a lost history completed ahead of the rest, smallest first. The request
/// for `start` has reached that person.
pub(in crate::hub) fn parts_completed_first(
    state: &State,
    start: Pseudonym,
    person: &BTreeSet<Pseudonym>,
) -> Vec<Vec<Pseudonym>> {
    let position_of = |id| Some(state.erasures().get(id)?.position);
    let completed_ms = |id| Some(state.earlier_completion(id)?.completed_ms);
    let position = position_of(start);
    let (of_call, earlier): (BTreeSet<Pseudonym>, BTreeSet<_>) =
        person.iter().partition(|&&id| position_of(id) == position);
    let came_first = |&id: &Pseudonym| {
        let both = position_of(id).zip(position);
        both.is_some_and(|(other, own)| other.precedes(own))
    };
    if earlier.is_empty() || !earlier.iter().all(came_first) {
        return Vec::new();
    }
    let times = BTreeSet::from_iter(of_call.iter().filter_map(|&id| completed_ms(id)));
    let links = state.links().graph();
    let part_at = |time_ms: u64| {
        let was_complete = |&&id: &&Pseudonym| completed_ms(id).is_some_and(|at| at <= time_ms);
        let (complete, open): (BTreeSet<Pseudonym>, BTreeSet<_>) =
            of_call.iter().partition(was_complete);
        let stands_apart = |&id: &Pseudonym| {
            let mut neighbours = links.neighbours(id);
            state.addenda_of(id).is_empty() && !neighbours.any(|other| open.contains(&other))
        };
        (!open.is_empty() && complete.iter().all(stands_apart))
            .then(|| earlier.union(&complete).copied().collect_vec())
    };
    times.into_iter().filter_map(part_at).collect()
}
