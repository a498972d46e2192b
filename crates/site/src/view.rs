//! What a status reads of the rules, which the driver leaves behind while it waits for the disk.

use std::collections::BTreeMap;

use tamsin_protocol::{HospitalName, Quota, SiteId};
use tamsin_site_rules::{Site as Rules, Trouble};

use crate::serving::Serving;

/// What a status needs of the rules.
pub(crate) struct View {
    pub(crate) is_connected: bool,
    /// Nothing is left to purge or publish after the installed version.
    pub(crate) is_final: bool,
    pub(crate) has_all_members: bool,
    pub(crate) records_missing: bool,
    pub(crate) hubs_voting: u32,
    pub(crate) lease_ms: u64,
    pub(crate) trouble: Option<Trouble>,
    pub(crate) quotas_used_up: Vec<Quota>,
    pub(crate) names: BTreeMap<SiteId, HospitalName>,
}

impl View {
    pub(crate) fn of(rules: &Rules, serving: &Serving) -> Self {
        Self {
            is_connected: rules.is_connected(),
            is_final: serving.installed().is_some_and(|it| it.is_final(rules)),
            has_all_members: rules.has_all_members(),
            records_missing: rules.records_missing() || rules.has_unknown_loss(),
            hubs_voting: rules.hubs_voting(),
            lease_ms: rules.lease_ms(),
            trouble: rules.trouble(),
            quotas_used_up: rules.quotas_used_up().to_vec(),
            names: rules.governance().names().collect(),
        }
    }

    /// For the time in which the driver waits for the disk. The rules stand still meanwhile, but work
    /// may be queued for them, so the site is not at rest.
    pub(crate) fn while_saving(rules: &Rules, serving: &Serving) -> Self {
        Self {
            is_final: false,
            ..Self::of(rules, serving)
        }
    }
}
