//! Loads and lists of links, which fill a federation by the million.
//!
//! An erasure takes three entries, and waits for all else that is in them. So an entry takes only as much
//! of this work as the leader does in a small part of a second, however few bytes that is.

use tamsin_protocol::{Call, LinkAction, LogIndex};
use tamsin_state::State;

use crate::session::Session;

/// An entry takes no more bulk calls once they are as much work as this many enrolments.
const ENROLMENTS_MAX: usize = 24_000;
/// A call that is less work than this is no bulk call.
const BULK_ENROLMENTS_MIN: usize = 256;

/// The bulk work of one entry.
#[derive(Default)]
pub(super) struct Bulk {
    enrolments: usize,
}

impl Bulk {
    /// Whether the calls of `session` must wait for a later entry, in which they then go first. They keep
    /// their order, so bulk calls with an erasure behind them do not wait.
    pub(super) fn passes_over(&self, session: &mut Session, now: LogIndex) -> bool {
        let must_wait = self.enrolments >= ENROLMENTS_MAX
            && session.calls.peek().is_some_and(|call| work(call) > 0)
            && !session.calls.has_erasure();
        if must_wait {
            session.passed_over_at.get_or_insert(now);
        }
        must_wait
    }

    /// Counts a call that the entry takes, and reads the rows by which it will be judged side by side.
    pub(super) fn take(&mut self, state: &State, session: &mut Session, call: &Call) {
        self.enrolments += work(call);
        if work(call) > 0 {
            session.passed_over_at = None;
        }
        match call {
            Call::Enrol { pseudonyms, .. } | Call::CheckLoad(pseudonyms) => {
                state.read_ends_ahead(pseudonyms.iter().copied());
            }
            Call::Link(change) => match &change.action {
                LinkAction::Add(lists)
                | LinkAction::AddForErasure(lists)
                | LinkAction::Restore(lists)
                | LinkAction::Long(_, lists)
                | LinkAction::Withdraw(lists) => state.read_lists_ahead(lists),
                LinkAction::Assert(_) => state.read_ahead(change.pseudonyms().into_iter()),
                LinkAction::Cancel(_) | LinkAction::Report(..) => {}
            },
            _ => {}
        }
    }
}

/// As how many enrolments `call` counts.
fn work(call: &Call) -> usize {
    let enrolments = match call {
        Call::Enrol { pseudonyms, .. } => pseudonyms.len(),
        Call::Confirm(seals) => seals.len() / 2,
        Call::Link(change) if !matches!(change.action, LinkAction::AddForErasure(_)) => {
            call.pseudonyms()
        }
        _ => 0,
    };
    match enrolments < BULK_ENROLMENTS_MIN {
        true => 0,
        false => enrolments,
    }
}
