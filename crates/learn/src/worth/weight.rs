//! The weight that members earn under `--weight auto`.
//!
//! It is a function of the scores in service, and remembers nothing, since a twin must find the same.
//! journal/decisions/an-earned-weight-stays.md has the measurements.

use tamsin_protocol::Score;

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

/// The rule for the members at one site, given the scores that came with its `own` and the `others'`.
/// They get a large share only if they have proved that they gain by it.
pub fn weighed(
    usual: Blending,
    own: Option<Score>,
    others: impl IntoIterator<Item = Score>,
) -> Blending {
    let mut others = Vec::from_iter(others);
    if !usual.heeds_scores || (own.is_none() && others.is_empty()) {
        return usual;
    }
    // The sums then round alike, whichever order the hospitals come in.
    others.sort();
    let by_all = proven_by_all(others.iter().copied().chain(own));
    let by_some = is_proven_by_some(own, &others).then_some(PARTLY_PROVEN_WEIGHT);
    let proven = by_all.into_iter().chain(by_some).reduce(f64::max);
    proven.map_or(Blending::UNPROVEN, |weight| usual.chosen(weight))
}

fn proven_by_all(scores: impl Iterator<Item = Score>) -> Option<f64> {
    let gains = Gains::pooled(scores, Purpose::Weight)?;
    let is_proven = |&share: &f64| gains.lower_end(share) * gains.records > FLATTERY;
    let too_large = usize::from(gains.hospitals < MANY_HOSPITALS);
    PROVEN_WEIGHTS.into_iter().skip(too_large).find(is_proven)
}

/// The mean over hospitals proves little if some have found a pattern and others have not. Then the
/// finders' scores count by themselves. A site believes its own, but no one other hospital's alone.
fn is_proven_by_some(own: Option<Score>, others: &[Score]) -> bool {
    let has_found = |score: Score| {
        let (share, errors) = FINDING;
        let alone = Gains::pooled([score], Purpose::Weight);
        let needed = |records: f64| POINTS_ALLOWED.max(FLATTERY / records);
        alone.is_some_and(|it| it.less_errors(share, errors) > needed(it.records))
    };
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
