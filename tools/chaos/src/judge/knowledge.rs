//! What clients may take for granted about an erasure, given what they were told and what the
//! ledger has lost.

use std::collections::HashMap;

use tamsin_client::shapes::State;
use tamsin_protocol::Pseudonym;

use crate::record::*;

/// What a reply can tell of an erasure. A purge is not a state: it may come before the fence or
/// after it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Milestone {
    State(State),
    Purged,
}

impl From<State> for Milestone {
    fn from(state: State) -> Self {
        Self::State(state)
    }
}

/// The first replies that told of each state.
#[derive(Default)]
pub(super) struct Knowledge<'a> {
    /// In order.
    pub rollbacks: Vec<&'a Rollback>,
    /// When a reply first showed the erasure in the state or beyond it, for each number of earlier
    /// rollbacks.
    reached: HashMap<(Pseudonym, Milestone), Vec<Micros>>,
}

impl<'a> Knowledge<'a> {
    pub(super) fn new(mut rollbacks: Vec<&'a Rollback>) -> Self {
        rollbacks.sort_by_key(|rollback| rollback.at);
        Self {
            rollbacks,
            ..Self::default()
        }
    }

    pub(super) fn learn(&mut self, id: Pseudonym, state: impl Into<Milestone>, span: Span) {
        let times = self
            .reached
            .entry((id, state.into()))
            .or_insert_with(|| vec![NEVER; self.rollbacks.len() + 1]);
        let time = &mut times[self
            .rollbacks
            .partition_point(|rollback| rollback.at <= span.0)];
        *time = span.1.min(*time);
    }

    /// When a client first knew that the erasure had reached `state`.
    pub(super) fn first(&self, id: Pseudonym, state: impl Into<Milestone>) -> Micros {
        self.reached
            .get(&(id, state.into()))
            .into_iter()
            .flatten()
            .copied()
            .min()
            .unwrap_or(NEVER)
    }

    /// Whether what `state` promises must be true throughout `span`. A rollback excuses nothing,
    /// even if the recovery left out the site that took the request.
    pub(super) fn binds(&self, id: Pseudonym, state: impl Into<Milestone>, span: Span) -> bool {
        self.first(id, state) < span.0
    }

    /// Whether a reply within `span` must show `state` or a later one. An open erasure whose fence a
    /// rollback lost is fenced again, but a completion never changes.
    pub(super) fn must_show(&self, id: Pseudonym, state: State, span: Span) -> bool {
        match state {
            State::Accepted | State::Complete => self.binds(id, state, span),
            _ => self.is_known(id, state.into(), span),
        }
    }

    /// Whether it was told before `span`, and not undone since by a rollback that lost it.
    fn is_known(&self, id: Pseudonym, state: Milestone, span: Span) -> bool {
        let mut times = self
            .reached
            .get(&(id, state))
            .into_iter()
            .flatten()
            .enumerate();
        times.any(|(earlier, &since)| {
            let mut later = self.rollbacks[earlier..]
                .iter()
                .filter(|rollback| rollback.at < span.1);
            since < span.0 && !later.any(|rollback| since >= rollback.backup.0)
        })
    }
}
