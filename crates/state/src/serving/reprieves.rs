//! The tables of the [reprieves](tamsin_protocol::Reprieve) that the ledger has given.

use std::collections::BTreeMap;

use imbl::Vector;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{LogIndex, Millis, Reprieve, SiteId};

/// When a reprieve began, and how long it may last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Allowance {
    /// When the erasure was accepted, since 1970.
    pub accepted_ms: u64,
    /// How long the reprieve may last from then.
    pub duration_ms: Millis,
    /// The longest lease that could be running when the reprieve was given.
    pub longest_lease_ms: Millis,
    /// How soon a silent site counted as away then.
    pub away_after_ms: Millis,
}

impl Allowance {
    pub(crate) fn end_ms(self) -> u64 {
        self.accepted_ms.saturating_add(self.duration_ms)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reprieves {
    /// Each approved duration that has been in force, with the entry after which it was. Before the first,
    /// it was zero.
    durations: Vec<(LogIndex, Millis)>,
    /// The duration while none is approved. It is zero unless members are handed over.
    handover_ms: Millis,
    /// For each holder, the reprieves that its slot is not clean of, oldest first.
    running: BTreeMap<SiteId, Vector<(Reprieve, Allowance)>>,
}

impl Reprieves {
    /// The reprieves of `site` that its slot is not clean of, oldest first.
    pub fn of(&self, site: SiteId) -> impl DoubleEndedIterator<Item = (Reprieve, Allowance)> {
        self.running.get(&site).into_iter().flatten().copied()
    }

    /// The log indexes of the oldest and the newest of any holder's reprieves.
    pub fn span(&self) -> Option<(LogIndex, LogIndex)> {
        let lists = self.running.values();
        let ends = lists.flat_map(|list| list.front().into_iter().chain(list.back()));
        ends.map(|(reprieve, _)| reprieve.log_index)
            .minmax()
            .into_option()
    }

    /// How long a new reprieve lasts.
    pub fn duration_ms(&self) -> Millis {
        self.or_handover(self.duration_at(LogIndex::MAX))
    }

    fn or_handover(&self, approved_ms: Millis) -> Millis {
        match approved_ms {
            0 => self.handover_ms,
            _ => approved_ms,
        }
    }

    /// The approved duration under which the entry at `log_index` was written.
    pub(crate) fn duration_at(&self, log_index: LogIndex) -> Millis {
        let mut changes = self.durations.iter();
        let last = changes.rfind(|&&(changed_at, _)| changed_at < log_index);
        last.map_or(0, |&(_, duration_ms)| duration_ms)
    }

    /// The shortest duration that has been in force from the entry at `log_index` on.
    pub(crate) fn shortest_since(&self, log_index: LogIndex) -> Millis {
        let changes = self.durations.iter();
        let later = changes.filter(|&&(changed_at, _)| changed_at >= log_index);
        let later = later.map(|&(_, duration_ms)| duration_ms);
        let first = self.or_handover(self.duration_at(log_index));
        later
            .map(|it| self.or_handover(it))
            .fold(first, Millis::min)
    }

    /// Whether this ledger has never had an approved duration.
    pub(crate) fn was_always_strict(&self) -> bool {
        self.durations.is_empty()
    }

    /// Puts these durations in force after the entry at `log_index`. That can shorten the reprieves that
    /// are running, and never lengthens one.
    pub(crate) fn set_durations(
        &mut self,
        log_index: LogIndex,
        approved_ms: Millis,
        handover_ms: Millis,
    ) {
        let before_ms = self.duration_ms();
        if approved_ms != self.duration_at(LogIndex::MAX) {
            self.durations.push((log_index, approved_ms));
        }
        self.handover_ms = handover_ms;
        let duration_ms = self.duration_ms();
        if duration_ms < before_ms {
            for (_, allowance) in self.running.values_mut().flat_map(Vector::iter_mut) {
                allowance.duration_ms = allowance.duration_ms.min(duration_ms);
            }
        }
    }

    pub(crate) fn give(&mut self, site: SiteId, reprieve: Reprieve, allowance: Allowance) {
        let running = self.running.entry(site).or_default();
        running.push_back((reprieve, allowance));
    }

    /// The slot of `site` is clean through this log index, so those reprieves are over for good.
    pub(crate) fn clear(&mut self, site: SiteId, through: LogIndex) {
        let is_over = |(reprieve, _): &(Reprieve, _)| reprieve.log_index <= through;
        if let Some(running) = self.running.get_mut(&site) {
            while running.front().is_some_and(is_over) {
                running.pop_front();
            }
        }
    }

    /// The ledger has lost entries, which may have fenced any of these patients.
    pub(crate) fn end_all(&mut self) {
        self.running.clear();
    }
}
