//! What the rules read from the disk.

use std::sync::Arc;

use tamsin_protocol::{Holding, Pseudonym};
use tamsin_site_rules::Disk;
use tamsin_unlearn::Engine;

pub(crate) struct SiteDisk {
    pub(crate) engine: Arc<Engine>,
}

impl Disk for SiteDisk {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        self.engine.holdings()
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.engine.holding(pseudonym)
    }

    fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        self.engine.rivals()
    }
}
