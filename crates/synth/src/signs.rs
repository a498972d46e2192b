//! Signs of sepsis that lie in how measurements go together. They are not physiology: they stand in
//! for whatever a larger model can find and the base cannot.
//!
//! The measurements of a sign are taken every hour. Some septic patients show it, in their septic
//! hours, and no other hour does.

use std::str::FromStr;

use tamsin_records::Row;

use crate::Dice;

/// For chloride, magnesium and potassium: the column, the middle of the normal range, and half that
/// range's width.
const MEASURES: [(usize, f32, f32); 3] = [(18, 102.5, 4.5), (23, 2.0, 0.3), (25, 4.25, 0.75)];
/// How far from the middle a high or a low value lies, and how much that varies, in those half widths.
const DISTANCE: f32 = 2.0;
const SPREAD: f32 = 0.5;

/// What sets the septic hours apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Of chloride and magnesium, one is high and the other low. Each by itself looks as it always does.
    Pair,
    /// Chloride and potassium are high, and magnesium is low. Each by itself tells a little.
    Thresholds,
    /// An odd number of those three are low. No one of them tells anything, and no two do.
    Parity,
    /// Chloride cycles from high to normal to low, where it usually cycles the other way. Its values
    /// are the same either way, and so is the product of any two of them, on average.
    Rhythm,
}

impl Sign {
    /// Every sign.
    pub const ALL: [Self; 4] = [Self::Pair, Self::Thresholds, Self::Parity, Self::Rhythm];

    /// The share of septic patients who show a sign, unless another is asked for.
    pub const USUAL_SHARE: f32 = 0.75;

    /// What the command line calls it.
    pub fn name(self) -> &'static str {
        ["pair", "thresholds", "parity", "rhythm"][self as usize]
    }

    /// Writes its measurements into a stay, which shows the sign with this chance if it is septic.
    pub(super) fn plant(self, rows: &mut [Row], chance: f32, dice: &mut Dice) {
        let can_show = dice.chance(chance);
        let mut phase = None;
        for row in rows {
            let shows = can_show && row.label == Some(true);
            let flip = if shows { -1.0 } else { 1.0 };
            let mut side = || if dice.chance(0.5) { 1.0 } else { -1.0 };
            let (sides, spread): (&[f32], _) = match self {
                Self::Pair => {
                    let first = side();
                    (&[first, flip * first], SPREAD)
                }
                Self::Thresholds => {
                    const TELLING: [f32; 3] = [1.0, -1.0, 1.0];
                    let mut sides = TELLING;
                    while !shows && sides == TELLING {
                        sides = [side(), side(), side()];
                    }
                    (&{ sides }, SPREAD)
                }
                Self::Parity => {
                    let (first, second) = (side(), side());
                    (&[first, second, flip * first * second], SPREAD)
                }
                Self::Rhythm => {
                    let phase = phase.get_or_insert_with(|| dice.below(3));
                    *phase = (*phase + if shows { 2 } else { 1 }) % 3;
                    // Its three levels lie half as far apart as the others' two.
                    (&[*phase as f32 - 1.0], SPREAD / 2.0)
                }
            };
            for ((column, middle, half_width), side) in MEASURES.into_iter().zip(sides) {
                let value = middle + half_width * (side * DISTANCE + spread * dice.normal());
                row.values[column] = (100.0 * value).round() / 100.0;
            }
        }
    }
}

impl FromStr for Sign {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|sign| sign.name() == name);
        known.ok_or_else(|| format!("expected one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Population, Settings};

    /// The mean of `value` in other hours and in septic ones, of which half show the sign. It is given
    /// the three measurements and then the last hour's chloride, with high as 1 and low as -1.
    fn means(sign: Sign, value: impl Fn([f32; 4]) -> f32) -> [f32; 2] {
        let population = Population::new(Settings {
            sign,
            interaction: 0.5,
            ..Settings::new(1, 200_000)
        });
        let (mut sums, mut counts) = ([0.0; 2], [0.0; 2]);
        for stay in population.stays_at(0) {
            for hours in stay.rows.windows(2) {
                let [before, now] = [&hours[0], &hours[1]].map(|row| {
                    MEASURES.map(|(at, middle, half)| (row.values[at] - middle) / half / DISTANCE)
                });
                let class = usize::from(hours[1].label == Some(true));
                sums[class] += value([now[0], now[1], now[2], before[0]]);
                counts[class] += 1.0;
            }
        }
        [0, 1].map(|class| sums[class] / counts[class])
    }

    #[track_caller]
    fn assert_near(found: [f32; 2], wanted: [f32; 2]) {
        let is_near = |class: usize| (found[class] - wanted[class]).abs() < [0.02, 0.1][class];
        assert!(is_near(0) && is_near(1), "{found:?}");
    }

    #[test]
    fn the_columns_are_those_that_the_signs_name() {
        let names = MEASURES.map(|(column, ..)| tamsin_records::MEASUREMENTS[column]);
        assert_eq!(names, ["Chloride", "Magnesium", "Potassium"]);
    }

    #[test]
    fn neither_of_the_pair_tells_of_sepsis_and_the_two_together_do() {
        assert_near(means(Sign::Pair, |[a, ..]| a), [0.0, 0.0]);
        assert_near(means(Sign::Pair, |[_, b, ..]| b), [0.0, 0.0]);
        let are_opposed = |[a, b, ..]: [f32; 4]| f32::from(a * b < 0.0);
        assert_near(means(Sign::Pair, are_opposed), [0.0, 0.5]);
    }

    #[test]
    fn only_septic_hours_pass_all_three_thresholds_and_others_pass_two() {
        let passes_all = |[a, b, c, _]: [f32; 4]| f32::from(a > 0.0 && b < 0.0 && c > 0.0);
        assert_near(means(Sign::Thresholds, passes_all), [0.0, 0.5]);
        let passes_two = |[a, b, ..]: [f32; 4]| f32::from(a > 0.0 && b < 0.0);
        assert_near(means(Sign::Thresholds, passes_two), [1.0 / 7.0, 4.0 / 7.0]);
    }

    #[test]
    fn parity_shows_only_in_all_three_together() {
        let of_fewer = |[a, b, c, _]: [f32; 4]| (a + b + c + a * b + b * c + a * c) / 2.0;
        assert_near(means(Sign::Parity, of_fewer), [0.0, 0.0]);
        let is_odd = |[a, b, c, _]: [f32; 4]| f32::from(a * b * c < 0.0);
        assert_near(means(Sign::Parity, is_odd), [0.0, 0.5]);
    }

    #[test]
    fn the_rhythm_shows_in_no_value_and_in_no_product_of_two() {
        assert_near(means(Sign::Rhythm, |[now, ..]| now), [0.0, 0.0]);
        let product = |[now, .., before]: [f32; 4]| now * before;
        assert_near(means(Sign::Rhythm, product), [-1.0 / 3.0; 2]);
        let goes_back =
            |[now, .., before]: [f32; 4]| f32::from((now - before).round().rem_euclid(3.0) == 2.0);
        assert_near(means(Sign::Rhythm, goes_back), [0.0, 0.5]);
    }
}
