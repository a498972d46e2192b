//! Which hospitals guard the ledger, and how many of them must save a decision or be heard.

use tamsin_protocol::{LogIndex, Pseudonym, Reach, SiteId};

use crate::State;
use crate::recovery::guards::{Guard, Guards};

/// How many keepers there are, given as many hospitals.
pub const KEEPERS_MAX: usize = 7;
/// The status of an erasure with this many linked identifiers is taken for one that may have changed.
const LINKED_MAX: usize = 64;

impl State {
    pub(crate) fn name_keepers(&mut self, log_index: LogIndex, keepers: &[SiteId]) {
        let guard = Guard {
            keepers: keepers.to_vec(),
            members: self
                .federation
                .governance()
                .membership()
                .present()
                .collect(),
            doubtfully_removed: Vec::new(),
        };
        let sites = self.members().map(|(site, _)| site);
        let doubtfully_removed = sites.filter(|&site| self.is_doubtfully_removed(site));
        let everyone = Guard {
            keepers: guard.members.clone(),
            members: guard.members.clone(),
            doubtfully_removed: doubtfully_removed.collect(),
        };
        let former = std::mem::replace(&mut self.recovery.guards.current, guard);
        let is_first = former.keepers.is_empty();
        self.recovery.guards.former = Some(if is_first { everyone } else { former });
        self.recovery.guards.named_at = log_index;
    }

    pub(crate) fn end_handover(&mut self) {
        self.recovery.guards.former = None;
        let sites = self.members().map(|(site, _)| site);
        let was_member = |site| self.recovery.guards.current.members.contains(&site);
        let removed =
            Vec::from_iter(sites.filter(|&site| !self.belongs(site) && !was_member(site)));
        self.recovery.guards.kept_removals.extend(removed);
    }

    /// Whether `site` is removed, and no quorum is known to have saved that.
    pub fn is_doubtfully_removed(&self, site: SiteId) -> bool {
        self.federation.governance().membership().is_removed(site)
            && !self.recovery.guards.kept_removals.contains(&site)
    }

    /// The keepers, and what they have to guard.
    pub fn guards(&self) -> &Guards {
        &self.recovery.guards
    }

    /// The hospitals that keep a sealed copy of every request, link, withdrawal and completion.
    pub fn keepers(&self) -> &[SiteId] {
        &self.recovery.guards.current.keepers
    }

    /// How many entries and which copies a quorum of the keepers has saved, as far as the ledger says.
    pub fn noted_as_saved(&self) -> Option<(LogIndex, Reach)> {
        self.recovery.keepers_word.saved
    }

    /// The first entry with a completion that is not among `size` entries and the copies up to `reach`.
    pub fn first_completion_beyond(&self, size: LogIndex, reach: Reach) -> LogIndex {
        let next = self.erasures.completed_after(reach.completions).next();
        let completed = next.map(|erased| self.erasures.at(erased).completed);
        completed.unwrap_or(LogIndex::MAX).min(size + 1)
    }

    /// Whether `erasure` is complete, and those entries and copies have all that its status says.
    pub fn has_ended_within(&self, erasure: Pseudonym, size: LogIndex, reach: Reach) -> bool {
        let saved = 1..self.first_completion_beyond(size, reach);
        let has_ended = |id| {
            let found = self.erasures.get(id);
            found
                .map(|found| saved.contains(&found.completed) && !self.erasures.addenda.has_any(id))
        };
        // A status also tells of the drafts and the erasures of whatever is linked, however loosely.
        let mut linked = vec![erasure];
        for next in 0..LINKED_MAX {
            let Some(&id) = linked.get(next) else {
                return has_ended(erasure).is_some() && reach.links >= self.reach().links;
            };
            if has_ended(id) == Some(false) {
                return false;
            }
            for other in self.persons.links.neighbours(id).take(LINKED_MAX) {
                if !linked.contains(&other) {
                    linked.push(other);
                }
            }
            if linked.len() >= LINKED_MAX {
                return false;
            }
        }
        false
    }

    /// With fewer, a request needs no keeper: one hospital that is down must not stop the other.
    pub fn has_three_hospitals(&self) -> bool {
        self.federation
            .governance()
            .membership()
            .present()
            .nth(2)
            .is_some()
    }
}

impl Guard {
    /// Whether those that `have_saved` a decision are a quorum of the keepers or of the members. They
    /// must be one whichever of the doubtful removals another history lacks.
    pub fn has_quorum(&self, have_saved: impl Fn(SiteId) -> bool + Copy) -> bool {
        let removed = self.doubtfully_removed.iter().copied();
        let unaware = Vec::from_iter(removed.filter(|&site| !have_saved(site)));
        let mut groups = [&self.keepers, &self.members].into_iter();
        groups.any(|group| is_quorum(&[group, &unaware[..]].concat(), have_saved))
    }

    /// Whether `site` is a quorum by itself, as one of two hospitals at most.
    pub fn needs_only(&self, site: SiteId) -> bool {
        self.members.len() + self.doubtfully_removed.len() <= 2 && self.members.contains(&site)
    }
}

/// How many of `group` must save a decision: most of them, or one of two. A removal does not lower
/// that, because a ledger that had lost the removal would count that hospital in its survey.
pub fn quorum_of(group: &[SiteId]) -> usize {
    match group.len() {
        2 => 1,
        size => size / 2 + 1,
    }
}

/// Whether those of `group` that `have_saved` a decision are a quorum.
pub fn is_quorum(group: &[SiteId], have_saved: impl Fn(SiteId) -> bool) -> bool {
    group.iter().filter(|&&site| have_saved(site)).count() >= quorum_of(group)
}

/// Whether those of `group` that `are_heard` include two of every quorum, or are all of it. Then one
/// of them may have gone back in time without knowing it.
pub fn meets_every_quorum(group: &[SiteId], are_heard: impl Fn(SiteId) -> bool) -> bool {
    let missing = group.iter().filter(|&&site| !are_heard(site)).count();
    !group.is_empty() && missing <= quorum_of(group).saturating_sub(2)
}
