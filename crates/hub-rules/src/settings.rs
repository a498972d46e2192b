//! What a hub is configured with.

use tamsin_protocol::{Allowance, Genesis, Millis, ReceiptKey, Signer};
use tamsin_state::State;

/// How long silence lasts before it is acted on: a holder's by the hub, the leader's by other hubs.
pub(super) const GRACE_MS: Millis = 1_000;

/// An erasure that no version is clean of is *overdue* after this many times [`State::away_after_ms`].
/// Nothing then keeps leases alive around a slow entry any more, so that buys one more lease at most.
pub(super) const OVERDUE_FACTOR: Millis = 2;

/// How long leases may go on covering a patient whose erasure has been accepted.
pub(super) fn time_limit_ms(state: &State) -> Millis {
    time_limit_under(state.away_after_ms())
}

/// The same, where a silent site counts as away after so long.
pub(super) fn time_limit_under(away_after_ms: Millis) -> Millis {
    OVERDUE_FACTOR * away_after_ms + GRACE_MS
}

/// What a hub is told when it starts.
pub struct Settings {
    /// Which hub this is, from 1.
    pub index: u8,
    /// How many hubs there are.
    pub hubs: u8,
    /// Drawn at random when the process starts.
    pub run: u64,
    /// What it writes if the ledger is empty.
    pub genesis: Genesis,
    /// The hub's identity key.
    pub signer: Signer,
    /// Whether the hub's disk is a copy, and no other hub has checked its ledger, which may
    /// therefore well lack entries.
    pub restored: bool,
    /// The key of all hubs.
    pub receipt_key: ReceiptKey,
    /// How much one site may add to the ledger.
    pub allowance: Allowance,
}
