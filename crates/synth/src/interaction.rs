//! A sign of sepsis that lies wholly in how two measurements go together. It is not physiology: it
//! stands in for whatever a larger model can find and the base cannot.
//!
//! Chloride and magnesium are measured every hour, and are both high or both low at random. In the
//! septic hours of some patients, one is high and the other low. Each by itself looks the same
//! either way, so no sum of terms in one input can tell, and the base has no product of these two.

use tamsin_records::Row;

use crate::Dice;

/// Each measurement's column, the middle of its normal range, and half that range's width.
const PAIR: [(usize, f32, f32); 2] = [(18, 102.5, 4.5), (23, 2.0, 0.3)];
/// How far from the middle they lie, and how much that varies, in those half widths.
const DISTANCE: f32 = 2.0;
const SPREAD: f32 = 0.5;

/// Writes the pair into a stay, which shows the sign with this chance if it is septic.
pub(super) fn plant(rows: &mut [Row], chance: f32, dice: &mut Dice) {
    let shows = dice.chance(chance);
    for row in rows {
        let first = if dice.chance(0.5) { 1.0 } else { -1.0 };
        let are_opposed = shows && row.label == Some(true);
        let sides = [first, if are_opposed { -first } else { first }];
        for ((column, middle, half_width), side) in PAIR.into_iter().zip(sides) {
            let value = middle + half_width * (side * DISTANCE + SPREAD * dice.normal());
            row.values[column] = (100.0 * value).round() / 100.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Population, Settings};

    #[test]
    fn neither_measurement_tells_of_sepsis_and_the_two_together_do() {
        let names = PAIR.map(|(column, ..)| tamsin_records::MEASUREMENTS[column]);
        assert_eq!(names, ["Chloride", "Magnesium"]);
        let population = Population::new(Settings {
            interaction: 0.5,
            ..Settings::new(1, 200_000)
        });
        let rows: Vec<Row> = population.stays_at(0).flat_map(|it| it.rows).collect();
        let share = |septic: bool, test: &dyn Fn([bool; 2]) -> bool| {
            let hours = rows.iter().filter(|row| row.label == Some(septic));
            let highs = hours.map(|row| PAIR.map(|(at, middle, _)| row.values[at] > middle));
            highs.clone().filter(|&it| test(it)).count() as f64 / highs.count() as f64
        };
        for septic in [false, true] {
            assert!((0.47..0.53).contains(&share(septic, &|[first, _]| first)));
            assert!((0.47..0.53).contains(&share(septic, &|[_, second]| second)));
        }
        assert!(share(false, &|[first, second]| first != second) < 0.001);
        assert!((0.4..0.6).contains(&share(true, &|[first, second]| first != second)));
    }
}
