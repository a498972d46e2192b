//! The tables of the [addenda](crate::across::erasures::addenda).

use std::collections::BTreeMap;
use std::iter::repeat_n;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use tamsin_protocol::{CompletionTimes, Era, LateHolding, LogIndex, Pseudonym, SiteId};

/// The entry that is being applied.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) log_index: LogIndex,
    pub(crate) time_ms: u64,
}

/// How far a [`LateHolding`] has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Where this ledger first had it.
    pub(crate) noted_at: LogIndex,
    /// Which of the identifier's [fences](super::Erasures::fences) covers this holder. Nothing if it
    /// came back from a lost ledger, and the hospital has not listed the identifier again.
    pub(crate) round: Option<usize>,
    /// Set when it becomes complete.
    pub(crate) times: Option<CompletionTimes>,
    /// The latest era from which a site has given it back.
    pub(crate) returned: Era,
}

/// Every addendum, and the lists in which they are looked up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Addenda {
    pub(crate) holdings: OrdMap<LateHolding, Progress>,
    /// Those that are not complete, by the identifier whose steps they wait for.
    pub(crate) waiting: OrdSet<(Pseudonym, LateHolding)>,
    /// Those that came back from a lost ledger, until their hospitals' rosters are back too.
    pub(crate) unconfirmed: OrdSet<LateHolding>,
    /// The open addenda of the erasures that were asked for, oldest first.
    pub open: OrdSet<AddendumKey>,
    /// The erasure of each addendum that has entered `open`, in that order.
    pub opened: Vector<Pseudonym>,
    /// The erasure of each addendum that has left `open`, in that order.
    pub closed: Vector<Pseudonym>,
}

/// Sorts before every holding of `erasure`.
pub(crate) fn first_of(erasure: Pseudonym) -> LateHolding {
    LateHolding {
        erasure,
        site: SiteId(0),
        accepted_ms: 0,
        opened_on: [0; 8],
        identifier: Pseudonym::default(),
    }
}

/// What the holdings of one addendum share. It sorts addenda oldest first.
type AddendumKey = (u64, Pseudonym, [u8; 8], SiteId);

pub(crate) fn age(holding: LateHolding) -> AddendumKey {
    (
        holding.accepted_ms,
        holding.erasure,
        holding.opened_on,
        holding.site,
    )
}

impl Addenda {
    pub(crate) fn of(&self, erasure: Pseudonym) -> impl Iterator<Item = (LateHolding, Progress)> {
        // Nearly every federation has none, and every status asks.
        let later = (!self.holdings.is_empty()).then(|| self.holdings.range(first_of(erasure)..));
        let later = later.into_iter().flatten();
        later.map_while(move |(&holding, &progress)| {
            (holding.erasure == erasure).then_some((holding, progress))
        })
    }

    /// The holdings that name the same hospital and identifier as `holding`.
    pub(crate) fn like(
        &self,
        holding: LateHolding,
    ) -> impl Iterator<Item = (LateHolding, Progress)> {
        self.of(holding.erasure).filter(move |(other, _)| {
            (other.site, other.identifier) == (holding.site, holding.identifier)
        })
    }

    pub(crate) fn insert(&mut self, holding: LateHolding, progress: Progress, is_asked: bool) {
        self.holdings.insert(holding, progress);
        self.waiting.insert((holding.identifier, holding));
        if is_asked && self.open.insert(age(holding)).is_none() {
            self.opened.push_back(holding.erasure);
        }
    }

    /// Enters the addenda of `erasure` in the lists, of which `opened` has `listed` already. An
    /// identifier that went with its person has none there until somebody asks for it by name.
    pub(crate) fn list(&mut self, erasure: Pseudonym, listed: usize) {
        let mut are_open = BTreeMap::<AddendumKey, bool>::new();
        for (holding, _) in self.of(erasure) {
            *are_open.entry(age(holding)).or_default() |=
                self.waiting.contains(&(holding.identifier, holding));
        }
        let unlisted = are_open.len().saturating_sub(listed);
        let mut newly_open = 0;
        for (key, is_open) in are_open {
            newly_open += usize::from(is_open && self.open.insert(key).is_none());
        }
        self.opened
            .extend(repeat_n(erasure, unlisted.max(newly_open)));
        self.closed
            .extend(repeat_n(erasure, unlisted.saturating_sub(newly_open)));
    }

    /// Returns whether `holding` was the last that kept a listed addendum open.
    pub(crate) fn stop_waiting_for(&mut self, holding: LateHolding) -> bool {
        self.waiting.remove(&(holding.identifier, holding));
        let has_more = self.of(holding.erasure).any(|(other, _)| {
            age(other) == age(holding) && self.waiting.contains(&(other.identifier, other))
        });
        !has_more && self.open.remove(&age(holding)).is_some()
    }

    pub(crate) fn has_any(&self, erasure: Pseudonym) -> bool {
        self.of(erasure).next().is_some()
    }

    /// Whether an addendum of `erasure` follows the steps that `site` takes in this ledger.
    pub(crate) fn follows(&self, erasure: Pseudonym, site: SiteId, identifier: Pseudonym) -> bool {
        self.of(erasure).any(|(holding, progress)| {
            (holding.site, holding.identifier) == (site, identifier)
                && (progress.round.is_some() || progress.times.is_none())
        })
    }

    /// Whether `site` is a late holder of `identifier` for that identifier's own erasure.
    pub(crate) fn has_own(&self, identifier: Pseudonym, site: SiteId) -> bool {
        self.of(identifier)
            .any(|(holding, _)| (holding.site, holding.identifier) == (site, identifier))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addenda_that_were_left_out_are_listed_once_as_open_or_closed() {
        let (mut addenda, erasure) = (Addenda::default(), Pseudonym([1; 16]));
        let [complete, open] = [1, 2].map(|site| LateHolding {
            site: SiteId(site),
            ..first_of(erasure)
        });
        let progress = Progress {
            noted_at: 1,
            round: Some(0),
            times: None,
            returned: Era::default(),
        };
        addenda.insert(complete, progress, false);
        addenda.insert(open, progress, false);
        assert!(!addenda.stop_waiting_for(complete));
        for _ in 0..2 {
            addenda.list(erasure, addenda.opened.len());
            assert_eq!((addenda.opened.len(), addenda.closed.len()), (2, 1));
        }
        assert!(addenda.stop_waiting_for(open));
    }
}
