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
    /// The sites that are known to keep a copy of each request, and since when.
    keepers: HashMap<Pseudonym, Vec<(Site, Micros)>>,
}

impl<'a> Knowledge<'a> {
    pub(super) fn new(mut rollbacks: Vec<&'a Rollback>) -> Self {
        rollbacks.sort_by_key(|rollback| rollback.at);
        Self {
            rollbacks,
            ..Self::default()
        }
    }

    pub(super) fn kept_by(&mut self, id: Pseudonym, site: Site, since: Micros) {
        self.keepers.entry(id).or_default().push((site, since));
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
    /// unless the recovery left out the only site with a copy of the request. That site brings the
    /// request back, to start afresh.
    pub(super) fn binds(&self, id: Pseudonym, state: impl Into<Milestone>, span: Span) -> bool {
        let state = state.into();
        self.is_known(id, state, span, |rollback| {
            let Some((absent, back)) = rollback.without else {
                return false;
            };
            let mut keepers = self
                .keepers
                .get(&id)
                .into_iter()
                .flatten()
                .filter(|(_, at)| *at < rollback.at);
            keepers.all(|(site, _)| *site == absent)
                && (state != State::Accepted.into() || span.0 < back.1)
        })
    }

    /// When the request's only keeper came back, if a recovery had left that site out and the
    /// ledger may therefore have lacked the request for some of `span`.
    pub(super) fn return_of_keeper(&self, id: Pseudonym, span: Span) -> Option<Micros> {
        let keepers = self.keepers.get(&id)?;
        let came_back = self.rollbacks.iter().find_map(|rollback| {
            let (absent, back) = rollback.without?;
            let earlier = keepers.iter().filter(|(_, since)| *since < rollback.at);
            let mut sites = earlier.map(|&(site, _)| site).peekable();
            let is_only_keeper = sites.peek().is_some() && sites.all(|site| site == absent);
            let is_lost = rollback.backup.0 <= self.first(id, State::Accepted);
            let overlaps = rollback.at < span.1 && span.0 < back.1;
            (is_only_keeper && is_lost && overlaps).then_some(back.1)
        });
        came_back.filter(|_| !self.binds(id, State::Accepted, span))
    }

    /// Whether what only `site` was told in `told` may be unknown for some of `span`, because a
    /// recovery went on without it.
    pub(super) fn is_left_out(&self, site: Site, told: Span, span: Span) -> bool {
        self.rollbacks.iter().any(|rollback| {
            let is_lost = rollback.backup.0 <= told.1 && told.0 < rollback.at;
            rollback.without.is_some_and(|(absent, back)| {
                absent == site && is_lost && rollback.at < span.1 && span.0 < back.1
            })
        })
    }

    /// Whether a reply within `span` must show `state` or a later one. What a rollback lost takes
    /// its steps again.
    pub(super) fn must_show(&self, id: Pseudonym, state: State, span: Span) -> bool {
        match state {
            State::Accepted => self.binds(id, state, span),
            _ => self.is_known(id, state.into(), span, |_| true),
        }
    }

    /// Whether it was told before `span`, and not undone since by a rollback that lost it.
    fn is_known(
        &self,
        id: Pseudonym,
        state: Milestone,
        span: Span,
        undoes: impl Fn(&Rollback) -> bool,
    ) -> bool {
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
            since < span.0 && !later.any(|rollback| since >= rollback.backup.0 && undoes(rollback))
        })
    }
}
