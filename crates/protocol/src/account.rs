//! What the keepers save of an erasure, so that a ledger which has lost it reports the same again.

use serde::{Deserialize, Serialize};

use crate::{CompletionTimes, Era, ErasureRequest, Finding, Millis, Origin, Steps};

/// All that one [`Era`] said of the erasure of one identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The era in which a hub gave this account.
    pub era: Era,
    /// The request that caused the erasure.
    pub request: ErasureRequest,
    /// Who made that request. Release 9c4fe45 did not record it.
    pub origin: Option<Origin>,
    /// The erasure's times and outcome, if it was complete.
    pub ending: Option<(CompletionTimes, Finding)>,
    /// The steps that it had taken, if it was open.
    pub steps: Steps,
    /// See `State::serve_while_retraining_ms` in `tamsin-state`.
    pub serve_while_retraining_ms: Option<Millis>,
}

/// See [`Account::rank`].
type Rank = (bool, Era, bool, (u32, bool, bool));

impl Account {
    /// What a receipt for the request alone shows.
    pub fn of_request(request: ErasureRequest, origin: Option<Origin>) -> Self {
        let era = Era {
            epoch: request.position.epoch,
            number: 0,
            began_ms: request.accepted_ms,
        };
        Self {
            era,
            request,
            origin,
            ending: None,
            steps: Steps::default(),
            serve_while_retraining_ms: None,
        }
    }

    /// Whether it says no more than a receipt for the request does.
    pub fn is_bare(&self) -> bool {
        !self.era.is_known() && self.ending.is_none() && self.steps.is_empty()
    }

    /// Of two accounts of one erasure, the one with the greater rank stands. A request that no era has
    /// stood by gives way to any that one has, since the ledger may have lacked a reported one.
    pub fn rank(&self) -> Rank {
        self.era.rank(self.ending.is_some(), self.steps)
    }
}

impl Era {
    /// See [`Account::rank`].
    pub fn rank(self, is_complete: bool, steps: Steps) -> Rank {
        (
            self.is_known() || is_complete,
            self,
            is_complete,
            steps.progress(),
        )
    }
}
