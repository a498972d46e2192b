//! What one hospital's members may cost the federation, all of them together.

use serde::{Deserialize, Serialize};

/// An amount of the three resources that members use: what a hospital is allowed, or what some
/// members need. The base is never charged to a budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    /// Bytes that hubs relay, as [`Part::relayed_bytes`](crate::Part::relayed_bytes) counts them.
    pub relay_bytes: u64,
    /// Memory at each site that serves the members.
    pub memory_bytes: u64,
    /// The time of one prediction, in multiply-adds or their equivalent. It is a count and not a
    /// clock, so every site comes to the same verdict.
    pub operations: u64,
}

/// The first resource of which more was needed than a [`Budget`] had left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{needed} {unit} are needed, and the budget has room for {left}")]
pub struct Overrun {
    unit: &'static str,
    needed: u64,
    left: u64,
}

impl Budget {
    /// The most for all the members that one site serves, whatever the training plan allows each
    /// hospital. The bytes leave a link room for the bases and the covers.
    pub const WHOLE: Self = Self {
        relay_bytes: 256 << 20,
        memory_bytes: 1 << 30,
        operations: 1 << 28,
    };

    /// What hubs relay of each hospital on top of its budget. It is enough for the largest base.
    pub const BASE_BYTES: u64 = 8 << 10;

    /// The budget of a plan without members.
    pub const NONE: Self = Self::relaying(0);

    /// So many relayed bytes, and nothing else.
    pub const fn relaying(relay_bytes: u64) -> Self {
        Self {
            relay_bytes,
            memory_bytes: 0,
            operations: 0,
        }
    }

    /// What is left after `cost`. Every check of a budget is a call of this.
    pub fn spend(self, cost: Self) -> Result<Self, Overrun> {
        let rest = |unit, left: u64, needed| {
            let overrun = Overrun { unit, needed, left };
            left.checked_sub(needed).ok_or(overrun)
        };
        Ok(Self {
            relay_bytes: rest("relayed bytes", self.relay_bytes, cost.relay_bytes)?,
            memory_bytes: rest("bytes of memory", self.memory_bytes, cost.memory_bytes)?,
            operations: rest("operations a prediction", self.operations, cost.operations)?,
        })
    }

    /// This budget, cut down to an equal share of [`Self::WHOLE`] among so many hospitals.
    #[must_use]
    pub fn among(self, hospitals: usize) -> Self {
        let hospitals = hospitals.max(1) as u64;
        self.zip(Self::WHOLE, |own, whole| own.min(whole / hospitals))
    }

    /// The cost of `count` members that each cost this.
    #[must_use]
    pub fn times(self, count: u32) -> Self {
        self.zip(self, |amount, _| amount.saturating_mul(count.into()))
    }

    /// The larger amount of each resource.
    #[must_use]
    pub fn at_least(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            relay_bytes: combine(self.relay_bytes, other.relay_bytes),
            memory_bytes: combine(self.memory_bytes, other.memory_bytes),
            operations: combine(self.operations, other.operations),
        }
    }
}
