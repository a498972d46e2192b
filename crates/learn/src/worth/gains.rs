//! Pools the hospitals' scores, so that no one of them can rule the result.

use tamsin_protocol::Score;

use super::mean;
use crate::consensus;

/// With fewer septic patients in all scores together, their standard errors cannot be trusted.
const SEPTIC_PATIENTS_MIN: u64 = 10;

/// The true gain lies below the estimate plus this many standard errors 19 times in 20.
pub(super) const ERRORS_TO_THE_END: f64 = 1.645;

/// A gain stands out if it exceeds so many points, and so many of its standard errors.
const STANDING_OUT: (f64, f64) = (0.5, 3.0);

/// Among so many hospitals, no one other's score can cause a refusal.
pub(super) const MANY_HOSPITALS: usize = 10;

/// What the scores are to decide. That says in which direction one hospital's word could do harm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Report,
    /// In a version of so many hospitals.
    Weight {
        among: usize,
    },
}

/// What the scores say at one share, in points of AUROC.
#[derive(Clone, Copy)]
struct Gain {
    mean: f64,
    /// The standard error of that mean.
    error: f64,
    /// How far the hospitals truly differ from it, beyond what their errors explain.
    spread: f64,
}

/// The mean gain over some hospitals, at any share.
pub(super) struct Gains {
    at_shares: [Gain; Score::SHARES.len()],
    /// How many records the median one of those hospitals has.
    pub records: f64,
    pub hospitals: usize,
}

impl Gains {
    /// What one score says by itself.
    pub fn alone(score: Score) -> Option<Self> {
        Self::pooled([score], Purpose::Weight { among: 1 })
    }

    /// Nothing if the scores have too few septic patients between them. A score that has none says nothing in a
    /// report. For a weight it counts as no gain, since its members would get that weight too.
    pub fn pooled(scores: impl IntoIterator<Item = Score>, purpose: Purpose) -> Option<Self> {
        let is_for_weight = purpose != Purpose::Report;
        let counts = |it: &Score| it.records > 0 && (is_for_weight || it.septic_patients > 0);
        let mut scores = Vec::from_iter(scores.into_iter().filter(counts));
        // The sums then round alike at every hospital.
        scores.sort();
        let septic = scores.iter().map(|score| score.septic_patients);
        if septic.fold(0, u64::saturating_add) < SEPTIC_PATIENTS_MIN {
            return None;
        }
        let mut weights = Vec::from_iter(scores.iter().map(|score| score.records as f64));
        consensus::cap(None, &mut weights);
        let total: f64 = weights.iter().sum();
        let weights = || weights.iter().map(|weight| weight / total);
        let at_share = |place: usize| {
            let gains = bounded(
                scores.iter().map(|it| f64::from(it.gains[place]) / 10.0),
                purpose,
            );
            let errors = bounded(
                scores.iter().map(|it| f64::from(it.errors[place]) / 10.0),
                purpose,
            );
            let gain = mean(weights().zip(gains.iter().copied()));
            let deviations = Vec::from_iter(gains.iter().map(|each| each - gain));
            let squares = |values: &[f64], weigh: fn(f64) -> f64| -> f64 {
                let squares = weights().zip(values).map(|(w, it)| weigh(w) * it * it);
                squares.sum()
            };
            let is_large = |place: usize| scores[place].septic_patients >= SEPTIC_PATIENTS_MIN;
            // Scores also disagree by chance. That is no reason to refuse, unless one of them stands out.
            let stands_out =
                |place: usize| gains[place] > STANDING_OUT.0.max(STANDING_OUT.1 * errors[place]);
            let truly_differ = is_for_weight || (0..scores.len()).any(stands_out);
            // A score of a few septic patients understates its error, but then the scores disagree.
            let doubt = |place| {
                if truly_differ || !is_large(place) {
                    deviations[place]
                } else {
                    errors[place]
                }
            };
            let doubts = Vec::from_iter((0..scores.len()).map(doubt));
            let variance = squares(&errors, |w| w * w).max(squares(&doubts, |w| w * w));
            // For the same reason, only the larger scores show how far the hospitals truly differ.
            let excess = |place: usize| deviations[place].powi(2) - errors[place].powi(2);
            let large = weights()
                .enumerate()
                .filter(|&(place, _)| truly_differ && is_large(place));
            let spread: f64 = large.map(|(place, w)| w * excess(place)).sum();
            Gain {
                mean: gain,
                error: variance.sqrt(),
                spread: spread.max(0.0).sqrt(),
            }
        };
        Some(Self {
            at_shares: std::array::from_fn(at_share),
            hospitals: scores.len(),
            records: scores[(scores.len() - 1) / 2].records as f64,
        })
    }

    pub fn estimate(&self, share: f64) -> f64 {
        self.at(share, |gain| gain.mean)
    }

    pub fn lower_end(&self, share: f64) -> f64 {
        self.less_errors(share, ERRORS_TO_THE_END)
    }

    /// The estimate, less so many standard errors.
    pub fn less_errors(&self, share: f64, errors: f64) -> f64 {
        self.at(share, |gain| gain.mean - errors * gain.error)
    }

    /// Members that `are_shared` gain about as much together as those of the better hospitals do alone,
    /// since one that has found a pattern outvotes several that have not.
    pub fn upper_end(&self, share: f64, are_shared: bool) -> f64 {
        self.at(share, |gain| {
            let spread = if are_shared { gain.spread } else { 0.0 };
            gain.mean + ERRORS_TO_THE_END * libm::hypot(gain.error, spread)
        })
    }

    fn at(&self, share: f64, value: impl Fn(Gain) -> f64) -> f64 {
        interpolate(self.at_shares.map(value), share)
    }
}

/// Between the shares that were scored. At a share of zero nothing is gained.
fn interpolate(values: [f64; Score::SHARES.len()], share: f64) -> f64 {
    let mut last = (0.0, 0.0);
    for next in Score::SHARES.into_iter().zip(values) {
        if share <= next.0 {
            return last.1 + (next.1 - last.1) * (share - last.0) / (next.0 - last.0);
        }
        last = next;
    }
    last.1
}

/// Among three hospitals or more, the least value counts as the second least, and the greatest as the
/// second greatest, or as zero if there is no other. In a report among a few, the greatest stands: that
/// hospital's members may be the only ones that have found something.
fn bounded(values: impl Iterator<Item = f64>, purpose: Purpose) -> Vec<f64> {
    let values = Vec::from_iter(values);
    let mut rising = values.clone();
    rising.sort_by(f64::total_cmp);
    let count = rising.len();
    let is_bounded = match purpose {
        Purpose::Weight { among } => among >= 3,
        Purpose::Report => count >= MANY_HOSPITALS,
    };
    let greatest = rising.iter().rev().nth(usize::from(is_bounded));
    let (least, greatest) = (rising[usize::from(count >= 3)], greatest.unwrap_or(&0.0));
    let bound = |value: &f64| value.max(least).min(*greatest);
    values.iter().map(bound).collect()
}
