//! What members add to the base, and so what a site loses while it lacks some of them.
//!
//! Each hospital puts its own members to a [`Trial`], and states the [`Score`]. From all the scores a
//! site works out the [`Worth`] of the members, and refuses predictions while those that it lacks are
//! worth over [`POINTS_ALLOWED`]. No risk depends on those statements, which may be of members that an
//! erasure has taken out. Only a score that a [`Scorecard`] has put into a checkpoint can choose a weight.
//!
//! All figures are points of AUROC.
//! journal/decisions/what-members-are-worth.md has the measurements behind the constants.

mod gains;
mod scored;
#[cfg(test)]
mod tests;
mod trial;
mod weight;

use tamsin_protocol::Score;

use self::gains::{Gains, Purpose};
pub use self::scored::Scorecard;
pub(crate) use self::scored::ScoredTally;
pub use self::trial::{PATIENTS_SCORED_MAX, TOO_FEW_PATIENTS, Trial, is_held_out};
pub use self::weight::weighed;
use crate::blend::Blending;
use crate::consensus;

/// The most that an answer may lose for want of members.
pub const POINTS_ALLOWED: f64 = 1.0;

/// What members count for if nobody has measured them. It is about the most that we have seen any add,
/// and it lets a site do without a tenth of them.
const UNMEASURED_POINTS: f64 = 10.0;

/// Fewer members also vote less steadily. That costs this part of their gain, times the share lacking.
const THINNING: f64 = 0.1;

/// Exactly a tenth of unmeasured members may be lacking, however the sum of their shares is rounded.
const ROUNDING: f64 = 1e-9;

/// One reachable hospital's members, as a site sees them.
#[derive(Clone, Copy, Debug)]
pub struct Hospital {
    /// Whether it is the site's own.
    pub is_own: bool,
    /// How many records it says that it has.
    pub records: u64,
    /// How many members it should have.
    pub members: u32,
    /// The share of them that the site lacks, from 0 to 1.
    pub lacking: f64,
    /// The part of that share which is trained, but has stopped arriving.
    pub stalled: f64,
    /// Its last score.
    pub score: Option<Score>,
}

/// What the members are worth to one site.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Worth {
    /// What all of them add to the base by the hospitals' scores. Nothing if those show too little.
    pub measured: Option<f64>,
    /// The most that they may add: the upper end of that interval, with the unmeasured members counted in.
    pub at_most: f64,
    /// The most that those which the site lacks may add.
    pub lacking: f64,
    /// The share that it lacks, by their records.
    pub share_lacking: f64,
}

impl Worth {
    /// By these hospitals' word. `blending` is the learner's, and `has_base` says whether the members
    /// are served over one. Without a base nothing is measured.
    pub fn of(hospitals: &[Hospital], blending: Blending, has_base: bool) -> Self {
        let weights = weights(hospitals);
        let weighted = || std::iter::zip(weights.iter().copied(), hospitals);
        // Other hospitals' members that stay at home are not served here, but their scores still tell.
        let served = || weighted().filter(|(_, it)| blending.shared || it.is_own);
        let share_lacking = mean(served().map(|(w, it)| (w, it.lacking)));
        // A hospital whose members do not get through is almost unreachable, and must not stop the others
        // on a mere suspicion. That holds for one hospital, and for no more than half of the members.
        let total: f64 = served().map(|(weight, _)| weight).sum();
        let awaited_of = |counts: fn(&Hospital) -> bool| {
            let counted = || served().map(|(w, it)| (w, it, f64::from(counts(it))));
            let stalled = counted().map(|(w, it, counts)| w * counts * it.stalled / total);
            let lacking = mean(counted().map(|(w, it, counts)| (w, counts * it.lacking)));
            lacking - stalled.filter(|&it| it <= 0.5).fold(0.0, f64::max)
        };
        let awaited = awaited_of(|_| true);
        let scores = hospitals.iter().filter_map(|it| it.score);
        let gains = Gains::pooled(scores, Purpose::Refusal).filter(|_| has_base);
        let Some(gains) = gains else {
            return Self {
                measured: None,
                at_most: UNMEASURED_POINTS,
                lacking: UNMEASURED_POINTS * awaited,
                share_lacking,
            };
        };

        let share_if = |kept: fn(&Hospital) -> f64| {
            let scores = |is_own: bool| {
                // Only the score of a single shard is in a checkpoint, and so chooses the weight.
                let single = served().map(|(_, it)| it).filter(|it| it.members == 1);
                let in_service = single.filter(|it| kept(it) > 0.0);
                in_service.filter_map(move |it| it.score.filter(|_| it.is_own == is_own))
            };
            let blending = weighed(blending, scores(true).next(), scores(false));
            let standing =
                |it: &Hospital| blending.standing(it.records / u64::from(it.members.max(1)));
            let standing = mean(served().map(|(_, it)| (1.0, standing(it) * kept(it))));
            (blending.weight * standing).min(blending.share_max)
        };
        let whole = share_if(|_| 1.0);
        // Each hospital counts alike in the members' share, but by its records in their vote. And if only
        // some have found a pattern, the gain goes when theirs do.
        let own_gain = |it: &Hospital| it.score.map_or(0.0, |score| gains.of_one(score, whole));
        let gain_lacking = mean(served().map(|(w, it)| (w * own_gain(it).max(0.0), it.lacking)));
        let kept = 1.0 - share_lacking.max(gain_lacking);
        let now = share_if(|it| 1.0 - it.lacking).min(whole * kept);
        let loss = |gain: &dyn Fn(f64) -> f64| {
            let thinned = gain(now) - THINNING * share_lacking * gain(now).abs();
            (gain(whole) - thinned).max(0.0)
        };
        let upper_end = |share| gains.upper_end(share, blending.shared);
        let unmeasured = mean(weighted().map(|(w, it)| (w, f64::from(it.score.is_none()))));
        let in_all =
            |measured: f64, share: f64| (1.0 - unmeasured) * measured + UNMEASURED_POINTS * share;
        // The others' scores do not vouch for a hospital that has none, as after a restart. Its members
        // may be the only ones that have found something.
        let unvouched = (unmeasured * awaited).max(awaited_of(|it| it.score.is_none()));
        let unmeasured_here = mean(served().map(|(w, it)| (w, f64::from(it.score.is_none()))));
        let mut worth = Self {
            measured: Some(gains.estimate(whole)),
            at_most: in_all(upper_end(whole), unmeasured.max(unmeasured_here)),
            lacking: in_all(loss(&upper_end), unvouched),
            share_lacking,
        };
        // Members that stay at home may have found what only this hospital's patients show. The mean
        // would hide that, so it never counts for less than the hospital's own score has proved.
        let own = hospitals.iter().find(|it| it.is_own && !blending.shared);
        if let Some(own) = own.and_then(|own| Gains::pooled(own.score, Purpose::Refusal)) {
            let lower_end = |share| own.lower_end(share);
            worth.at_most = worth.at_most.max(lower_end(whole));
            worth.lacking = worth.lacking.max(loss(&lower_end));
        }
        worth
    }

    /// Whether the site may answer with the members that it has.
    pub fn allows_answers(&self) -> bool {
        self.lacking <= POINTS_ALLOWED + ROUNDING
    }
}

/// How much each hospital counts: as in the members' vote, where no other can claim to be too large.
fn weights(hospitals: &[Hospital]) -> Vec<f64> {
    let records = |it: &Hospital| it.records as f64;
    let mut others = Vec::from_iter(hospitals.iter().filter(|it| !it.is_own).map(records));
    consensus::cap(
        hospitals.iter().find(|it| it.is_own).map(records),
        &mut others,
    );
    let mut others = others.into_iter();
    let weight = |it: &Hospital| (!it.is_own).then(|| others.next()).flatten();
    let capped = Vec::from_iter(hospitals.iter().map(weight));
    let or_own = |(capped, it): (Option<f64>, _)| capped.unwrap_or(records(it));
    std::iter::zip(capped, hospitals).map(or_own).collect()
}

/// The mean of some weighted values, or zero if they have no weight.
fn mean(weighted: impl Iterator<Item = (f64, f64)>) -> f64 {
    let add = |(sum, total), (weight, value)| (sum + weight * value, total + weight);
    let (sum, total): (f64, f64) = weighted.fold((0.0, 0.0), add);
    if total > 0.0 { sum / total } else { 0.0 }
}
