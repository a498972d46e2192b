//! What sites remember of the recoveries that have held their fences.

use serde::{Deserialize, Serialize};

/// The latest epochs in which any history of the ledger began and ended a hold on its fences. A ledger
/// that is lost during a hold learns from this that the hold must go on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceHolds {
    /// The epoch of the last [`Event::HoldFences`](crate::Event::HoldFences), or zero.
    pub began_in: u32,
    /// The epoch of the last [`Event::ReleaseFences`](crate::Event::ReleaseFences), or zero.
    pub ended_in: u32,
}

impl FenceHolds {
    /// What this and `other` show together.
    pub fn join(self, other: Self) -> Self {
        Self {
            began_in: self.began_in.max(other.began_in),
            ended_in: self.ended_in.max(other.ended_in),
        }
    }

    /// Whether the last hold has begun and not ended.
    pub fn is_unfinished(self) -> bool {
        self.began_in > self.ended_in
    }
}
