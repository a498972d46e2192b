//! What the leader keeps for each site that is connected.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::output::LinkId;
use crate::sealing::KeyringTree;
use crate::{
    Attestation, Call, CallId, Claim, Hello, Incarnation, LogIndex, Millis, Pseudonym, SiteId,
    State, encoded_bytes,
};

/// A site's calls are turned away once this many wait, or this many bytes of them.
const QUEUE_CALLS_MAX: usize = 1_024;
const QUEUE_BYTES_MAX: usize = 16 << 20;

/// A site's one conversation with the leader.
pub(super) struct Session {
    pub(super) link: LinkId,
    pub(super) incarnation: Incarnation,
    /// Until it is answered.
    pub(super) hello: Option<Hello>,
    /// The newest request for a lease that no write has followed yet.
    pub(super) asked_at: Option<Millis>,
    /// The same for a renewal.
    pub(super) renewing_at: Option<Millis>,
    pub(super) calls: Calls,
    /// What opens its next offers.
    pub(super) keyring: Option<Arc<KeyringTree>>,
    /// The patients of its attestations that are not in the ledger yet.
    pub(super) attesting: BTreeSet<(Claim, Pseudonym)>,
    /// The size of the last head sent; zero before the welcome.
    pub(super) told: LogIndex,
    /// The last [`ToSite::Awaiting`](crate::ToSite::Awaiting) sent.
    pub(super) told_awaited: Vec<SiteId>,
}

impl Session {
    pub(super) fn new(link: LinkId, hello: Hello) -> Self {
        Self {
            link,
            incarnation: hello.incarnation,
            hello: Some(hello),
            asked_at: None,
            renewing_at: None,
            calls: Calls::default(),
            keyring: None,
            attesting: BTreeSet::new(),
            told: 0,
            told_awaited: Vec::new(),
        }
    }

    pub(super) fn is_welcomed(&self) -> bool {
        self.told > 0
    }

    /// Whether the site owes all that it attests, and attests it for the first time.
    pub(super) fn may_attest(&mut self, state: &State, attestation: &Attestation) -> bool {
        let (site, purges) = (self.incarnation.site, &attestation.purges);
        let claim = attestation.claim;
        let is_owed = |pseudonym| state.erasures().listing(site, pseudonym).awaits(claim);
        state.contains(&attestation.head)
            && (1..=Attestation::BYTES_MAX).contains(&purges.iter().map(encoded_bytes).sum())
            && purges.iter().all(|purge| !purge.pseudonyms.is_empty())
            && attestation
                .pseudonyms()
                .all(|pseudonym| is_owed(pseudonym) && self.attesting.insert((claim, pseudonym)))
    }
}

/// One site's calls that wait for an entry, each with its size.
#[derive(Default)]
pub(super) struct Calls {
    queue: VecDeque<(CallId, Call, usize)>,
    bytes: usize,
}

impl Calls {
    /// Returns whether there was room.
    pub(super) fn push(&mut self, id: CallId, call: Call) -> bool {
        let has_room = self.queue.len() < QUEUE_CALLS_MAX && self.bytes < QUEUE_BYTES_MAX;
        if has_room {
            let bytes = encoded_bytes(&call);
            self.bytes += bytes;
            self.queue.push_back((id, call, bytes));
        }
        has_room
    }

    pub(super) fn pop(&mut self) -> Option<(CallId, Call, usize)> {
        self.queue
            .pop_front()
            .inspect(|(.., bytes)| self.bytes -= bytes)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
