//! Who may still be serving an old version, and so when an erasure is fenced.

use std::collections::{BTreeMap, VecDeque};

use crate::{Departure, Event, Lessee, Millis, Position, SignedHead, State};

#[derive(Default)]
struct Account {
    /// No lease of this process was asked for later than this.
    granted_at: Millis,
    cosigned: Option<SignedHead>,
}

/// The leading hub's account of leases. It is all on that hub's own clock.
pub(super) struct Leases {
    accounts: BTreeMap<Lessee, Account>,
    /// Floors not yet fenced, each with a time after which no lease below it was granted.
    floors: VecDeque<(Position, Millis)>,
}

impl Leases {
    /// A new leader must assume that its predecessor granted every lease at the last moment.
    pub(super) fn inherit(state: &State, now: Millis) -> Self {
        let accounts =
            state.lessees().iter().map(|&lessee| (lessee, Account { granted_at: now, cosigned: None }));
        let mut leases = Self { accounts: accounts.collect(), floors: VecDeque::new() };
        leases.follow(state, now);
        leases
    }

    /// Catches up with an entry that was just written.
    pub(super) fn follow(&mut self, state: &State, now: Millis) {
        self.floors.retain(|&(floor, _)| floor > state.fenced_floor());
        if state.floor() > self.floors.back().map_or(state.fenced_floor(), |&(floor, _)| floor) {
            self.floors.push_back((state.floor(), now));
        }
    }

    pub(super) fn grant(&mut self, lessee: Lessee, now: Millis) {
        self.accounts.entry(lessee).or_default().granted_at = now;
    }

    pub(super) fn cosign(&mut self, state: &State, lessee: Lessee, cosigned: SignedHead) {
        // An earlier run that never joined will never lapse either.
        self.accounts.retain(|other, _| other.site != lessee.site || state.lessees().contains(other));
        self.accounts.entry(lessee).or_default().cosigned = Some(cosigned);
    }

    pub(super) fn lapse(&mut self, lessee: Lessee) {
        self.accounts.remove(&lessee);
    }

    /// The processes in the ledger whose last lease has run out.
    pub(super) fn expired(&self, state: &State, now: Millis) -> impl Iterator<Item = Lessee> {
        self.in_ledger(state)
            .filter(move |(_, account)| now >= account.granted_at + state.lease_ms())
            .map(|(lessee, _)| lessee)
    }

    /// The highest floor that every process has either signed or cannot be serving below.
    pub(super) fn fence(&self, state: &State, now: Millis) -> Option<Event> {
        let signed = |account: &Account, floor| account.cosigned.filter(|signed| signed.head.floor >= floor);
        let &(floor, _) = self.floors.iter().rev().find(|&&(floor, raised_at)| {
            self.in_ledger(state).all(|(_, account)| {
                signed(account, floor).is_some()
                    || now >= account.granted_at.min(raised_at) + state.lease_ms()
            })
        })?;
        let departures = self.in_ledger(state).filter_map(|(lessee, account)| {
            Some(Departure { site: lessee.site, cosigned: signed(account, floor)? })
        });
        Some(Event::Fence { floor, departures: departures.collect() })
    }

    fn in_ledger(&self, state: &State) -> impl Iterator<Item = (Lessee, &Account)> {
        let accounts = self.accounts.iter().map(|(&lessee, account)| (lessee, account));
        accounts.filter(|(lessee, _)| state.lessees().contains(lessee))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Charter, Course, Layout, Recipe, SiteId};

    #[test]
    fn runs_that_cosign_and_never_ask_for_a_lease_do_not_pile_up() {
        let recipe =
            Recipe { learner: "any".into(), seed: 0, features: String::new(), settings: String::new() };
        let course = Course { recipe, layout: Layout { shards: 1, slices: 1 } };
        let state = State::new(&Charter { origin: "test".into(), sites: Vec::new(), course, lease_ms: 1 });
        let cosigned = SignedHead { head: state.head(), signature: [0; 64].into() };
        let mut leases = Leases::inherit(&state, 0);
        (0..100).for_each(|run| leases.cosign(&state, Lessee { site: SiteId(1), run }, cosigned));
        assert_eq!(leases.accounts.len(), 1);
    }
}
