//! The length of a lease, as the hospitals have decided it.

use std::ops::RangeInclusive;

use super::Governance;
use crate::Millis;

/// The lengths that a lease may have. With one of hours, a hospital that is cut off would serve an
/// erased patient for hours.
pub const LEASES_MS: RangeInclusive<Millis> = 100..=3_600_000;

impl Governance {
    /// The length that the hospitals last approved, unless they have kept that of the founding.
    pub fn lease_ms(&self) -> Option<Millis> {
        self.leases.last().map(|choice| choice.of)
    }

    /// The longest of the lengths that were approved here and not in `earlier`.
    pub(crate) fn longest_lease_since(&self, earlier: &Self) -> Option<Millis> {
        let added = self.leases.difference(&earlier.leases);
        added.map(|choice| choice.of).max()
    }
}
