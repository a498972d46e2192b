//! What a hub reports of itself.

use tamsin_protocol::LogIndex;
use tamsin_protocol::overview::Backlog;

/// How a hub is doing.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    /// Whether it believes that it leads.
    pub leading: bool,
    /// Whether it has read all of the ledger.
    pub caught_up: bool,
    /// Whether the ledger was found rolled back and is not yet recovered.
    pub halted: bool,
    /// How many hubs are up, caught up and voting, as last heard.
    pub hubs_voting: u32,
    /// What the scrub has found in its copy of the ledger.
    pub integrity: tamsin_ledger::Integrity,
    /// The last entry that it has read.
    pub log_index: LogIndex,
    /// Erasures, counted as far as it has read.
    pub backlog: Backlog,
}
