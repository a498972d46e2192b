//! What the keepers save, and how a ledger that has lost entries takes them back.

pub(crate) mod before_keepers;
pub(crate) mod completions;
pub(crate) mod eras;
pub(crate) mod halts;
pub(crate) mod history;
pub(crate) mod keepers;
pub(crate) mod lost_steps;
pub(crate) mod receipts;
pub(crate) mod recorded_persons;
pub(crate) mod removed_rosters;
pub(crate) mod restating;
pub(crate) mod unexplained;
pub(crate) mod written_off;
