//! How a site gives up its lease, so that no erasure waits for that to run out.
//!
//! A lease belongs to one run of the site's process. Another run may be a copy on another machine, so it
//! speaks for an earlier one only if its driver has proof that the earlier one has ended.

use tamsin_protocol::{ENDED_RUNS_MAX, LogIndex, ToHub, ToSite};

use super::interface::Leaving;
use super::{Link, Site};

impl Site {
    /// These earlier runs of the site, oldest first, are proven never to answer again. Call it before
    /// the first [`Site::greeted`].
    pub fn note_ended_runs(&mut self, runs: &[u64]) {
        let newest = runs.iter().rev().take(ENDED_RUNS_MAX - 1);
        self.ended_runs = newest.copied().collect();
    }

    /// Stops serving for good, and gives the lease up. The site does nothing else from here on.
    pub fn leave(&mut self) {
        self.leaving.get_or_insert(Leaving::Finishing);
        self.core.withdraw();
        if !matches!(self.link, Link::Down) {
            self.link = Link::Greeted;
        }
    }

    /// How far [`Site::leave`] has come, if it was called.
    pub fn leaving(&self) -> Option<Leaving> {
        self.leaving
    }

    pub(super) fn name_ended_runs(&mut self) {
        if !self.ended_runs.is_empty() && !matches!(self.link, Link::Down) {
            self.core.send(ToHub::Ended(self.ended_runs.clone()));
        }
    }

    pub(super) fn advance_leaving(&mut self) {
        if self.leaving == Some(Leaving::Finishing) && self.core.serving.has_left(LogIndex::MAX) {
            self.leaving = Some(Leaving::Ended);
            self.ended_runs.push(self.core.settings.incarnation.run);
            self.name_ended_runs();
        }
    }

    /// Grants and versions may still be on their way, and must not make the site serve again.
    pub(super) fn receive_while_leaving(&mut self, message: &ToSite) {
        if self.leaving == Some(Leaving::Ended) && matches!(message, ToSite::Farewell) {
            self.leaving = Some(Leaving::Heard);
        }
    }
}
