//! The persons that a recovery gives the erasures which were complete in lost entries.
//!
//! The keepers have each of those lists. Only the copies of earlier releases have none, and the links must
//! then show what they were. One call can erase several identifiers that are linked only through a patient who
//! was erased before, and release d5d8d780 let the first of those complete without waiting for the others.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::Pseudonym;
use tamsin_state::State;

/// The parts of `person` that a lost history completed by themselves, smallest first. The request
/// for `start` has reached that person, which goes to the erasures that no part lists.
pub(crate) fn parts_completed_first(
    state: &State,
    start: Pseudonym,
    person: &BTreeSet<Pseudonym>,
) -> Vec<Vec<Pseudonym>> {
    let mut recorded = state.recorded_persons(person);
    if recorded.is_empty() {
        return parts_by_their_times(state, start, person);
    }
    // A link that the lost history lacked has erased somebody just now, whose holders need addenda.
    let has_grown = person.iter().any(|&id| state.erasures().get(id).is_none());
    let is_part =
        |part: &Vec<_>| part.len() < person.len() && part.iter().all(|id| person.contains(id));
    recorded.retain(|part| !has_grown && is_part(part));
    recorded
}

fn parts_by_their_times(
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
