//! Each site's last [`Start`], in this history of the ledger or in a lost one.

use tamsin_protocol::{SiteId, Start};

use crate::State;

impl State {
    /// The start of a process of `site` that joins in the next entry.
    pub fn next_start(&self, site: SiteId) -> Start {
        Start {
            site,
            epoch: self.epoch(),
            log_index: self.last_index() + 1,
        }
    }

    pub(crate) fn note_start(&mut self, start: Start) {
        if self.lacks_start(start) {
            self.serving.note_start(start);
        }
    }

    /// Whether `start` is later than any that the ledger knows of its site.
    pub fn lacks_start(&self, start: Start) -> bool {
        self.member(start.site).is_some() && self.start_of(start.site) < Some(start)
    }

    /// The last start of the site's process that the ledger knows.
    pub fn start_of(&self, site: SiteId) -> Option<Start> {
        self.serving.starts().get(&site).copied()
    }
}
