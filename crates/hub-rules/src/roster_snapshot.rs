//! The roster snapshot, by which certificates rest on the sites' word and not on the hub's.
//!
//! A signature on a roster does not say that the roster is the latest, so a hub could hide a holder
//! behind an old one. When somebody wants proof, every site therefore signs the current head
//! together with its own roster. One snapshot serves every erasure that was complete by then, and
//! no erasure waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tamsin_protocol::{
    LogIndex, Millis, RosterSignature, RosterSnapshot, SignedHead, SiteId, SiteRoster,
};
use tamsin_state::State;

use super::settings::GRACE_MS;

/// A snapshot is used for this long, so that a site that has come back is soon heard again.
const FRESH_MS: Millis = 3_000;
/// Snapshots are at least this far apart, which bounds the signing that clients can cause.
const REST_MS: Millis = 50;

struct Open {
    roster_snapshot: RosterSnapshot,
    awaited: BTreeSet<SiteId>,
    called_at: Millis,
}

/// The snapshot being collected, and the last one finished.
#[derive(Default)]
pub(super) struct RosterSnapshots {
    open: Option<Open>,
    closed: Option<(Arc<RosterSnapshot>, Millis)>,
}

impl RosterSnapshots {
    /// A fresh snapshot that reaches `log_index` and that `site` answered, if there is one.
    pub(super) fn find(
        &mut self,
        now: Millis,
        log_index: LogIndex,
        site: SiteId,
    ) -> Option<Arc<RosterSnapshot>> {
        if let Some(open) = self
            .open
            .take_if(|open| open.awaited.is_empty() || now >= open.called_at + GRACE_MS)
        {
            self.closed = Some((Arc::new(open.roster_snapshot), now));
        }
        let (roster_snapshot, closed_at) = self.closed.as_ref()?;
        (now < closed_at + FRESH_MS
            && roster_snapshot.head.head.size >= log_index
            && roster_snapshot.has(site))
        .then(|| Arc::clone(roster_snapshot))
    }

    pub(super) fn may_open(&self, now: Millis) -> bool {
        self.open.is_none()
            && self
                .closed
                .as_ref()
                .is_none_or(|(_, closed_at)| now >= closed_at + REST_MS)
    }

    pub(super) fn open(
        &mut self,
        state: &State,
        now: Millis,
        head: SignedHead,
        awaited: BTreeSet<SiteId>,
    ) {
        let Some(header) = state.header() else { return };
        let sites = state.members().map(|(_, member)| SiteRoster {
            key: member.key,
            roster: member.roster.clone(),
            commitment: member.commitment,
            roster_signature: None,
        });
        let roster_snapshot = RosterSnapshot {
            head,
            tree: state.tree().clone(),
            header,
            sites: sites.collect(),
            membership: state.governance().membership_records(),
        };
        self.open = Some(Open {
            roster_snapshot,
            awaited,
            called_at: now,
        });
    }

    pub(super) fn answer(&mut self, site: SiteId, roster_signature: RosterSignature) {
        if let Some(Open {
            roster_snapshot,
            awaited,
            ..
        }) = &mut self.open
            && let Some(site_roster) = roster_snapshot.sites.get_mut(usize::from(site.0) - 1)
            && (roster_signature.cosigned.head, roster_signature.roster.root)
                == (roster_snapshot.head.head, site_roster.roster.root())
        {
            site_roster.roster_signature = Some(roster_signature);
            awaited.remove(&site);
        }
    }
}
