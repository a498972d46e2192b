//! The hospitals' [reports](MemberReport), on their way from the leader to an installed version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::{MemberReport, Millis, Parcel, SiteId};

/// A hospital has *stalled* if none of its missing members has arrived for this long.
const STALL_MS: Millis = 10_000;

/// See [`ToSite::MemberReports`](tamsin_protocol::ToSite::MemberReports).
pub(super) type ReportChanges = Arc<[(SiteId, Option<MemberReport>)]>;

#[derive(Default)]
pub(super) struct Reports {
    /// For the version that follows.
    pub(super) changes: ReportChanges,
    newest: BTreeMap<SiteId, MemberReport>,
    opened: BTreeMap<SiteId, MemberReport>,
    /// The hospitals of which members are missing, each with when it stalls. Nothing if it has.
    stalls_at: BTreeMap<SiteId, Option<Millis>>,
}

impl Reports {
    /// A version has arrived.
    pub(super) fn take_changes(&mut self, is_in_version: impl Fn(&SiteId) -> bool) {
        for (site, report) in std::mem::take(&mut self.changes).iter() {
            match report {
                Some(report) => self.newest.insert(*site, report.clone()),
                None => self.newest.remove(site),
            };
        }
        self.newest
            .retain(|site, report| is_in_version(site) && report.is_possible());
    }

    /// That version has been opened.
    pub(super) fn open(&mut self, now: Millis, missing: impl Iterator<Item = Parcel>) {
        self.opened.clone_from(&self.newest);
        self.follow_arrivals(now, std::iter::empty(), missing);
    }

    pub(super) fn follow_arrivals(
        &mut self,
        now: Millis,
        arrived: impl Iterator<Item = Parcel>,
        missing: impl Iterator<Item = Parcel>,
    ) {
        for parcel in arrived {
            self.stalls_at.remove(&parcel.site);
        }
        let awaited = BTreeSet::from_iter(missing.map(|parcel| parcel.site));
        self.stalls_at.retain(|site, _| awaited.contains(site));
        for site in awaited {
            self.stalls_at.entry(site).or_insert(Some(now + STALL_MS));
        }
    }

    /// Returns whether [`Self::stalled`] has changed.
    pub(super) fn notice_stalls(&mut self, now: Millis) -> bool {
        let times = self.stalls_at.values_mut();
        times.filter_map(|at| at.take_if(|at| now >= *at)).count() > 0
    }

    /// Those of the opened version.
    pub(super) fn in_force(&self) -> BTreeMap<SiteId, MemberReport> {
        self.opened.clone()
    }

    pub(super) fn stalled(&self) -> BTreeSet<SiteId> {
        let stalled = self.stalls_at.iter().filter(|(_, at)| at.is_none());
        stalled.map(|(&site, _)| site).collect()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_hospital_stalls_only_once_its_own_members_have_stopped_arriving() {
        let [slow, stuck] = [SiteId(2), SiteId(3)];
        let mut reports = Reports::default();
        let parcel = |site| Parcel::of(site, &Bytes::new());
        let missing = || [slow, stuck].map(parcel).into_iter();
        reports.open(0, missing());
        reports.follow_arrivals(STALL_MS - 1, missing().take(1), missing());
        // A further version does not begin the wait again.
        reports.open(STALL_MS - 1, missing());
        assert!(!reports.notice_stalls(STALL_MS - 1));
        assert!(reports.notice_stalls(STALL_MS));
        assert_eq!(reports.stalled(), [stuck].into());
    }
}
