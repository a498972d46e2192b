//! The hospitals' [reports](MemberReport), on their way from the leader to an installed version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::{Manifest, MemberReport, Millis, Parcel, SiteId};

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
    /// The last that this site has made, in which it tells itself what it tells nobody else.
    own: Option<MemberReport>,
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

    /// Returns whether that changes what is in force although no version will say so.
    pub(super) fn note_own(&mut self, report: Option<MemberReport>, is_withheld: bool) -> bool {
        std::mem::replace(&mut self.own, report) != self.own && is_withheld
    }

    /// Those of the opened version. A site that has told the others nothing goes by its own last report, and
    /// lacks all its members unless the version has its contribution, which has this `manifest`.
    pub(super) fn in_force(
        &self,
        site: SiteId,
        manifest: Option<&Manifest>,
    ) -> BTreeMap<SiteId, MemberReport> {
        let mut reports = self.opened.clone();
        if let Some(own) = self.own.clone().filter(|_| !reports.contains_key(&site)) {
            let lacking = |manifest: &Manifest| manifest.members_due().1.min(own.slices_due());
            let slices_lacking = manifest.map_or(own.slices_due(), lacking);
            let report = MemberReport {
                slices_lacking,
                ..own
            };
            reports.insert(site, report);
        }
        reports
    }

    pub(super) fn stalled(&self) -> BTreeSet<SiteId> {
        let stalled = self.stalls_at.iter().filter(|(_, at)| at.is_none());
        stalled.map(|(&site, _)| site).collect()
    }
}

/// While records are missing, the site counts them again this often.
const COUNT_EVERY_MS: Millis = 1_000;

/// What this site's reports say of the records that it has lost.
#[derive(Default)]
pub(super) struct StatedLoss {
    percent: u8,
    count_at: Millis,
}

impl StatedLoss {
    /// Has them counted if that is due, and returns whether the next report would differ from the last.
    pub(super) fn follow(&mut self, now: Millis, is_missing: bool, count: impl Fn() -> u8) -> bool {
        let before = self.percent;
        if !is_missing {
            *self = Self::default();
        } else if now >= self.count_at {
            (self.percent, self.count_at) = (count(), now + COUNT_EVERY_MS);
        }
        self.percent != before
    }

    pub(super) fn add_to(&self, report: Option<MemberReport>) -> Option<MemberReport> {
        let report = report.or_else(|| (self.percent > 0).then(MemberReport::without_members))?;
        Some(MemberReport {
            percent_lost: self.percent,
            ..report
        })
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
