//! The hospitals' [reports](MemberReport), on their way from the leader to an installed version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::{MemberReport, Millis, Parcel, SiteId};

/// If none of a hospital's missing members has arrived for this long, the site stops waiting for those
/// that are retrained. A hospital whose members do not get through is as good as unreachable.
const STALL_MS: Millis = 10_000;

/// See [`ToSite::MemberReports`](crate::ToSite::MemberReports).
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

    /// Returns whether [`Self::in_force`] has changed.
    pub(super) fn notice_stalls(&mut self, now: Millis) -> bool {
        let mut has_changed = false;
        for (site, stalls_at) in &mut self.stalls_at {
            if stalls_at.take_if(|at| now >= *at).is_some() {
                let report = self.opened.get(site);
                has_changed |= report.is_some_and(|report| !report.retrained.is_empty());
            }
        }
        has_changed
    }

    /// Those of the opened version, without the retrained members that the site no longer waits for.
    pub(super) fn in_force(&self) -> BTreeMap<SiteId, MemberReport> {
        let mut reports = self.opened.clone();
        for (site, report) in &mut reports {
            if self.stalls_at.get(site) == Some(&None) {
                report.retrained.clear();
            }
        }
        reports
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn retrained_members_are_awaited_for_as_long_as_their_own_hospitals_keep_arriving() {
        let [slow, stuck] = [SiteId(2), SiteId(3)];
        let report = MemberReport {
            members_due: 2,
            slices: 1,
            retrained: vec![0, 1],
            ..MemberReport::default()
        };
        let mut reports = Reports {
            changes: [slow, stuck]
                .map(|site| (site, Some(report.clone())))
                .into(),
            ..Reports::default()
        };
        let parcel = |site| Parcel::of(site, &Bytes::new());
        let missing = || [slow, stuck].map(parcel).into_iter();
        reports.take_changes(|_| true);
        reports.open(0, missing());
        reports.follow_arrivals(STALL_MS - 1, missing().take(1), missing());
        // A further version does not begin the wait again.
        reports.open(STALL_MS - 1, missing());
        assert!(!reports.notice_stalls(STALL_MS - 1));
        assert!(reports.notice_stalls(STALL_MS));
        let awaited = |site| reports.in_force()[&site].retrained.len();
        assert_eq!([slow, stuck].map(awaited), [2, 0]);
    }
}
