//! The roll call, by which certificates rest on the sites' word and not on the hub's.
//!
//! A signature on a roster does not say that the roster is the latest, so a hub could hide a holder behind
//! an old one. When somebody wants proof, every site therefore signs the current head together with its own
//! roster. One roll serves every erasure that was complete by then, and no erasure waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_transparency::{Roster, Tree};

use super::GRACE_MS;
use crate::{Admission, Commitment, Header, Millis, Position, Presence, SignedHead, SiteId, State};

/// A roll is used for this long, so that a site that has come back is soon heard again.
const FRESH_MS: Millis = 3_000;
/// Rolls are at least this far apart, which bounds the signing that clients can cause.
const REST_MS: Millis = 50;

/// The ledger and all rosters at one head, with the signatures of the sites that answered.
pub struct Roll {
    /// The head that was called.
    pub head: SignedHead,
    /// The tree under it.
    pub tree: Tree,
    /// The last leaf of that tree.
    pub header: Header,
    /// Every site ever admitted, in order.
    pub sites: Vec<Called>,
}

/// One site in a [`Roll`].
pub struct Called {
    /// Its identity.
    pub key: VerifyingKey,
    /// How it joined, unless it is a founder.
    pub admission: Option<Admission>,
    /// Its roster.
    pub roster: Roster,
    /// What it signed when that last grew.
    pub commitment: Option<Commitment>,
    /// Its answer.
    pub presence: Option<Presence>,
}

impl Roll {
    fn has(&self, site: SiteId) -> bool {
        self.sites.get(usize::from(site.0) - 1).is_some_and(|called| called.presence.is_some())
    }
}

struct Open {
    roll: Roll,
    awaited: BTreeSet<SiteId>,
    called_at: Millis,
}

/// The roll being called, and the last one finished.
#[derive(Default)]
pub(super) struct Rolls {
    open: Option<Open>,
    closed: Option<(Arc<Roll>, Millis)>,
}

impl Rolls {
    /// A fresh roll that reaches `position` and that `site` answered, if there is one.
    pub(super) fn find(&mut self, now: Millis, position: Position, site: SiteId) -> Option<Arc<Roll>> {
        if let Some(open) =
            self.open.take_if(|open| open.awaited.is_empty() || now >= open.called_at + GRACE_MS)
        {
            self.closed = Some((Arc::new(open.roll), now));
        }
        let (roll, closed_at) = self.closed.as_ref()?;
        (now < closed_at + FRESH_MS && roll.head.head.size >= position && roll.has(site))
            .then(|| Arc::clone(roll))
    }

    pub(super) fn may_open(&self, now: Millis) -> bool {
        self.open.is_none() && self.closed.as_ref().is_none_or(|(_, closed_at)| now >= closed_at + REST_MS)
    }

    pub(super) fn open(&mut self, state: &State, now: Millis, head: SignedHead, awaited: BTreeSet<SiteId>) {
        let Some(header) = state.header() else { return };
        let sites = state.members().map(|(_, member)| Called {
            key: member.key,
            admission: member.admission,
            roster: member.roster.clone(),
            commitment: member.commitment,
            presence: None,
        });
        let roll = Roll { head, tree: state.tree().clone(), header, sites: sites.collect() };
        self.open = Some(Open { roll, awaited, called_at: now });
    }

    pub(super) fn answer(&mut self, site: SiteId, presence: Presence) {
        if let Some(Open { roll, awaited, .. }) = &mut self.open
            && let Some(called) = roll.sites.get_mut(usize::from(site.0) - 1)
            && (presence.cosigned.head, presence.roster.root) == (roll.head.head, called.roster.root())
        {
            called.presence = Some(presence);
            awaited.remove(&site);
        }
    }
}
