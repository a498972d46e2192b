//! Which hospitals could not say whom they had lost, at each place in the log.
//!
//! An erasure does not wait for such a hospital, which has truthfully vouched for all that it still
//! knows. But a backup of its records may turn up, so the completion names it for good.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use tamsin_protocol::{LogIndex, SiteId};

/// The sites that are unsure for one reason, such as records that were lost together with the ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// The log indexes at which each site's doubt began and ended, in turn.
    changes: OrdMap<SiteId, Vector<LogIndex>>,
}

/// What the ledger knows of [unexplained](tamsin_protocol::Unexplained) patients.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnexplainedPatients {
    pub(crate) sites: Doubts,
    /// Whether an erasure may cover a number whose rewritings were never looked for on every roster.
    pub(crate) has_unsearched_numbers: bool,
}

impl Doubts {
    pub(crate) fn note(&mut self, log_index: LogIndex, site: SiteId, stands: bool) {
        if stands != self.contains(&site) {
            self.changes.entry(site).or_default().push_back(log_index);
        }
    }

    /// Whether the doubt of `site` stands now.
    pub(crate) fn contains(&self, site: &SiteId) -> bool {
        let changes = self.changes.get(site);
        changes.is_some_and(|changes| changes.len() % 2 == 1)
    }

    /// The sites whose doubts stood after the entry at `log_index`, in order.
    pub(crate) fn as_of(&self, log_index: LogIndex) -> Vec<SiteId> {
        let stood = |changes: &Vector<LogIndex>| {
            // No change compares as equal, so the search ends just after the last one that counts.
            let order = |change: &LogIndex| change.cmp(&log_index).then(std::cmp::Ordering::Less);
            let place = changes.binary_search_by(order);
            place.is_err_and(|count| count % 2 == 1)
        };
        let sites = self.changes.iter().filter(|(_, changes)| stood(changes));
        sites.map(|(&site, _)| site).collect()
    }
}
