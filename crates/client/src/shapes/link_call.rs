//! What an audit trail keeps of a call that restored or took back links, besides its pseudonyms.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Identifier, Pseudonym, Tag};

/// Which of an event's pseudonyms were in one list, and in which systems.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCall {
    /// Whether the caller spoke only for its own hospital.
    pub is_limited: bool,
    /// The links of a cancelled draft. Its event has only the ends that were waiting.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancelled: Vec<[Identifier; 2]>,
    systems: Vec<Tag>,
    /// For each run of like lists: how many there are, and the places of their identifiers' `systems`.
    runs: Vec<(usize, Vec<usize>)>,
}

impl LinkCall {
    /// For an event that has the pseudonyms of `lists`, in order.
    pub fn new(is_limited: bool, lists: &[Vec<Identifier>]) -> Self {
        let (mut systems, mut runs) = (Vec::new(), Vec::new());
        for list in lists {
            let place = |id: &Identifier| {
                let known = systems.iter().position(|&system| system == id.system);
                known.unwrap_or_else(|| {
                    systems.push(id.system);
                    systems.len() - 1
                })
            };
            let places = Vec::from_iter(list.iter().map(place));
            match runs.last_mut() {
                Some((count, last)) if *last == places => *count += 1,
                _ => runs.push((1, places)),
            }
        }
        Self {
            is_limited,
            cancelled: Vec::new(),
            systems,
            runs,
        }
    }

    /// For the cancellation of a draft, whose links have these ends.
    pub fn of_cancellation(cancelled: Vec<[Identifier; 2]>) -> Self {
        Self {
            cancelled,
            ..Self::new(false, &[])
        }
    }

    /// The lists of the call, given the `pseudonyms` of its event.
    pub fn lists(&self, pseudonyms: &[Pseudonym]) -> Vec<Vec<Identifier>> {
        let (runs, mut pseudonyms) = (self.runs.iter(), pseudonyms.iter());
        let lists = runs.flat_map(|(count, places)| std::iter::repeat_n(places, *count));
        let identifier = |(&place, &pseudonym): (&usize, &Pseudonym)| Identifier {
            pseudonym,
            system: self.systems[place],
        };
        let list = |places| Vec::from_iter(std::iter::zip(places, &mut pseudonyms).map(identifier));
        lists.map(list).collect()
    }
}
