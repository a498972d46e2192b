//! The *handover*: a member that saw an erased patient serves until its successor is at hand, if that
//! takes no more than two seconds. The erasure is fenced afterwards, so `fenced` means what it always does.
//!
//! The holder puts off the contribution that would drop the member (`unlearn/src/scheduler/pacing.rs`).
//! Every site may then keep the old version for what is left of the time, while the successor travels
//! (`site-rules/src/handovers.rs`). No purge waits for either.

use crate::Millis;

/// How long after an erasure's acceptance a handover may last.
pub const HANDOVER_MS: Millis = 2_000;

/// The same under a lease of this length. A shorter lease leaves a holder less time for its offer.
pub fn handover_ms(lease_ms: Millis) -> Millis {
    HANDOVER_MS.min(lease_ms)
}
