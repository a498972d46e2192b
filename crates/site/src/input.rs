//! All that the rest of the site can tell the driver.

use tamsin_protocol::{Bookmark, Layout, LogIndex, ShelvedCover, SiteId, ToHub, ToSite};
use tamsin_site_rules::{ClientRequest, Outcome, Recalled, Site};
use tamsin_unlearn::Report;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// Names one connection to one hub.
pub(crate) type LinkId = u64;

/// Where the outcome of a client's request goes.
pub(crate) type Waiter = oneshot::Sender<Outcome>;

pub(crate) enum Input {
    /// The hub of this number takes messages here.
    Connected(LinkId, u8, mpsc::Sender<ToHub>),
    /// That hub says that it leads.
    Greeted(LinkId),
    /// More of a long message has arrived from the hub of this number, which has not greeted.
    Arriving(u8),
    /// The hub of this number has answered from its shelf.
    Covers(u8, Vec<(SiteId, ShelvedCover)>, OwnedSemaphorePermit),
    /// The permit is held until the message is handled, so that a hub cannot flood the queue.
    Message(LinkId, Box<ToSite>, OwnedSemaphorePermit),
    Disconnected(LinkId),
    ClientRequest(ClientRequest, Waiter),
    /// Receipts or copies in the recovery log, as read for the session on this link.
    Recalled(LinkId, Recalled),
    /// A page of copies is durable up to here, or could not be saved.
    Kept(Option<Bookmark>),
    Report(Report),
    /// The last prediction from the version at this log index has ended.
    Released(LogIndex),
    /// The layout in the settings file has changed.
    Layout(Option<Layout>),
    /// Asks for a signal when the site next looks settled.
    WhenSettled(oneshot::Sender<()>),
    /// Runs between two steps of the rules.
    With(Box<dyn FnOnce(&mut Site) + Send>),
}
