//! How well risks tell positive records from negative ones.

/// Areas under a model's curves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Areas {
    /// The chance that a positive record has a higher risk than a negative one; a tie counts half.
    pub auroc: f64,
    /// Average precision: the precision at each threshold, weighted by the recall that it adds.
    pub auprc: f64,
}

/// The weight of the records at or above some risk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Alerts {
    /// Of positive records.
    pub right: f64,
    /// Of negative records.
    pub wrong: f64,
}

/// The areas for pairs of risk and label, or `None` unless both labels occur.
pub fn areas(scored: impl IntoIterator<Item = (f64, bool)>) -> Option<Areas> {
    let mut scored: Vec<_> = scored.into_iter().collect();
    scored.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    areas_under(curve(
        scored.into_iter().map(|(risk, label)| (risk, label, 1.0)),
    ))
}

/// The alerts at each distinct risk, given risk, label and weight in order of falling risk.
///
/// Weights let a bootstrap sort once for all its resamples.
pub fn curve(ranked: impl IntoIterator<Item = (f64, bool, f64)>) -> impl Iterator<Item = Alerts> {
    let mut ranked = ranked.into_iter().peekable();
    let mut alerts = Alerts::default();
    std::iter::from_fn(move || {
        let threshold = ranked.peek()?.0.to_bits();
        while let Some((_, label, weight)) = ranked.next_if(|next| next.0.to_bits() == threshold) {
            if label {
                alerts.right += weight;
            } else {
                alerts.wrong += weight;
            }
        }
        Some(alerts)
    })
}

/// The areas under a [`curve`], or `None` unless both labels have weight.
pub fn areas_under(curve: impl IntoIterator<Item = Alerts>) -> Option<Areas> {
    let (mut last, mut roc, mut precision) = (Alerts::default(), 0.0, 0.0);
    for next in curve {
        roc += (next.wrong - last.wrong) * (next.right + last.right) / 2.0;
        if next.right > last.right {
            precision += (next.right - last.right) * next.right / (next.right + next.wrong);
        }
        last = next;
    }
    (last.right > 0.0 && last.wrong > 0.0).then(|| Areas {
        auroc: roc / (last.right * last.wrong),
        auprc: precision / last.right,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_example_in_scikit_learns_manual() {
        let found = areas([(0.1, false), (0.4, false), (0.35, true), (0.8, true)]).unwrap();
        assert_eq!(found.auroc, 0.75);
        assert!((found.auprc - 5.0 / 6.0).abs() < 1e-12);
    }

    #[test]
    fn a_constant_risk_scores_as_chance() {
        let found = areas([true, false, false, false].map(|label| (0.5, label)));
        assert_eq!(
            found,
            Some(Areas {
                auroc: 0.5,
                auprc: 0.25
            })
        );
    }

    #[test]
    fn a_weight_counts_as_that_many_copies() {
        let weighted = [
            (0.9, true, 0.0),
            (0.8, false, 2.0),
            (0.7, true, 1.0),
            (0.1, false, 1.0),
        ];
        assert_eq!(
            areas_under(curve(weighted)),
            areas([(0.8, false), (0.8, false), (0.7, true), (0.1, false)])
        );
    }

    #[test]
    fn one_label_has_no_curve() {
        assert_eq!(areas([(0.1, false), (0.2, false)]), None);
    }
}
