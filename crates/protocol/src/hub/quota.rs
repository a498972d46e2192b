//! How much each site may add to the ledger, so that none can fill a hub.
//!
//! A site can spend a whole day's quota at once, and earns it back evenly over a day.

use std::collections::BTreeMap;

use crate::{Millis, SiteId};

/// What a site may add in a day, unless a hub's settings say otherwise: 1.6 million requests, or
/// a few more patients.
pub const QUOTA_BYTES_DEFAULT: u64 = 256 << 20;
/// What a hub spends on a patient, or on an entry, besides the bytes that a site sends.
pub(super) const OVERHEAD_BYTES: usize = 128;
const DAY_MS: Millis = 24 * 3_600_000;

/// What the bytes are for.
#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// Erasing, serving, and finishing a load that has begun. These may use all of the quota.
    Vital,
    /// The audit trail. It has a quota of its own, or mere previews could hold up the site's loads.
    Deposit,
    /// What a halt waits for. A roster has grown over many days and comes back at once, so this has
    /// two days' quota of its own.
    Recovery,
    /// All else. It leaves a quarter, so that a site's loads cannot starve its own erasures.
    Ordinary,
}

pub(super) struct Quotas {
    daily_bytes: u64,
    /// When each site will have earned back all that it has spent.
    repaid_at: BTreeMap<SiteId, Millis>,
    /// The same for its deposits.
    deposits_repaid_at: BTreeMap<SiteId, Millis>,
    /// The same for what it gives back in a halt.
    recovery_repaid_at: BTreeMap<SiteId, Millis>,
}

impl Quotas {
    pub(super) fn new(daily_bytes: u64) -> Self {
        Self {
            daily_bytes: daily_bytes.max(1),
            repaid_at: BTreeMap::new(),
            deposits_repaid_at: BTreeMap::new(),
            recovery_repaid_at: BTreeMap::new(),
        }
    }

    /// The most patients that a day's quota could enrol.
    pub(super) fn patients_max(&self) -> usize {
        self.daily_bytes as usize / OVERHEAD_BYTES
    }

    /// Charges `site`, if it can afford it.
    pub(super) fn spend(
        &mut self,
        now: Millis,
        site: SiteId,
        bytes: usize,
        priority: Priority,
    ) -> bool {
        let (account, credit_ms) = match priority {
            Priority::Vital => (&mut self.repaid_at, DAY_MS),
            Priority::Deposit => (&mut self.deposits_repaid_at, DAY_MS),
            Priority::Recovery => (&mut self.recovery_repaid_at, 2 * DAY_MS),
            Priority::Ordinary => (&mut self.repaid_at, DAY_MS / 4 * 3),
        };
        let repaid_at = account.entry(site).or_default();
        let debt_ms =
            repaid_at.saturating_sub(now) + (bytes as u64 * DAY_MS).div_ceil(self.daily_bytes);
        if debt_ms <= credit_ms {
            *repaid_at = now + debt_ms;
        }
        debt_ms <= credit_ms
    }
}

/// A welcome lists a site's whole roster, and the leader does nothing else meanwhile. A site that
/// says hello again and again therefore waits, for about ten times as long as its welcomes took.
#[derive(Default)]
pub(super) struct Welcomes {
    repaid_at: BTreeMap<SiteId, Millis>,
}

impl Welcomes {
    const PATIENTS_PER_MS: usize = 500;
    /// No one welcome costs more than this either, so the two that a recovery needs never wait.
    const CREDIT_MS: Millis = 10_000;

    pub(super) fn is_due(&self, now: Millis, site: SiteId) -> bool {
        self.repaid_at
            .get(&site)
            .is_none_or(|&repaid_at| repaid_at <= now + Self::CREDIT_MS)
    }

    /// Nothing if this leader has never welcomed `site`.
    pub(super) fn repaid_at(&self, site: SiteId) -> Option<Millis> {
        self.repaid_at.get(&site).copied()
    }

    pub(super) fn charge(&mut self, now: Millis, site: SiteId, patients: usize) {
        let repaid_at = self.repaid_at.entry(site).or_default();
        *repaid_at =
            now.max(*repaid_at) + Self::CREDIT_MS.min((patients / Self::PATIENTS_PER_MS) as Millis);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quarter_is_kept_for_what_is_vital_and_all_is_earned_back_in_a_day() {
        let (mut quotas, site) = (Quotas::new(1_000), SiteId(1));
        assert!(!quotas.spend(0, site, 751, Priority::Ordinary));
        assert!(quotas.spend(0, site, 750, Priority::Ordinary));
        assert!(quotas.spend(0, site, 250, Priority::Vital));
        assert!(!quotas.spend(0, site, 1, Priority::Vital));
        assert!(quotas.spend(0, SiteId(2), 1_000, Priority::Vital));
        assert!(!quotas.spend(DAY_MS / 2, site, 501, Priority::Vital));
        assert!(quotas.spend(DAY_MS / 2, site, 500, Priority::Vital));
        assert!(
            !quotas.spend(9 * DAY_MS, site, 1_001, Priority::Vital),
            "nothing is saved up"
        );
    }
}
