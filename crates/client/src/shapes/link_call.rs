//! What an audit trail keeps of a call that restored or took back links, besides its pseudonyms.

use serde::{Deserialize, Serialize};
use tamsin_protocol::trail_check::SentChart;
use tamsin_protocol::{Identifier, ListMark, Pseudonym, Tag};

/// Which of an event's pseudonyms were in one list, and in which systems.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCall {
    /// Whether the caller spoke only for its own hospital.
    pub is_limited: bool,
    /// Whether each two lists are a chart: its id with its merges and numbers, and then its former numbers.
    /// Only release 58204880 wrote such a call, with the `traits` and the time of each chart.
    #[serde(default, skip_serializing)]
    pub has_charts: bool,
    #[serde(default, skip_serializing)]
    traits: Vec<u32>,
    #[serde(default, skip_serializing)]
    updated_s: Vec<Option<u32>>,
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
            has_charts: false,
            traits: Vec::new(),
            updated_s: Vec::new(),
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

    /// The charts of a call that [has some](Self::has_charts), given the `pseudonyms` of its event.
    pub fn charts(&self, pseudonyms: &[Pseudonym]) -> impl Iterator<Item = SentChart> {
        let current = self.lists(pseudonyms).into_iter().step_by(2);
        let chart = |(place, (list, &traits)): (usize, (Vec<Identifier>, &u32))| SentChart {
            id: list[0].pseudonym,
            identifiers: ListMark::hash_of(list.iter().map(|id| id.pseudonym)),
            traits,
            updated_s: self.updated_s.get(place).copied().flatten(),
        };
        current.zip(&self.traits).enumerate().map(chart)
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
