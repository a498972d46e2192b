//! The operators' choices that bear on a loss of the ledger.

use crate::SiteId;

/// What the hubs' operators have chosen about losses of the ledger.
#[derive(Clone, Debug, Default)]
pub struct Precautions {
    /// Whether a cold start waits until every member is heard or left out, even if the keepers or
    /// the hubs show that nothing is lost.
    pub waits_for_all_sites: bool,
    /// Groups of hospitals that one fault may take down. The keepers are spread over them.
    pub fail_together: Vec<Vec<SiteId>>,
    /// Whether the hub lacks the permit for the federation's first start. An empty ledger then counts
    /// as one that was lost, and waits for every founder.
    pub may_have_run_before: bool,
    /// Where the hub last ran. It may still be running there, unless that is here.
    pub last_place: LastPlace,
}

/// What a hub's folder says of where that hub last ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LastPlace {
    /// On this machine and in this folder.
    #[default]
    Here,
    /// Nothing, as at a first start or after an upgrade. That counts as a move only if the ledger is a copy.
    Unknown,
    /// Anywhere else.
    Elsewhere,
}
