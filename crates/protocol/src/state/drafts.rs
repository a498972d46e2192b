//! The late links that await a request, filed by the sites whose privacy offices should see them.
//!
//! It is only an index of the links and erasures, so that a site's list costs the leader nothing
//! for the drafts of others, nor for those of the past.

use itertools::Itertools;

use super::State;
use crate::{LateLink, LinkState, PatientLink, Pseudonym, SiteId};

/// The rest are shown once these are approved or cancelled.
const SHOWN_MAX: usize = 50_000;

fn key(site: SiteId, link: PatientLink) -> (SiteId, u64, [Pseudonym; 2]) {
    (site, link.changed_ms, link.ends)
}

impl State {
    /// Files the draft that `link` is now, or takes out the one that it was.
    pub(super) fn file_draft(&mut self, link: PatientLink) {
        if link.state != LinkState::Late {
            return;
        }
        let [one, other] = link.ends;
        let takers = (link.ends).map(|end| Some(self.erasures.get(end)?.taken_at));
        // A repetition by another site leaves the draft where it was, and adds that site.
        let stands =
            |now: PatientLink| (now.state, now.changed_ms) == (link.state, link.changed_ms);
        let stands = self.links.get(link.ends).is_some_and(stands);
        let (pseudonym, erased) = match takers {
            [None, Some(_)] if stands => (one, other),
            [Some(_), None] if stands => (other, one),
            _ => {
                let sites: Vec<SiteId> = self.sites_with_drafts().collect();
                return (sites.into_iter()).for_each(|site| self.drafts.remove(key(site, link)));
            }
        };
        let draft = LateLink {
            pseudonym,
            erased,
            by: link.by,
            linked_ms: link.changed_ms,
        };
        for site in takers.into_iter().flatten().chain([link.by]) {
            self.drafts.insert(key(site, link), draft);
        }
    }

    pub(crate) fn has_draft(&self, site: SiteId, link: PatientLink) -> bool {
        self.drafts.get(key(site, link)).is_some()
    }

    /// Not only members: a recovery can bring back a link of a hospital whose admission is lost.
    fn sites_with_drafts(&self) -> impl Iterator<Item = SiteId> {
        let first_from = |number| {
            let mut drafts = (self.drafts).starting_at((SiteId(number), 0, Default::default()));
            drafts.next().map(|((site, ..), _)| site)
        };
        std::iter::successors(first_from(0), move |site| {
            first_from(site.0.checked_add(1)?)
        })
    }

    /// The oldest drafts that the privacy office at `site` should see: those of links that the site
    /// sent, and of requests that it took. Those of a hospital that is gone are everyone's.
    pub fn late_links(&self, site: SiteId) -> Vec<LateLink> {
        let from = |site| self.drafts.starting_at((site, 0, Default::default()));
        let lists = self
            .sites_with_drafts()
            .filter(|&whose| whose == site || !self.belongs(whose))
            .map(|whose| from(whose).map_while(move |(key, it)| (key.0 == whose).then_some(it)));
        let drafts = lists.kmerge_by(|one, other| one.linked_ms < other.linked_ms);
        let oldest = drafts.take(SHOWN_MAX);
        oldest.unique_by(|draft| draft.pseudonym).collect()
    }
}
