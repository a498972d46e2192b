//! A list of erasures as one object.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ListReach, State, Timestamp};

/// The progress of a whole list. The counts are of its rows, so a patient who is named twice counts twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErasureList {
    /// The same whenever the same person sends this site the same ids, in the same order and under the
    /// same reference. Only this site knows it.
    pub id: String,
    /// The state that all its erasures have reached. It is null while any is `not_requested`.
    pub state: Option<State>,
    /// How many erasures it has.
    pub total: u64,
    /// How many of them are in each state.
    pub states: StateCounts,
    /// How many of them the ledger lacks. Unless the list waits as a `draft`, send it again.
    pub not_requested: u64,
    /// How many of the complete ones found somebody.
    pub erased: u64,
    /// How many of the complete ones found nobody. Their ids may be mistyped.
    pub not_found: u64,
    /// The sites that any of them waits for, or that have an open addendum.
    pub waiting_for: Vec<String>,
    /// Every site in the `unsure_sites` of any of them.
    pub unsure_sites: Vec<String>,
    /// The first 256 drafts in which a linked identifier waits, and so is NOT erased.
    pub drafts: Vec<String>,
    /// Whether further drafts may wait, which are named once those in `drafts` are decided.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more_drafts: bool,
    /// How many of the erasures have such drafts.
    pub with_drafts: u64,
    /// How many of those are open only until their drafts are decided.
    pub undecided: u64,
    /// How many complete ones have an open addendum, or a linked identifier that a later request is still erasing.
    pub unfinished: u64,
    /// How many of their addenda are in each state.
    pub addenda: StateCounts,
    /// The earliest deadline of its erasures that are open.
    pub due_at: Option<Timestamp>,
    /// When the last of them was fenced; null until all are.
    pub fenced_at: Option<Timestamp>,
    /// When the last of them was purged; null until all are.
    pub purged_at: Option<Timestamp>,
    /// When the last of them became complete; null until all are.
    pub completed_at: Option<Timestamp>,
    /// Its case reference.
    pub reference: Option<String>,
    /// Who sent it.
    pub requested_by: String,
    /// Who approved it, if it needed a second person.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved_by: Option<String>,
    /// The draft as which the list itself waits for a second person.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<String>,
    /// Whom it found when it was first sent `with_reach`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach: Option<ListReach>,
}

impl ErasureList {
    /// Whether every erasure and addendum has reached `wanted`. A person is not complete while a linked
    /// identifier is still being erased.
    pub fn has_reached(&self, wanted: State) -> bool {
        self.state >= Some(wanted)
            && self.addenda.at_least(wanted) == self.addenda.at_least(State::Accepted)
            && (wanted < State::Complete || self.unfinished == 0)
    }

    /// Whether it is open, though all that is left to do is to decide its `drafts`.
    pub fn awaits_decision(&self) -> bool {
        self.undecided > 0
            && self.states.complete + self.undecided == self.total
            && self.unfinished == 0
    }
}

/// How many are in each state. Each is counted only in the furthest that it has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateCounts {
    /// Durable, and not fenced yet.
    pub accepted: u64,
    /// Fenced, and not complete yet.
    pub fenced: u64,
    /// Complete.
    pub complete: u64,
}

impl StateCounts {
    /// Counts one more.
    pub fn add(&mut self, state: State) {
        *match state {
            State::Accepted => &mut self.accepted,
            State::Fenced => &mut self.fenced,
            State::Complete => &mut self.complete,
        } += 1;
    }

    /// How many are in `state`, or in a later one.
    pub fn at_least(&self, state: State) -> u64 {
        match state {
            State::Accepted => self.accepted + self.fenced + self.complete,
            State::Fenced => self.fenced + self.complete,
            State::Complete => self.complete,
        }
    }
}
