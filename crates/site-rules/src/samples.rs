//! A site's end of the [samples](Sample) from which a candidate is scored.

use std::sync::Arc;

use tamsin_protocol::sealing::{Sample, Stamp};
use tamsin_protocol::{Contribution, Digest, Part, SiteId};

use super::{Link, Site};

impl Site {
    /// What a sample that is made from now on may claim. Nothing unless there is a candidate, and
    /// the site may contribute.
    pub fn stamp(&self) -> Option<Stamp> {
        let Link::Open(session) = &self.link else {
            return None;
        };
        let stamp = Stamp {
            candidate: self.plans()?.candidate.as_ref()?.spec.name(),
            epoch: self.epoch(),
            applied: session.last_erasure(),
        };
        (self.core.caught_up && !self.core.is_removed()).then_some(stamp)
    }

    /// Seals this site's part of the candidate for the hospitals that belong.
    pub fn seal_sample(&self, stamp: Stamp, contribution: &Contribution) -> Sample {
        let own = self.core.settings.credentials();
        Sample::seal(own, self.core.others(), stamp, contribution)
    }

    /// The name and the shared members of another hospital's part, if that hospital signed it.
    pub fn open_sample(&self, site: SiteId, sample: Sample) -> Option<(Digest, Arc<[Part]>)> {
        sample.open(self.core.settings.credentials(), site, &self.core.others())
    }
}
