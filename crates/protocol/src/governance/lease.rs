//! The length of a lease, as the hospitals have decided it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Governance;
use crate::{Millis, SiteId};

/// The lengths that a lease may have. With one of hours, a hospital that is cut off would serve an
/// erased patient for hours. A recovery relies on this bound, so no later release may raise it.
pub const LEASES_MS: RangeInclusive<Millis> = 100..=3_600_000;

/// The shortest lease that may be chosen. An idle leader renews leases only every 150 ms, so a shorter
/// one can run out in a healthy federation.
pub const WORKABLE_LEASE_MS: Millis = 500;

impl Governance {
    /// The length that the hospitals last approved, unless they have kept that of the founding.
    pub fn lease_ms(&self) -> Option<Millis> {
        self.leases.last().map(|choice| choice.of)
    }

    /// The hospitals that were one of two members, until a removal or an admission that the other could
    /// make alone.
    pub fn once_one_of_two(&self) -> impl Iterator<Item = SiteId> {
        let outgrown = self.pairs_that_grew.iter().copied();
        self.removed_by_the_only_other().chain(outgrown)
    }

    /// The hospitals whose removal left a single member.
    fn removed_by_the_only_other(&self) -> impl Iterator<Item = SiteId> {
        let mut removed = BTreeSet::new();
        self.removals.iter().filter_map(move |&(site, ref among)| {
            let is_first_removal = removed.insert(site);
            let mut remaining = among.present().filter(|other| !removed.contains(other));
            (is_first_removal && remaining.nth(1).is_none()).then_some(site)
        })
    }

    /// The longest of the lengths that were approved here and not in `earlier`.
    pub fn longest_lease_since(&self, earlier: &Self) -> Option<Millis> {
        let added = self.leases.difference(&earlier.leases);
        added.map(|choice| choice.of).max()
    }
}
