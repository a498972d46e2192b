//! The lists and approvals that the leader has begun, and that take further steps.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use tamsin_protocol::{ApprovedOrder, ListStep, Position, SiteId, Tag};

/// A list that is sent again later than this after its last step is a new request.
const LIST_LASTS_MS: u64 = 60 * 60 * 1_000;

/// The positions of all that the earlier steps of one list have written.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EarlierSteps(OrdMap<Position, Position>);

impl EarlierSteps {
    /// Whether the list has taken no step yet.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one of them has given out `position`.
    pub fn has(&self, position: Position) -> bool {
        (self.0.get_prev(&position)).is_some_and(|(_, &last)| position <= last)
    }

    /// Counts `step` among them.
    pub fn add(&mut self, step: &ListStep) {
        self.0.insert(step.first, step.last);
    }
}

/// What the later steps of requests need to know.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CutRequests {
    /// Each with the time of its last step.
    lists: OrdMap<(SiteId, Tag), (u64, EarlierSteps)>,
    pub(crate) approved: Vector<ApprovedOrder>,
}

fn has_lapsed(stepped_ms: u64, now_ms: u64) -> bool {
    now_ms.abs_diff(stepped_ms) > LIST_LASTS_MS
}

impl CutRequests {
    /// The steps that the list of this `name` has taken.
    pub fn steps_of(&self, site: SiteId, name: Tag, now_ms: u64) -> EarlierSteps {
        let found = self.lists.get(&(site, name));
        let found = found.filter(|(stepped_ms, _)| !has_lapsed(*stepped_ms, now_ms));
        found.map(|(_, steps)| steps.clone()).unwrap_or_default()
    }

    /// The orders of approvals that have yet to be carried out, oldest first.
    pub fn approved(&self) -> impl Iterator<Item = &ApprovedOrder> {
        self.approved.iter()
    }

    /// Returns the position of that list's first step.
    pub(crate) fn note_step(&mut self, time_ms: u64, step: &ListStep) -> Position {
        let lapsed = self
            .lists
            .iter()
            .filter(|(_, it)| has_lapsed(it.0, time_ms));
        for key in Vec::from_iter(lapsed.map(|(&key, _)| key)) {
            self.lists.remove(&key);
        }
        let (stepped_ms, steps) = self.lists.entry((step.site, step.list)).or_default();
        *stepped_ms = time_ms;
        steps.add(step);
        steps.0.get_min().map_or(step.first, |&(first, _)| first)
    }
}
