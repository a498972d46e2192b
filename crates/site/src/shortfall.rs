//! Refuses predictions while this site lacks members that can matter.
//!
//! [`Lineup`] is the rule. This gives it the hospitals' reports, and words its refusal.

use std::sync::{Arc, Mutex};

use tamsin_learn::Learner;
use tamsin_learn::worth::{Hospital, Lineup, SHARE_LACKING_MAX, Worth};
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Digest, MemberReport, Presence, SiteId};

use crate::error::Error;

/// What became of one hospital's members at this site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seating {
    /// Whether all that it sent is refused.
    pub(crate) is_refused: bool,
    pub(crate) served: u32,
    /// The part of their vote that those keep, if there are any.
    pub(crate) vote: Option<f64>,
    pub(crate) left_out: u32,
    /// Those of them that are left out only because they have yet to arrive.
    pub(crate) missing: u32,
    /// Those of them that have seen too little sepsis, if it is another hospital. `min_serving_share` does not
    /// demand those.
    pub(crate) without_sepsis: u32,
    /// The share of its records that it has lost. Its base and its members lack those.
    pub(crate) share_lost: f64,
}

/// The model spec whose members were last measured to matter here, if any.
#[derive(Clone, Default)]
pub(crate) struct MeasuredLoss(Arc<Mutex<Option<Digest>>>);

impl MeasuredLoss {
    pub(crate) fn spec(&self) -> Option<Digest> {
        *self.0.lock().expect("no holder panics")
    }

    pub(crate) fn set(&self, spec: Option<Digest>) {
        *self.0.lock().expect("no holder panics") = spec;
    }
}

/// What follows from the members that a site lacks, and whose they are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortfall {
    pub(crate) worth: Worth,
    allows_answers: bool,
    /// Whether low scores could allow an answer, so that the site must measure the loss for itself.
    pub(crate) rests_on_scores: bool,
    /// The members' share of the log-odds if none were lacking.
    pub(crate) whole_share: f64,
    pub(crate) is_worth_a_handover: bool,
    pub(crate) are_shared: bool,
    fewest_at: SiteId,
    /// Whether that hospital has lost records.
    is_of_lost_records: bool,
}

impl Shortfall {
    /// Among the hospitals that the version has, so another that is unreachable is not awaited. The site's
    /// own always counts. A member that is trimmed, or left out as unsound, is not lacking, since a full
    /// retrain would not have it either.
    pub(crate) fn of(
        own: SiteId,
        hospitals: &[(Presence, Seating)],
        members: &Members,
        learner: &dyn Learner,
        has_measured_loss: bool,
    ) -> Option<Self> {
        let blending = learner.blending();
        let sizes = members.reports.values().filter_map(whole_records);
        let mut sizes = Vec::from_iter(sizes.filter(|&records| records > 0));
        sizes.sort_unstable();
        // A hospital that cannot say how large it is counts as a typical one, or as well fed if none can.
        let typical = sizes.get(sizes.len() / 2).filter(|_| blending.shared);
        let typical = typical.copied().unwrap_or(blending.full_at_records);
        let stated = |&(presence, seating): &(Presence, Seating)| {
            let (site, has_patients) = (presence.site, presence.share_serving.is_some());
            let hospital = match members.reports.get(&site) {
                Some(report) => {
                    let is_stalled = members.stalled.contains(&site);
                    reported(report, seating, is_stalled, typical)?
                }
                None if site == own && has_patients && members.own.is_none() => Hospital {
                    is_own: true,
                    records: typical,
                    vote: 1.0,
                    members: 1,
                    lacking: 1.0,
                    stalled: 0.0,
                    score: None,
                },
                None => return None,
            };
            let is_own = site == own;
            Some((site, Hospital { is_own, ..hospital }))
        };
        let (sites, hospitals): (Vec<_>, Vec<_>) = hospitals.iter().filter_map(stated).unzip();
        let records_lacking = |it: &Hospital| it.records as f64 * it.lacking;
        let (fewest_at, _) = std::iter::zip(sites, &hospitals)
            .filter(|(_, it)| blending.shared || it.is_own)
            .max_by(|one, other| records_lacking(one.1).total_cmp(&records_lacking(other.1)))?;
        let (in_version, has_base) = (1 + members.others.len(), learner.base().is_some());
        let lineup = Lineup::of(&hospitals, in_version, blending, has_base);
        Some(Self {
            worth: lineup.worth(),
            allows_answers: match has_measured_loss {
                true => lineup.allows_answers_whatever_the_scores(),
                false => lineup.allows_answers(),
            },
            rests_on_scores: lineup.rests_on_scores(),
            whole_share: lineup.whole_share(),
            is_worth_a_handover: lineup.is_worth_a_handover(),
            are_shared: blending.shared,
            fewest_at,
            is_of_lost_records: (members.reports.get(&fewest_at))
                .is_some_and(|report| report.percent_lost > 0),
        })
    }

    pub(crate) fn require_slight(self) -> Result<(), Error> {
        if self.allows_answers {
            return Ok(());
        }
        let fewest_at = self.fewest_at;
        let (cause, remedy) = match self.is_of_lost_records {
            true => (
                format!("since {fewest_at} has lost records"),
                "That ends once they are sent again or written off",
            ),
            false => (
                format!(
                    "while the rest are being trained or on their way; {fewest_at} has the fewest"
                ),
                "To keep members through erasures, the hospitals can approve `--serve-while-retraining`",
            ),
        };
        Err(Error::unavailable(format!(
            "too little of the model is serving: {:.1}% of its members, {cause}. Answering without them \
             could cost over a point of AUROC. {remedy}. To answer all the same, set \
             `min_serving_share = 0` in site.toml",
            100.0 * (1.0 - self.worth.share_lacking)
        )))
    }
}

/// How many records a hospital had before it lost any. Nothing if too few are left to tell.
fn whole_records(report: &MemberReport) -> Option<u64> {
    let kept = report.share_kept();
    (kept >= SHARE_LACKING_MAX).then(|| (report.records as f64 / kept) as u64)
}

/// Another hospital's members by its report, unless it has none that this site would serve.
fn reported(
    report: &MemberReport,
    seating: Seating,
    is_stalled: bool,
    typical_records: u64,
) -> Option<Hospital> {
    let records = whole_records(report).unwrap_or(typical_records);
    let are_all_left_out =
        seating.left_out - seating.missing >= report.members_due && report.percent_lost == 0;
    if seating.is_refused || are_all_left_out || report.members_due == 0 || records == 0 {
        return None;
    }
    let untrained = f64::from(report.slices_lacking) / f64::from(report.slices_due());
    let on_their_way = f64::from(seating.missing) / f64::from(report.members_due);
    let lost = 1.0 - report.share_kept();
    let lacking = (untrained + on_their_way + lost).min(1.0);
    Some(Hospital {
        is_own: false,
        records,
        vote: seating.vote.unwrap_or(1.0),
        members: report.members_due,
        lacking,
        stalled: on_their_way.min(lacking) * f64::from(is_stalled),
        // A score of what is left says nothing of what was lost.
        score: report.score.filter(|_| lost <= SHARE_LACKING_MAX),
    })
}
