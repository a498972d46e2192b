//! Refuses predictions while the members that this site lacks are worth over a point of AUROC.
//!
//! [`Worth`] is the rule. This gives it the hospitals' reports, and words its refusal.

use tamsin_learn::Learner;
use tamsin_learn::worth::{Hospital, Worth};
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Presence, SiteId};

use crate::error::Error;

/// What became of one hospital's members at this site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seating {
    /// Whether all that it sent is refused.
    pub(crate) is_refused: bool,
    pub(crate) served: u32,
    pub(crate) left_out: u32,
    /// Those of them that are left out only because they have yet to arrive.
    pub(crate) missing: u32,
}

/// What the members that a site lacks are worth, and whose they are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortfall {
    pub(crate) worth: Worth,
    fewest_at: SiteId,
}

impl Shortfall {
    /// Among the hospitals that the version has, so one that is unreachable is not awaited. A member that
    /// is trimmed, or left out as unsound, is not lacking, since a full retrain would not have it either.
    pub(crate) fn of(
        own: SiteId,
        hospitals: &[(Presence, Seating)],
        members: &Members,
        learner: &dyn Learner,
    ) -> Option<Self> {
        let stated = |&(Presence { site, .. }, seating): &(Presence, Seating)| {
            let report = members.reports.get(&site)?;
            let counts = !seating.is_refused && report.members_due > 0 && report.records > 0;
            let untrained = f64::from(report.slices_lacking) / f64::from(report.slices_due());
            let on_their_way = f64::from(seating.missing) / f64::from(report.members_due);
            let lacking = (untrained + on_their_way).min(1.0);
            let hospital = Hospital {
                is_own: site == own,
                records: report.records,
                members: report.members_due,
                lacking,
                stalled: on_their_way.min(lacking) * f64::from(members.stalled.contains(&site)),
                score: report.score,
            };
            counts.then_some((site, hospital))
        };
        let (sites, hospitals): (Vec<_>, Vec<_>) = hospitals.iter().filter_map(stated).unzip();
        let blending = learner.blending();
        let records_lacking = |it: &Hospital| it.records as f64 * it.lacking;
        let (fewest_at, _) = std::iter::zip(sites, &hospitals)
            .filter(|(_, it)| blending.shared || it.is_own)
            .max_by(|one, other| records_lacking(one.1).total_cmp(&records_lacking(other.1)))?;
        let worth = Worth::of(&hospitals, blending, learner.base().is_some());
        Some(Self { worth, fewest_at })
    }

    pub(crate) fn require_slight(self) -> Result<(), Error> {
        let Self { worth, fewest_at } = self;
        if worth.allows_answers() {
            return Ok(());
        }
        let cost = match worth.measured {
            Some(_) => format!("Answering without them could cost {:.1} points of AUROC", worth.lacking),
            None => "Nobody has measured what they add, so over a tenth of them count as over a point of AUROC".into(),
        };
        Err(Error::unavailable(format!(
            "too little of the model is serving: {:.1}% of its members, while the rest are being \
             trained or on their way; {fewest_at} has the fewest. {cost}. To answer all the same, set \
             `min_serving_share = 0` in site.toml. To keep members through erasures, the hospitals can \
             approve `--serve-while-retraining`",
            100.0 * (1.0 - worth.share_lacking)
        )))
    }
}
