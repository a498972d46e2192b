//! Judges the covers that a site collects before any version lists them.

use std::collections::BTreeMap;

use tamsin_protocol::{Contribution, Digest, ShelvedCover, SiteId, ToHub};
use tamsin_site_rules::Site;

use crate::Patients;

/// Whom each base has seen. A cover only names its members.
#[derive(Default)]
pub(crate) struct Bases {
    by_contribution: BTreeMap<Digest, Patients>,
    by_cover: BTreeMap<Digest, Patients>,
}

impl Bases {
    pub fn note_contribution(&mut self, maker: SiteId, contribution: &Contribution) {
        let base = contribution
            .parts
            .shared
            .iter()
            .take(contribution.base_parts);
        let name = contribution.manifest.name(maker);
        self.by_contribution.insert(name, Patients::in_parts(base));
    }

    pub fn note_message(&mut self, maker: SiteId, message: &ToHub) {
        if let ToHub::Offer { contribution, .. } = message
            && let Some(cover) = ShelvedCover::of(&contribution.cover())
        {
            let seen = self.by_contribution[&contribution.manifest.name(maker)];
            self.by_cover.insert(cover.digest(), seen);
        }
    }

    /// Everyone whom the covers have seen that `site` has collected ahead.
    pub fn ahead_at(&self, site: &Site) -> Patients {
        let seen = site.covers_ahead().map(|digest| self.by_cover[&digest]);
        seen.fold(Patients::default(), |all, some| all | some)
    }
}
