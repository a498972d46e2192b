//! The late links that await a request, filed by the sites whose privacy offices should see them.
//!
//! It is only an index of the links and erasures, so that a site's list costs the leader nothing
//! for the drafts of others, nor for those of the past.

use itertools::Itertools;

use super::State;
use crate::{LateLink, LinkState, PatientLink, SiteId};

/// The rest are shown once these are approved or cancelled.
const SHOWN_MAX: usize = 50_000;

impl State {
    /// Files the draft that `link` is now, or takes out the one that it was.
    pub(super) fn file_draft(&mut self, link: PatientLink) {
        if link.state != LinkState::Late {
            return;
        }
        let [one, other] = link.ends;
        let takers = (link.ends).map(|end| Some(self.erasures.get(end)?.taken_at));
        let ends = match takers {
            _ if self.links.get(link.ends) != Some(link) => None,
            [None, Some(_)] => Some((one, other)),
            [Some(_), None] => Some((other, one)),
            _ => None,
        };
        let draft = ends.map(|(pseudonym, erased)| LateLink {
            pseudonym,
            erased,
            by: link.by,
            linked_ms: link.changed_ms,
        });
        for site in takers.into_iter().flatten().chain([link.by]) {
            let key = (site, link.changed_ms, link.ends);
            match draft {
                Some(draft) => self.drafts.insert(key, draft),
                None => self.drafts.remove(key),
            }
        }
    }

    /// The oldest drafts that the privacy office at `site` should see: those of links that the site
    /// sent, and of requests that it took. Those of a hospital that is gone are everyone's.
    pub fn late_links(&self, site: SiteId) -> Vec<LateLink> {
        let from = |site| self.drafts.starting_at((site, 0, Default::default()));
        // A recovery can bring back a link of a hospital whose admission is still lost.
        let after = |&SiteId(number): &SiteId| {
            let ((next, ..), _) = from(SiteId(number.checked_add(1)?)).next()?;
            Some(next)
        };
        let lists = std::iter::successors(Some(SiteId(0)), after)
            .filter(|&whose| whose == site || !self.belongs(whose))
            .map(|whose| from(whose).map_while(move |(key, it)| (key.0 == whose).then_some(it)));
        let drafts = lists.kmerge_by(|one, other| one.linked_ms < other.linked_ms);
        let oldest = drafts.take(SHOWN_MAX);
        oldest.unique_by(|draft| draft.pseudonym).collect()
    }
}
