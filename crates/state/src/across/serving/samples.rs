//! Whether an erasure has overtaken a sample of the candidate.

use tamsin_protocol::SiteId;
use tamsin_protocol::sealing::Stamp;

use crate::State;

impl State {
    /// Whether a sample of `site` with `stamp` is of the candidate, and owes nothing to any
    /// patient whose erasure the ledger has accepted.
    pub fn is_clean_sample(&self, site: SiteId, stamp: &Stamp) -> bool {
        let candidate = self.plans().candidate.as_ref();
        candidate.is_some_and(|plan| plan.spec.name() == stamp.candidate)
            && self.belongs(site)
            && self.knows_roster(site)
            && stamp.epoch == self.epoch()
            && stamp.applied >= self.erasures().last_erasure(site)
    }
}
