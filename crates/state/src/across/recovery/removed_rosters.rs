//! The keepers' copies of removed hospitals' rosters.
//!
//! A removed hospital may be switched off for good, and then cannot give its roster back to a ledger that
//! has lost it. Once a quorum has saved the removal, no history can lengthen that roster, so it joins the
//! history that the keepers save. Their bookmarks count it among the requests.

use tamsin_protocol::{LogIndex, Pseudonym, SiteId, Subject};

use crate::State;
use crate::recovery::guards::CopiedRoster;

/// A roster comes back in one entry, because only the whole of it has its hospital's signature. The
/// ledger takes no entry with many more patients than this.
const PATIENTS_MAX: usize = 2_000_000;

impl State {
    /// Whether `site` is removed, and its roster is not lost.
    pub fn has_final_roster(&self, site: SiteId) -> bool {
        !self.belongs(site)
            && !self.erasures.unknown_rosters().contains(&site)
            && !self.is_written_off(site)
    }

    /// A removed hospital whose roster is final, and not yet in the history that the keepers save.
    /// A copy could not show that its hospital is unsure whom else it held, so it waits for the write-off.
    pub fn roster_to_copy(&self) -> Option<SiteId> {
        self.recovery
            .guards
            .kept_removals
            .iter()
            .copied()
            .find(|&site| {
                let patients = self.roster_len(site);
                let is_it =
                    |copied: &CopiedRoster| copied.site == site && copied.places.len() > patients;
                patients <= PATIENTS_MAX
                    && self.has_final_roster(site)
                    && !self.has_unknown_loss(site)
                    && !self.recovery.keepers_word.copied_rosters.iter().any(is_it)
            })
    }

    pub(crate) fn copy_roster(&mut self, site: SiteId) {
        let start = self.reach().requests;
        let places = start..start + self.roster_len(site) + 1;
        let copied = CopiedRoster { site, places };
        self.recovery.keepers_word.copied_rosters.push(copied);
    }

    /// Erasures no longer take `site` for a holder of everyone. It still vouches if it ever runs again,
    /// since only it has its checksums.
    pub(crate) fn trust_returned_roster(&mut self, log_index: LogIndex, site: SiteId) {
        self.erasures.trust_roster(log_index, site);
        self.recovery.keepers_word.returned_rosters.insert(site);
    }

    fn roster_len(&self, site: SiteId) -> usize {
        self.member(site).map_or(0, |member| member.roster.len())
    }

    /// How many places the rosters take that end before `place`, and the next roster, if there is one.
    pub(crate) fn rosters_around(&self, place: usize) -> (usize, Option<&CopiedRoster>) {
        let all = &self.recovery.keepers_word.copied_rosters;
        let (before, after) =
            all.split_at(all.partition_point(|copied| copied.places.end <= place));
        let taken = before.iter().map(|copied| copied.places.len());
        (taken.sum(), after.first())
    }

    /// What the keepers save of a roster, from `place` on.
    pub(crate) fn roster_subjects(
        &self,
        &CopiedRoster { site, ref places }: &CopiedRoster,
        place: usize,
    ) -> impl Iterator<Item = Subject> {
        let member = self.member(site).expect("only a site's roster is copied");
        let patients = member.roster.iter().take(places.len() - 1);
        patients
            .map(move |patient| Subject::Enrolled(site, Pseudonym(patient)))
            .chain([Subject::FinalRoster(site, member.commitment)])
            .skip(place - places.start)
    }
}
