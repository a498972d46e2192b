//! What members add to the base, and whether a site may answer while it lacks some of them.
//!
//! Each hospital puts its own members to a [`Trial`], and states the [`Score`]. A score is over the hospital's
//! own base and rests on few septic patients, so it can miss a gain of many points. A low score therefore
//! never allows an answer. The [`Lineup`] decides by the members' weight and by how many are lacking, and a
//! score can only add a reason to refuse. The [`Worth`] is what the scores say, as a report.
//!
//! No risk depends on those statements, which may be of members that an erasure has taken out. Only a score
//! that a [`Scorecard`] has put into a checkpoint can choose a weight.
//!
//! All figures are points of AUROC.
//! journal/decisions/no-estimate-allows-an-answer.md has the measurements behind the constants.

mod gains;
mod lineup;
mod scored;
#[cfg(test)]
mod tests;
mod trial;
mod weight;

#[cfg(doc)]
use tamsin_protocol::Score;

pub use self::lineup::{Hospital, Lineup, SHARE_LACKING_MAX, Worth};
pub use self::scored::Scorecard;
pub(crate) use self::scored::ScoredTally;
pub use self::trial::{PATIENTS_SCORED_MAX, TOO_FEW_PATIENTS, Trial, is_held_out};
pub use self::weight::{Scores, shows_a_loss, weighed};

/// The most that an answer may lose for want of members.
pub const POINTS_ALLOWED: f64 = 1.0;

/// The mean of some weighted values, or zero if they have no weight.
fn mean(weighted: impl Iterator<Item = (f64, f64)>) -> f64 {
    let add = |(sum, total), (weight, value)| (sum + weight * value, total + weight);
    let (sum, total): (f64, f64) = weighted.fold((0.0, 0.0), add);
    if total > 0.0 { sum / total } else { 0.0 }
}
