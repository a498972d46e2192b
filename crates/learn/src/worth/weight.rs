//! The weight that members earn under `--weight auto`.
//!
//! It is a function of the scores in service, and remembers nothing, since a twin must find the same.
//! journal/decisions/an-earned-weight-stays.md has the measurements.

use tamsin_protocol::{Score, roughly};

use super::POINTS_ALLOWED;
use super::gains::{Gains, MANY_HOSPITALS, Purpose};
use crate::blend::Blending;
use crate::consensus;

/// The weights that scores can earn, the better first. The first is for [`MANY_HOSPITALS`] only: the vote
/// of so many members is steadier than any one of them, and those that missed a pattern dilute it.
const PROVEN_WEIGHTS: [f64; 3] = [0.75, 0.5, 0.25];

/// A hospital's own base is weaker than the one that it serves, which flatters its members. So a gain proves
/// nothing unless it exceeds this divided by the hospital's records: a point at 100,000, and five at 20,000.
const FLATTERY: f64 = 100_000.0;

/// The weight if only some hospitals' members have found a pattern. It brings nearly all their gain, and
/// costs under a point where the patients do not show that pattern.
const PARTLY_PROVEN_WEIGHT: f64 = 0.35;

/// With a smaller share of the records, those members would be drowned in the vote.
const FINDERS_SHARE_MIN: f64 = 0.2;

/// One score proves a pattern if its gain at this share, less so many standard errors, is over a point.
/// That is strict, because each hospital has another chance after every erasure.
const FINDING: (f64, f64) = (0.1, 2.5);

/// The scores that come with the members in service at one site.
pub struct Scores {
    own: Option<Score>,
    /// In order, so that sums round alike whichever order the hospitals come in.
    others: Vec<Score>,
    /// Whether any hospital has a score. One that votes without any counts as having gained nothing.
    has_any: bool,
    /// How many hospitals the version has, whether they vote or not.
    hospitals: usize,
}

impl Scores {
    /// Each of the `voters` comes with whether it is the site's own, its records, and its score.
    pub fn of(
        voters: impl IntoIterator<Item = (bool, u64, Option<Score>)>,
        hospitals: usize,
    ) -> Self {
        let (mut own, mut others, mut has_any) = (None, Vec::new(), false);
        for (is_own, records, score) in voters {
            has_any |= score.is_some();
            let score = score.unwrap_or(Score {
                records: roughly(records),
                ..Score::default()
            });
            match is_own {
                true => own = Some(score),
                false => others.push(score),
            }
        }
        others.sort();
        Self {
            own,
            others,
            has_any,
            hospitals,
        }
    }
}

/// The rule for the members at one site. They get a large share only if they have proved that they gain by it.
pub fn weighed(usual: Blending, scores: &Scores) -> Blending {
    if !usual.heeds_scores || !scores.has_any {
        return usual;
    }
    let by_all = proven_by_all(scores);
    let by_some = is_proven_by_some(scores.own, &scores.others).then_some(PARTLY_PROVEN_WEIGHT);
    let proven = by_all.into_iter().chain(by_some).reduce(f64::max);
    proven.map_or(Blending::UNPROVEN, |weight| usual.chosen(weight))
}

fn proven_by_all(scores: &Scores) -> Option<f64> {
    let all = Vec::from_iter(scores.others.iter().copied().chain(scores.own));
    // Where the only voter is the site's own, nobody else's word is taken.
    let among = match scores.others.is_empty() {
        true => 1,
        false => scores.hospitals.max(all.len()),
    };
    let gains = Gains::pooled(all, Purpose::Weight { among })?;
    let is_proven = |&share: &f64| gains.lower_end(share) * gains.records > FLATTERY;
    let too_large = usize::from(gains.hospitals < MANY_HOSPITALS);
    PROVEN_WEIGHTS.into_iter().skip(too_large).find(is_proven)
}

/// Whether these gains at this share, less so many standard errors, are over a point, and more than flattery.
pub(super) fn proves_a_point(gains: &Gains, (share, errors): (f64, f64)) -> bool {
    gains.less_errors(share, errors) > POINTS_ALLOWED.max(FLATTERY / gains.records)
}

/// Whether one hospital's members have found a pattern.
pub(super) fn has_found(score: Score) -> bool {
    Gains::alone(score).is_some_and(|it| proves_a_point(&it, FINDING))
}

/// Whether a score of the served model says that its members, at this share, add over a point, and not by chance.
pub fn shows_a_loss(score: Score, share: f64) -> bool {
    let (_, errors) = FINDING;
    Gains::alone(score).is_some_and(|it| {
        it.estimate(share) > POINTS_ALLOWED && it.less_errors(share, errors) > 0.0
    })
}

/// The mean over hospitals proves little if some have found a pattern and others have not. Then the
/// finders' scores count by themselves. A site believes its own, but no one other hospital's alone.
fn is_proven_by_some(own: Option<Score>, others: &[Score]) -> bool {
    let records = |score: &Score| score.records as f64;
    let (own_weight, mut weights) = (
        own.as_ref().map(records),
        Vec::from_iter(others.iter().map(records)),
    );
    consensus::cap(own_weight, &mut weights);
    let all = || {
        std::iter::zip(others.iter().copied(), weights.iter().copied()).chain(own.zip(own_weight))
    };
    let finders = Vec::from_iter(all().filter(|&(score, _)| has_found(score)));
    let share = finders.iter().map(|(_, weight)| weight).sum::<f64>()
        / all().map(|(_, weight)| weight).sum::<f64>();
    (finders.len() >= 2 || own.is_some_and(has_found)) && share >= FINDERS_SHARE_MIN
}
