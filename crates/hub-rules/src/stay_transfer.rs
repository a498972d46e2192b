//! Telling one site, ahead of its welcome, which single stays it must keep out.
//!
//! Erased stays are on no roster, and a limit on age can make them millions. So a site says which it
//! expects, by one digest of them all. If that is right it is sent none. Otherwise it is sent all, in
//! parts between which the leader goes on leading.
//!
//! Every stay is listed as attested here. Those that the site owes are [listed apart](super::owed_transfer),
//! and include any that it has erased since the first part.

use tamsin_protocol::{Listing, Pseudonym, RosterStatus, SiteId, StaysDigest};
use tamsin_state::State;

/// A part lists this many stays.
const PART_STAYS: usize = 10_000;

/// The hospital that has erased a stay, and that stay.
type OwnedStay = (SiteId, Pseudonym);

const BEFORE_ALL: OwnedStay = (SiteId(0), Pseudonym([0; 16]));

pub(super) struct StayTransfer {
    site: SiteId,
    expected: Option<StaysDigest>,
    /// The parts have covered all that comes before this.
    next: OwnedStay,
    /// The digest of the predecessors' stays when the first part was made.
    inherited: StaysDigest,
}

impl StayTransfer {
    pub(super) fn new(site: SiteId, expected: Option<StaysDigest>) -> Self {
        Self {
            site,
            expected,
            next: BEFORE_ALL,
            inherited: StaysDigest::default(),
        }
    }

    /// About how many stays the next step will list. Here and below, `owed` has the stays that the
    /// site has yet to attest, oldest first.
    pub(super) fn cost(&self, state: &State, owed: &[StaysDigest]) -> usize {
        match self.is_as_expected(state, owed) {
            true => 0,
            false => self.unsent(state).take(PART_STAYS).count(),
        }
    }

    /// Returns nothing once the rest can go in the welcome.
    pub(super) fn take_part(
        &mut self,
        state: &State,
        owed: &[StaysDigest],
    ) -> Option<Vec<Listing>> {
        if self.is_as_expected(state, owed) {
            return None;
        }
        // A predecessor can give back a lost request at any time, and the site owes nothing for that.
        let inherited = self.digest_of_predecessors(state);
        if std::mem::replace(&mut self.inherited, inherited) != inherited {
            self.next = BEFORE_ALL;
        }
        let part = Vec::from_iter(self.unsent(state).take(PART_STAYS + 1));
        self.next = *part.get(PART_STAYS)?;
        Some(part.into_iter().take(PART_STAYS).map(listing).collect())
    }

    /// What no part has listed, or nothing if the site can fill in all the stays by itself.
    pub(super) fn rest(&self, state: &State, owed: &[StaysDigest]) -> Option<Vec<Listing>> {
        (!self.is_as_expected(state, owed)).then(|| self.unsent(state).map(listing).collect())
    }

    fn is_as_expected(&self, state: &State, owed: &[StaysDigest]) -> bool {
        let Some(mut expected) = self.expected else {
            return false;
        };
        let erasures = state.erasures();
        let actual = erasures.stays_digest(self.site) + self.digest_of_predecessors(state);
        // The site has heard of the erasures that it owes up to some point, which may be any.
        expected == actual
            || owed.iter().rev().any(|&unheard| {
                expected = expected + unheard;
                expected == actual
            })
    }

    fn digest_of_predecessors(&self, state: &State) -> StaysDigest {
        let predecessors = state.governance().predecessors_of(self.site);
        let digests = predecessors.map(|former| state.erasures().stays_digest(former));
        digests.sum()
    }

    fn unsent(&self, state: &State) -> impl Iterator<Item = OwnedStay> {
        let mut owners = Vec::from_iter(state.governance().predecessors_of(self.site));
        owners.push(self.site);
        owners.sort_unstable();
        owners.retain(|&owner| owner >= self.next.0);
        owners.into_iter().flat_map(|owner| {
            let (_, first) = self.next.max((owner, Pseudonym::default()));
            let stays = state.erasures().stays_from(owner, first);
            stays.map(move |stay| (owner, stay))
        })
    }
}

fn listing((_, stay): OwnedStay) -> Listing {
    (stay, RosterStatus::Attested)
}
