//! What the ledger can tell a site about its audit trail: the erasures that the trail should show,
//! and how long the trail once was. A site without a mirror also *deposits* the trail's events
//! there, encrypted with a key that only it has.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, LogIndex, Pseudonym, SiteId, Tag};

/// How far an audit trail has come. A trail with fewer events up to `last_id` has lost some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailMark {
    /// The id of the last event. Ids only grow, even in a trail that was restored.
    pub last_id: i64,
    /// How many events there are.
    pub events: u64,
    /// Whether the ledger has lost entries since, which may have had a later mark.
    pub is_stale: bool,
}

impl TrailMark {
    /// Counts one more event.
    pub fn add(&mut self, id: i64) {
        (self.last_id, self.events) = (id, self.events + 1);
    }
}

/// How many erasures a site has gone through, in the history of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailPlace {
    /// The epoch.
    pub epoch: u32,
    /// How many erasures.
    pub searched: usize,
}

/// An erasure that a site took, or whose patient it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailItem {
    /// The identifier that is erased.
    pub pseudonym: Pseudonym,
    /// The site that took the request.
    pub asked_at: SiteId,
    /// When it was accepted.
    pub accepted_ms: u64,
    /// Whether the asking site has the identifier on its roster.
    pub is_held: bool,
    /// Whether anybody has asked for this very identifier.
    pub is_asked: bool,
    /// The other identifier of the person whose request erased this one. Only the site that took
    /// the request is told.
    pub erased_with: Option<Pseudonym>,
    /// Stands for whoever made that request, if it was recorded. Only that site is told.
    pub requester: Option<Tag>,
}

/// The next erasures that concern a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailPage {
    /// What the site last said of its trail.
    pub mark: TrailMark,
    /// In order of acceptance. There may be none, and yet more pages.
    pub items: Vec<TrailItem>,
    /// Where to go on.
    pub reached: TrailPlace,
    /// Whether the ledger has later erasures.
    pub has_more: bool,
    /// The hub's time, if it says.
    pub as_of_ms: Option<u64>,
}

/// Names the set of a trail's events up to some id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailPrefix {
    /// The id of the last of them.
    pub last_id: i64,
    /// A hash of all their ids.
    pub digest: u64,
}

/// How far a site's deposits have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposited {
    /// The entry that has the last of them, or zero.
    pub log_index: LogIndex,
    /// They have at least these events.
    pub prefix: TrailPrefix,
}

/// Some of a trail, for the ledger to keep. Each names the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// The ledger takes it only if the site's deposits stand here.
    pub after: Deposited,
    /// What they have with this one.
    pub prefix: TrailPrefix,
    /// See [`seal_batch`](crate::sealing::seal_batch).
    pub piece: Bytes,
}

impl Deposit {
    /// The most that a piece may take. The line of the longest list fits in one, and so takes one write.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Begins each piece of a batch that has no request to erase. Hubs see the requests anyway.
    pub(crate) const WITHOUT_REQUESTS: [u8; 8] = *b"routine\0";

    /// Tells it from every other deposit of its site. A piece begins with a keyed hash of its content, so the
    /// rest need not be read.
    pub fn name(&self) -> Digest {
        let start = &self.piece[..self.piece.len().min(size_of::<Digest>())];
        let all = (self.after, self.prefix, self.piece.len(), start);
        Digest::of("tamsin deposit name 1", &[&crate::encode(&all)])
    }

    /// Whether its events may count against somebody's limit.
    pub fn may_have_requests(&self) -> bool {
        !self.piece.starts_with(&Self::WITHOUT_REQUESTS)
    }
}

/// What a hub still knows of a deposit whose entry it cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedDeposit {
    /// That entry.
    pub log_index: LogIndex,
    /// The entry that has the site's deposit before this one, or zero.
    pub earlier: LogIndex,
    /// How long ago it was written.
    pub age_ms: u64,
    /// Whether its events may count against somebody's limit.
    pub may_have_requests: bool,
}
