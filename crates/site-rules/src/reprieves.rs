//! The site's [reprieves](tamsin_protocol::Reprieve), as the leader of this session has told them.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{LogIndex, Millis, Pseudonym, Reprieve};

/// When the site first heard of the reprieves that each entry gave it, by its own steady clock.
pub(super) type FirstHeard = BTreeMap<LogIndex, Heard>;

#[derive(Clone, Copy)]
pub(super) struct Heard {
    at: Millis,
    /// Whether a welcome brought the news, so that they may have run for any time before.
    is_late: bool,
}

#[derive(Clone, Copy)]
struct Place {
    log_index: LogIndex,
    /// How far a contribution that has seen the patient can be clean.
    clean_through: LogIndex,
}

#[derive(Default)]
pub(super) struct Reprieves {
    running: BTreeMap<Pseudonym, Place>,
    /// Whether training has heard who they are now.
    is_told: bool,
    /// Whether [`FirstHeard`] has exactly their entries.
    are_timed: bool,
    /// The last entry whose reprieves the welcome listed.
    welcomed_through: LogIndex,
    /// See [`ToSite::ReprievesInherited`](tamsin_protocol::ToSite::ReprievesInherited), until that is acted on.
    pub(super) inherited_through: LogIndex,
}

impl Reprieves {
    /// Those that a welcome lists.
    pub(super) fn welcome(&mut self, reprieves: Vec<Reprieve>) {
        for reprieve in reprieves {
            self.welcomed_through = self.welcomed_through.max(reprieve.log_index);
            self.add(reprieve, reprieve.log_index.saturating_sub(1));
        }
    }

    /// `clean_through` is the site's last pending erasure before this one. A patient who has a
    /// reprieve already keeps that earlier one.
    pub(super) fn add(&mut self, reprieve: Reprieve, clean_through: LogIndex) {
        let Reprieve {
            log_index,
            pseudonym,
        } = reprieve;
        let place = Place {
            log_index,
            clean_through,
        };
        self.running.entry(pseudonym).or_insert(place);
        (self.is_told, self.are_timed) = (false, false);
    }

    pub(super) fn end_through(&mut self, through: LogIndex) {
        let before = self.running.len();
        self.running.retain(|_, place| place.log_index > through);
        self.is_told &= self.running.len() == before;
        self.are_timed &= self.running.len() == before;
    }

    /// Ends those that the site has known of for `limit_ms`, and returns whether there were any. A
    /// leader ends them sooner, unless it has been restarted and its wall clock is behind.
    /// This also ends those whose age neither the site nor the leader knows by a steady clock.
    pub(super) fn end_overdue(
        &mut self,
        heard: &mut FirstHeard,
        now: Millis,
        limit_ms: Millis,
    ) -> bool {
        if !std::mem::replace(&mut self.are_timed, true) {
            let entries = self.running.values().map(|place| place.log_index);
            let with_time = |entry| {
                let is_late = entry <= self.welcomed_through;
                let known = heard.get(&entry).copied();
                (entry, known.unwrap_or(Heard { at: now, is_late }))
            };
            *heard = entries.map(with_time).collect();
        }
        let overdue = heard
            .iter()
            .take_while(|(_, heard)| now >= heard.at.saturating_add(limit_ms));
        let inherited = heard.range(..=std::mem::take(&mut self.inherited_through));
        let untimed = inherited.filter(|(_, heard)| heard.is_late);
        let Some(through) = overdue.chain(untimed).map(|(&entry, _)| entry).max() else {
            return false;
        };
        self.end_through(through);
        true
    }

    /// All the patients, if training has yet to hear of a change.
    pub(super) fn take_news(&mut self) -> Option<BTreeSet<Pseudonym>> {
        let is_news = !std::mem::replace(&mut self.is_told, true);
        is_news.then(|| self.running.keys().copied().collect())
    }

    /// How far a contribution is clean that has taken in the erasures up to `taken_in`, except for
    /// those of the `reprieved`. Nothing if one of those has no reprieve any more.
    pub(super) fn clean_through(
        &self,
        taken_in: LogIndex,
        reprieved: &[Pseudonym],
    ) -> Option<LogIndex> {
        reprieved.iter().try_fold(taken_in, |through, pseudonym| {
            Some(through.min(self.running.get(pseudonym)?.clean_through))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reprieve_runs_on_through_a_new_session_whatever_its_leader_thinks() {
        let [first, second] = [1, 2].map(|number| Reprieve {
            log_index: number.into(),
            pseudonym: Pseudonym([number; 16]),
        });
        let (mut heard, mut reprieves) = (FirstHeard::new(), Reprieves::default());
        reprieves.welcome(vec![first]);
        assert!(!reprieves.end_overdue(&mut heard, 0, 100));

        reprieves = Reprieves::default();
        reprieves.welcome(vec![first, second]);
        assert!(!reprieves.end_overdue(&mut heard, 99, 100));
        assert!(reprieves.end_overdue(&mut heard, 100, 100));
        assert!(reprieves.take_news() == Some([second.pseudonym].into()));
        assert!(!reprieves.end_overdue(&mut heard, 198, 100));
        assert!(reprieves.end_overdue(&mut heard, 199, 100));
    }

    #[test]
    fn a_reprieve_ends_if_neither_the_site_nor_the_leader_saw_it_begin() {
        let reprieve = Reprieve {
            log_index: 5,
            pseudonym: Pseudonym([1; 16]),
        };
        let ends = |has_seen_it_begin: bool, inherited_through| {
            let (mut heard, mut reprieves) = (FirstHeard::new(), Reprieves::default());
            match has_seen_it_begin {
                true => reprieves.add(reprieve, 0),
                false => reprieves.welcome(vec![reprieve]),
            }
            assert!(!reprieves.end_overdue(&mut heard, 0, 100));
            reprieves = Reprieves::default();
            reprieves.welcome(vec![reprieve]);
            reprieves.inherited_through = inherited_through;
            reprieves.end_overdue(&mut heard, 1, 100)
        };
        assert!(ends(false, 5));
        assert!(!ends(false, 4));
        assert!(!ends(true, 5));
    }
}
