//! How long a member may go on serving after one of its patients is erased.
//!
//! If the model has members over a base, each erasure gives its holders a *reprieve*. It lasts as long as
//! the hospitals have approved for serving while retraining, or else for a [handover](handover_ms). While it
//! lasts, the holder's members may have seen the patient, though its base may not. The holder's slot
//! is then simply not clean of that erasure, so the erasure is not fenced. No rule of the fence knows
//! about reprieves.
//!
//! The ledger says which reprieves there are (`state/reprieves.rs`), the leader times them
//! (`hub/reprieves.rs`), and a site works out how far each of its offers is clean
//! (`site/reprieves.rs`).

use serde::{Deserialize, Serialize};

use crate::{LogIndex, Millis, ModelSpec, Pseudonym};

/// A patient whom a holder's members may still have seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reprieve {
    /// The entry that told the holder to erase the patient, or to set them aside.
    pub log_index: LogIndex,
    /// The patient.
    pub pseudonym: Pseudonym,
}

/// The longest handover, which is that of the default lease.
pub const HANDOVER_MAX_MS: Millis = 38_000;

/// How long a reprieve lasts if the hospitals have approved no duration. It is the time for which a site
/// that is cut off may answer from a model of the patient in any case: one lease and 11 s, or three
/// leases and 1 s if that is less. So a handover weakens no promise about when the patient stops serving.
pub fn handover_ms(lease_ms: Millis) -> Millis {
    let lease_ms = lease_ms.min(HANDOVER_MAX_MS);
    (lease_ms + 11_000)
        .min(3 * lease_ms + 1_000)
        .min(HANDOVER_MAX_MS)
}

impl ModelSpec {
    /// How long a reprieve lasts under this lease. It is zero unless there are members over a base.
    pub fn reprieve_ms(&self, lease_ms: Millis) -> Millis {
        match self.serve_while_retraining_ms() {
            0 if self.base.is_some() => handover_ms(lease_ms),
            approved_ms => approved_ms,
        }
    }

    /// For how long after an erasure's acceptance the hospitals have allowed a member that saw the patient
    /// to serve. Zero is the default rule, under which it is at most [handed over](handover_ms).
    pub fn serve_while_retraining_ms(&self) -> Millis {
        self.serving_terms().while_retraining_ms
    }

    /// The same with another duration. A model spec without a base keeps the default rule.
    pub fn serving_while_retraining(&self, duration_ms: Millis) -> Self {
        let mut terms = self.serving_terms();
        terms.while_retraining_ms = duration_ms;
        self.with_serving_terms(terms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_takes_no_longer_than_stopping_a_site_that_is_cut_off() {
        let leases = [1_000, 5_000, 10_000, 27_000, 3_600_000];
        assert_eq!(
            leases.map(handover_ms),
            [4_000, 16_000, 21_000, 38_000, 38_000]
        );
    }
}
