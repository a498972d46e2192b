//! Serving while retraining: how long a member may go on serving after one of its patients is erased.
//!
//! If the hospitals have approved a duration, each erasure gives its holders a *reprieve*. While it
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

impl ModelSpec {
    /// For how long after an erasure's acceptance a member that saw the patient may serve. Zero is
    /// the strict rule, under which the member stops at once.
    pub fn serve_while_retraining_ms(&self) -> Millis {
        self.serving_terms().while_retraining_ms
    }

    /// The same with another duration. A model spec without a base keeps the strict rule.
    pub fn serving_while_retraining(&self, duration_ms: Millis) -> Self {
        let mut terms = self.serving_terms();
        terms.while_retraining_ms = duration_ms;
        self.with_serving_terms(terms)
    }
}
