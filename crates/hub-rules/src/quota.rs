//! How much each site may add to the ledger, so that none can fill a hub.
//!
//! A site has a daily quota for each kind of work. It can spend a whole day's at once, and earns that
//! back evenly over a day. Some honest work comes in far larger bursts, such as a national registry's
//! first list. What a day's quota cannot pay for of such work comes from the site's *reserve*, which
//! is earned back over a year. The ledger is told what has been spent of each, so a new leader
//! fills none of them again, except the quota for recoveries.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Allowance, Event, Millis, Quota, SiteId};
use tamsin_state::State;

/// What a hub spends on a patient, or on an entry, besides the bytes that a site sends.
pub(super) const OVERHEAD_BYTES: usize = 128;
const DAY_MS: Millis = 24 * 3_600_000;
const YEAR_MS: Millis = 365 * DAY_MS;
/// The ledger is told whenever a site has spent another eighth of a daily quota.
const DAILY_STEP_MS: Millis = DAY_MS / 8;
/// A quota counts as used up for this long after the refused work has become affordable. Otherwise a
/// site that spends each byte as soon as it has earned it would look well between two refusals.
const LINGER_MS: Millis = 60_000;
/// A refresh that must wait no longer than this is merely paced, and nobody is told.
const REFRESH_WAIT_MAX_MS: Millis = 60_000;

/// What the bytes are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A request to erase, and the links that it needs.
    Erasure,
    /// Beginning a load, or changing links.
    Load,
    /// Finishing a load whose records are on the site's disk already.
    Confirmation,
    /// An offer that an erasure or the site's slot waits for.
    Offer,
    /// The lists of checkpoints in an attestation, which it can do without.
    Details,
    /// An offer that only brings new records. A steady feed makes these for ever, so they never draw
    /// on the reserve, and slow down to the pace at which the quota is earned.
    Refresh,
    /// A piece of the audit trail.
    Deposit,
    /// What a halt waits for.
    Recovery,
    /// A note without which the site cannot serve or take part in decisions.
    Upkeep,
    /// A note of how far the audit trail has come.
    Mark,
}

impl Purpose {
    /// The quota that pays, and up to how many quarters of that quota and of the reserve may be spent.
    /// Work that stops short of four leaves the rest to what matters more.
    fn terms(self) -> (Quota, Millis, Millis) {
        match self {
            Self::Erasure => (Quota::Erasures, 4, 4),
            Self::Load => (Quota::Loads, 3, 3),
            Self::Confirmation => (Quota::Loads, 4, 4),
            Self::Offer => (Quota::Model, 4, 4),
            Self::Details => (Quota::Model, 2, 3),
            Self::Refresh => (Quota::Model, 2, 0),
            Self::Deposit => (Quota::Trail, 4, 4),
            // A roster has grown over many days, and comes back at once.
            Self::Recovery => (Quota::Recovery, 8, 4),
            Self::Upkeep => (Quota::Upkeep, 4, 0),
            Self::Mark => (Quota::Upkeep, 3, 0),
        }
    }
}

/// When all that has been spent of one quota or reserve will have been earned back.
#[derive(Default)]
struct Debt {
    repaid_at: Millis,
    /// The same, by what the ledger says.
    noted: Millis,
}

impl Debt {
    /// What is left of `bytes` that were spent `age_ms` ago, if `size_bytes` are earned in `period_ms`.
    /// An operator may have changed that size since.
    fn inherited(
        now: Millis,
        bytes: u64,
        age_ms: Millis,
        size_bytes: u64,
        period_ms: Millis,
    ) -> Self {
        let cost_ms = cost_ms(bytes as usize, size_bytes, period_ms);
        let repaid_at = now + cost_ms.min(period_ms).saturating_sub(age_ms);
        Self {
            repaid_at,
            noted: repaid_at,
        }
    }

    /// The bytes that are owed, if the ledger's figure is short by `step_ms` or more.
    fn bytes_to_note(
        &self,
        now: Millis,
        step_ms: Millis,
        size_bytes: u64,
        period_ms: Millis,
    ) -> Option<u64> {
        (self.repaid_at >= now.max(self.noted) + step_ms).then(|| {
            let debt_ms = u128::from(self.repaid_at - now);
            (debt_ms * u128::from(size_bytes) / u128::from(period_ms)) as u64
        })
    }

    /// Adds `cost_ms` if that stays within `credit_ms`. Otherwise, returns when it would.
    fn add(&mut self, now: Millis, cost_ms: Millis, credit_ms: Millis) -> Result<(), Millis> {
        let debt_ms = self.repaid_at.saturating_sub(now).saturating_add(cost_ms);
        if debt_ms > credit_ms {
            return Err(now + DAY_MS.min(debt_ms - credit_ms));
        }
        self.repaid_at = now + debt_ms;
        Ok(())
    }
}

/// How long it takes to earn `bytes` back, if `size_bytes` are earned in `period_ms`.
fn cost_ms(bytes: usize, size_bytes: u64, period_ms: Millis) -> Millis {
    let cost_ms = (bytes as u128 * u128::from(period_ms)).div_ceil(size_bytes.max(1).into());
    cost_ms.try_into().unwrap_or(Millis::MAX)
}

pub(super) struct Quotas {
    allowance: Allowance,
    daily: BTreeMap<(SiteId, Quota), Debt>,
    reserves: BTreeMap<SiteId, Debt>,
    has_inherited: bool,
    /// The quotas that have refused something, and until when each counts as used up.
    used_up_until: BTreeMap<(SiteId, Quota), Millis>,
    /// The sites whose entries there have come or gone since they were last told.
    untold: BTreeSet<SiteId>,
}

impl Quotas {
    pub(super) fn new(allowance: Allowance) -> Self {
        Self {
            allowance,
            daily: BTreeMap::new(),
            reserves: BTreeMap::new(),
            has_inherited: false,
            used_up_until: BTreeMap::new(),
            untold: BTreeSet::new(),
        }
    }

    /// Takes over what earlier leaders have noted, unless this one has done so already.
    pub(super) fn inherit(&mut self, state: &State, now: Millis, wall_ms: u64) {
        if std::mem::replace(&mut self.has_inherited, true) {
            return;
        }
        let Allowance {
            daily_bytes,
            reserve_bytes,
        } = self.allowance;
        for (&site, spent) in state.spent_reserves() {
            let age_ms = wall_ms.saturating_sub(spent.time_ms);
            let debt = Debt::inherited(now, spent.bytes, age_ms, reserve_bytes, YEAR_MS);
            self.reserves.insert(site, debt);
        }
        for (&quota, spent) in state.spent_quotas() {
            let age_ms = wall_ms.saturating_sub(spent.time_ms);
            let debt = Debt::inherited(now, spent.bytes, age_ms, daily_bytes, DAY_MS);
            self.daily.insert(quota, debt);
        }
    }

    /// An event for each reserve of which a day's share has been spent since the ledger was told, and
    /// for each daily quota of which an eighth has.
    pub(super) fn take_notes(&mut self, now: Millis) -> Vec<Event> {
        let Allowance {
            daily_bytes,
            reserve_bytes,
        } = self.allowance;
        let reserves = self.reserves.iter_mut().filter_map(|(&site, debt)| {
            let bytes = debt.bytes_to_note(now, DAY_MS, reserve_bytes, YEAR_MS)?;
            Some((debt, Event::ReserveSpent { site, bytes }))
        });
        let daily = self.daily.iter_mut().filter_map(|(&(site, quota), debt)| {
            let bytes = debt.bytes_to_note(now, DAILY_STEP_MS, daily_bytes, DAY_MS)?;
            // A second recovery must not go without a site because of what the first has cost it.
            (quota != Quota::Recovery).then_some((debt, Event::QuotaSpent { site, quota, bytes }))
        });
        let mut notes = Vec::new();
        for (debt, note) in reserves.chain(daily) {
            debt.noted = debt.repaid_at;
            notes.push(note);
        }
        notes
    }

    /// The largest roster that a removed hospital may give back, which is 8 million by default.
    pub(super) fn patients_max(&self) -> usize {
        4 * self.allowance.daily_bytes as usize / OVERHEAD_BYTES
    }

    /// Charges `site`, if it can afford it. Every refusal is noted here, so none can go unreported.
    pub(super) fn spend(
        &mut self,
        now: Millis,
        site: SiteId,
        bytes: usize,
        purpose: Purpose,
    ) -> bool {
        let (quota, daily_quarters, reserve_quarters) = purpose.terms();
        let daily = self.daily.entry((site, quota)).or_default();
        let daily_cost_ms = cost_ms(bytes, self.allowance.daily_bytes, DAY_MS);
        let Err(affordable_at) = daily.add(now, daily_cost_ms, DAY_MS / 4 * daily_quarters) else {
            return true;
        };
        if reserve_quarters > 0 && self.allowance.reserve_bytes > 0 {
            let reserve = self.reserves.entry(site).or_default();
            let reserve_cost_ms = cost_ms(bytes, self.allowance.reserve_bytes, YEAR_MS);
            let credit_ms = YEAR_MS / 4 * reserve_quarters;
            if reserve.add(now, reserve_cost_ms, credit_ms).is_ok() {
                return true;
            }
        }
        if purpose != Purpose::Refresh || affordable_at > now + REFRESH_WAIT_MAX_MS {
            let until = self.used_up_until.entry((site, quota)).or_insert_with(|| {
                self.untold.insert(site);
                now
            });
            *until = (affordable_at + LINGER_MS).max(*until);
        }
        false
    }

    /// The quotas that hold `site` back.
    pub(super) fn used_up(&self, site: SiteId) -> Vec<Quota> {
        let from_site = self.used_up_until.range((site, Quota::Erasures)..);
        let own = from_site.map_while(|(&(owner, quota), _)| (owner == site).then_some(quota));
        own.collect()
    }

    /// The sites for which [`Self::used_up`] has changed since the last call.
    pub(super) fn take_changes(&mut self, now: Millis) -> BTreeSet<SiteId> {
        let ended = self.used_up_until.extract_if(.., |_, until| *until <= now);
        self.untold.extend(ended.map(|((site, _), _)| site));
        std::mem::take(&mut self.untold)
    }
}

/// A welcome may list much of a site's roster, and the leader does nothing else meanwhile. A site that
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

    const SITE: SiteId = SiteId(1);

    fn quotas(reserve_bytes: u64) -> Quotas {
        Quotas::new(Allowance {
            daily_bytes: 1_000,
            reserve_bytes,
        })
    }

    #[test]
    fn a_quarter_is_kept_for_loads_that_have_begun_and_all_is_earned_back_in_a_day() {
        let mut quotas = quotas(0);
        assert!(!quotas.spend(0, SITE, 751, Purpose::Load));
        assert!(quotas.spend(0, SITE, 750, Purpose::Load));
        assert!(quotas.spend(0, SITE, 250, Purpose::Confirmation));
        assert!(!quotas.spend(0, SITE, 1, Purpose::Confirmation));
        assert!(quotas.spend(0, SiteId(2), 1_000, Purpose::Confirmation));
        assert!(!quotas.spend(DAY_MS / 2, SITE, 501, Purpose::Confirmation));
        assert!(quotas.spend(DAY_MS / 2, SITE, 500, Purpose::Confirmation));
        assert!(
            !quotas.spend(9 * DAY_MS, SITE, 1_001, Purpose::Confirmation),
            "nothing is saved up"
        );
    }

    #[test]
    fn a_burst_comes_from_the_reserve_which_is_earned_back_in_a_year() {
        let mut quotas = quotas(365_000);
        let mut spend_all = |now| {
            let spent = (0..).take_while(|_| quotas.spend(now, SITE, 1_000, Purpose::Erasure));
            spent.count()
        };
        assert_eq!([0, DAY_MS].map(&mut spend_all), [366, 2]);
        assert_eq!(spend_all(5 * YEAR_MS), 366);
    }

    #[test]
    fn a_steady_feed_slows_its_refreshes_without_an_alarm_and_leaves_room_for_erasures() {
        let mut quotas = Quotas::new(Allowance::DEFAULT);
        let mut taken_at = 0;
        for now in (0..2 * DAY_MS).step_by(250) {
            if quotas.spend(now, SITE, 2_000, Purpose::Refresh) {
                taken_at = now;
            }
            assert!(now < taken_at + 1_000);
        }
        assert!(quotas.used_up(SITE).is_empty() && quotas.reserves.is_empty());
        assert!(quotas.spend(2 * DAY_MS, SITE, 100 << 20, Purpose::Offer));
    }
}
