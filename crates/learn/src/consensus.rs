//! How a hospital counts all hospitals' opinions of one patient, so that no other can rule them.
//!
//! Another hospital can claim any size and send any member. Two limits bound what that achieves for
//! every single patient: its share of the vote is capped, and its opinion is drawn to within a
//! fixed reach of the median. Neither limit lets a higher opinion lower the result, so members that
//! keep a direction give a model that keeps it.

/// No other hospital counts for more than one part in this many.
///
/// A tight cap hands an honest large hospital's share to small ones, so it sets in gradually, and
/// stops at a twentieth. Among four or fewer there is no majority to appeal to, and no cap.
fn parts(hospitals: usize) -> usize {
    match hospitals {
        ..=4 => 1,
        5..=8 => hospitals - 3,
        _ => (hospitals - 1).min(20),
    }
}

/// How far opinions may stray, as a multiple of what is allowed among many hospitals.
///
/// A liar's sway is its share times the reach, so the reach is shortest around ten hospitals, where
/// the share is largest. The median of only a few is little better than any one of them.
fn slack(hospitals: usize) -> f64 {
    let parts = parts(hospitals) as f64;
    match hospitals {
        ..=8 => 9.0 / parts,
        _ => (parts / 12.0).min(1.0),
    }
}

/// Caps the weights that other hospitals claim: among ten, at a ninth of the total. A hospital's
/// own weight has no cap, so it leans on itself more as it grows.
pub fn cap(own: Option<f64>, others: &mut [f64]) {
    let parts = parts(others.len() + usize::from(own.is_some()));
    let mut rising = others.to_vec();
    rising.sort_by(f64::total_cmp);
    // If the heaviest few are capped, the rest share the remaining parts. The sum is taken afresh,
    // since subtracting an absurd claim from a total would leave only its rounding.
    let fair_share = |capped: usize| {
        let rest = &rising[..rising.len() - capped];
        let share = (own.unwrap_or(0.0) + rest.iter().sum::<f64>()) / (parts - capped) as f64;
        (*rest.last()? <= share).then_some(share)
    };
    if let Some(most) = (0..parts).find_map(fair_share) {
        others
            .iter_mut()
            .for_each(|weight| *weight = weight.min(most));
    }
}

/// What one hospital makes of one patient.
#[derive(Clone, Copy, Debug, Default)]
pub struct Opinion {
    /// How much it counts, after [`cap`]. It is above zero.
    pub weight: f64,
    /// A risk, or any finite score that rises with it.
    pub value: f64,
}

/// The weighted mean of the opinions, each first drawn into the range that `reach` allows around
/// their weighted median. This is one step of Huber's estimator. It is `None` without opinions.
///
/// `reach` is given the median, and a slack to stretch by.
pub fn mean(opinions: &mut [Opinion], reach: impl Fn(f64, f64) -> [f64; 2]) -> Option<f64> {
    opinions.sort_by(|a, b| a.value.total_cmp(&b.value));
    let total: f64 = opinions.iter().map(|opinion| opinion.weight).sum();
    let mut below = 0.0;
    let median = opinions.iter().find(|opinion| {
        below += opinion.weight;
        2.0 * below >= total
    })?;
    let [low, high] = reach(median.value, slack(opinions.len()));
    let drawn = |opinion: &Opinion| opinion.weight * opinion.value.clamp(low, high);
    Some(opinions.iter().map(drawn).sum::<f64>() / total)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn among_ten_no_claim_counts_for_more_than_a_ninth(
            own in prop::option::of(1.0..1e6),
            mut others in prop::collection::vec(prop_oneof![1.0..1e6, 1e6..1e19], 10..50),
        ) {
            cap(own, &mut others);
            let total = own.unwrap_or(0.0) + others.iter().sum::<f64>();
            prop_assert!(others.iter().all(|weight| *weight > 0.0 && weight / total < 0.112));
        }
    }

    #[test]
    fn honest_weights_and_small_federations_are_left_alone() {
        for claimed in [
            vec![],
            vec![1e9, 1.0, 1.0],
            (20..60).map(f64::from).collect(),
        ] {
            let mut capped = claimed.clone();
            cap(Some(1.0), &mut capped);
            assert_eq!(capped, claimed);
        }
    }

    #[test]
    fn an_absurd_opinion_counts_as_one_at_the_edge_of_reach() {
        let mut opinions = [1e30, 1.0, 2.0, 3.0].map(|value| Opinion { weight: 1.0, value });
        let reach = |median, _| [median - 4.0, median + 4.0];
        assert_eq!(mean(&mut opinions, reach), Some(3.0));
        assert_eq!(mean(&mut [], reach), None);
    }
}
