//! What consoles, metrics and webhooks are told of a hub's state.

use serde::{Deserialize, Serialize};
use tamsin_transparency::Head;

use crate::{ErasureStatus, Millis, SiteId, Slot};

/// How long an erasure may take from its acceptance: 72 hours.
pub const DEADLINE_MS: Millis = 72 * 3_600_000;

/// The most erasures in one page or feed.
pub const PAGE_MAX: u32 = 1000;

/// Erasures, counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// The hub's wall time.
    pub as_of_ms: u64,
    /// Not complete.
    pub open: u64,
    /// Open, and past the deadline.
    pub overdue: u64,
    /// Complete.
    pub complete: u64,
    /// When the oldest open one was accepted.
    pub oldest_accepted_ms: Option<u64>,
    /// The addenda to complete erasures that are not complete themselves.
    pub addenda_open: u32,
    /// Those of them that are past their own deadlines.
    pub addenda_overdue: u32,
    /// How many addenda there have ever been.
    pub addenda: u32,
}

/// The hospitals that keep copies of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keepers {
    /// All of them, in order.
    pub sites: Vec<SiteId>,
    /// Those that are silent, or fail to save what they are sent.
    pub failing: Vec<SiteId>,
    /// How many must save something before it is reported. It is zero with one or two hospitals.
    pub quorum: usize,
}

/// One site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Which one.
    pub site: SiteId,
    /// Whether an operator has removed it.
    pub removed: bool,
    /// Whether it has been silent for five seconds, or for a whole lease if that is shorter.
    pub away: bool,
    /// How long it has been silent.
    pub silent_ms: Millis,
    /// How many patients it has ever enrolled.
    pub enrolled: u64,
    /// How many of those nobody has asked to erase.
    pub patients: u64,
    /// Its place in the newest version.
    pub slot: Slot,
    /// How many erasures and addenda wait for it.
    pub owed: u64,
    /// Whether the ledger is sure to have its whole roster.
    pub roster_known: bool,
    /// Whether it is unsure only because the site has not been heard since a cold start.
    pub unheard: bool,
    /// Whether a quota holds it back.
    pub over_quota: bool,
    /// Whether it is heard but is not keeping up, and so gets no leases or only brief ones.
    pub lagging: bool,
    /// Whether the hubs' old machines may be granting it leases, so that no erasure is fenced.
    pub may_be_with_old_hubs: bool,
}

/// The erasures that completed in one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    /// Its start.
    pub from_ms: u64,
    /// How many.
    pub completed: u64,
    /// The median time from accepted to complete.
    pub median_ms: Millis,
    /// The longest.
    pub longest_ms: Millis,
}

/// The whole federation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// Erasures, counted.
    pub backlog: Backlog,
    /// How many wait for a site that is away or removed.
    pub blocked: u64,
    /// How many drafts of links are past their deadlines, whichever sites must decide them.
    pub drafts_overdue: u64,
    /// The length of a lease that is granted now.
    pub granted_lease_ms: Millis,
    /// How long a fence may have to wait for a site that is cut off.
    pub longest_lease_ms: Millis,
    /// Every site ever admitted, in order.
    pub sites: Vec<Standing>,
    /// Recent waits, oldest first.
    pub waits: Vec<Period>,
}

/// A list of erasures that a reader can follow with a [`Bookmark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feed {
    /// Those complete, in order of completion.
    Complete,
    /// Those still open after this long, oldest first.
    OpenFor(Millis),
    /// Those that have gained an addendum, once for each.
    AddendumOpened,
    /// Those of which an addendum has become complete, once for each.
    AddendumComplete,
}

/// The last erasure that a reader took from a [`Feed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The ledger when it was read. In a history without this head, the lists are different ones.
    pub head: Head,
    /// When the erasure was accepted, and its place in the order of acceptance.
    pub erasure: (u64, usize),
    /// How many erasures were ahead of it, in a feed that only grows at its end.
    pub place: usize,
}

/// A page of the erasures that were accepted in a period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    /// The hub's wall time.
    pub as_of_ms: u64,
    /// In order of acceptance. There may be none, and yet more pages.
    pub erasures: Vec<ErasureStatus>,
    /// Where the next page starts, if there is one.
    pub next: Option<usize>,
}
