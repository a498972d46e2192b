//! What the rules ask their driver to do.

use tamsin_protocol::{CallId, Entry, LogIndex, Query, SiteId, ToSite};

/// Names one connection from a site. Never reused.
pub type LinkId = u64;

/// A write to perform. Both kinds succeed only if the ledger has not grown meanwhile.
#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    /// Appends an entry at this log index.
    Append(LogIndex, Entry),
    /// Adds nothing, but proves that the ledger still has this many entries.
    Touch(LogIndex),
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Sends a message.
    Send(LinkId, ToSite),
    /// Closes a link, after what was sent on it.
    Close(LinkId),
    /// Answers a query from [`Hub::state`](super::Hub::state), now or later, and hands the reply to
    /// [`Hub::answer`](super::Hub::answer).
    Answer(LinkId, SiteId, CallId, Query),
}

/// Takes as many of the first outputs as it can carry out while the rules are in the middle of a step.
pub type Dispatch<'a> = &'a mut dyn FnMut(&mut Vec<Output>);
