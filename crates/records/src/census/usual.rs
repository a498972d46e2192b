//! The range in which nearly all of an intensive care unit's values lie.
//!
//! One patient may be outside it, but a quarter of a hospital's values are not. Each limit is a
//! round number between the values of Tamsin's unit and those of the other units in use, such as
//! kPa, µmol/L or a fraction. journal/decisions/a-load-as-a-whole.md says which units it cannot tell apart.

use std::ops::Range;

use crate::MEASUREMENTS;

/// The least and the most that is usual for each of [`MEASUREMENTS`], in its unit.
#[rustfmt::skip]
pub(super) const USUAL: [(&str, f32, f32, &str); MEASUREMENTS.len()] = [
    ("HR", 20.0, 250.0, "beats a minute"), ("O2Sat", 50.0, 100.0, "percent"),
    ("Temp", 25.0, 45.0, "degrees Celsius"), ("SBP", 40.0, 300.0, "mmHg"),
    ("MAP", 25.0, 250.0, "mmHg"), ("DBP", 15.0, 200.0, "mmHg"),
    ("Resp", 2.0, 80.0, "breaths a minute"), ("EtCO2", 9.0, 120.0, "mmHg"),
    ("BaseExcess", -40.0, 40.0, "mmol/L"), ("HCO3", 3.0, 70.0, "mmol/L"),
    ("FiO2", 0.15, 1.0, "a fraction"), ("pH", 6.5, 8.0, "pH"), ("PaCO2", 12.0, 200.0, "mmHg"),
    ("SaO2", 20.0, 100.0, "percent"), ("AST", 4.0, 30_000.0, "U/L"), ("BUN", 1.0, 300.0, "mg/dL"),
    ("Alkalinephos", 10.0, 5_000.0, "U/L"), ("Calcium", 3.5, 20.0, "mg/dL"),
    ("Chloride", 60.0, 160.0, "mmol/L"), ("Creatinine", 0.05, 25.0, "mg/dL"),
    ("Bilirubin_direct", 0.0, 25.0, "mg/dL"), ("Glucose", 25.0, 1_500.0, "mg/dL"),
    ("Lactate", 0.1, 15.0, "mmol/L"), ("Magnesium", 1.0, 10.0, "mg/dL"),
    ("Phosphate", 1.2, 20.0, "mg/dL"), ("Potassium", 1.5, 10.0, "mmol/L"),
    ("Bilirubin_total", 0.05, 40.0, "mg/dL"), ("TroponinI", 0.0, 200.0, "ng/mL"),
    ("Hct", 5.0, 75.0, "percent"), ("Hgb", 2.0, 25.0, "g/dL"), ("PTT", 10.0, 300.0, "seconds"),
    ("WBC", 0.05, 500.0, "thousands a microlitre"), ("Fibrinogen", 20.0, 2_000.0, "mg/dL"),
    ("Platelets", 2.0, 3_000.0, "thousands a microlitre"), ("Age", 2.0, 130.0, "years"),
    ("Gender", 0.0, 1.0, "1 for male and 0 for female"), ("Unit1", 0.0, 1.0, "0 or 1"),
    ("Unit2", 0.0, 1.0, "0 or 1"),
    ("HospAdmTime", -10_000.0, 12.0, "hours, negative if the hospital stay began first"),
];

pub(super) const CALCIUM: usize = 17;
/// Real hospitals chart ionised calcium, in mmol/L, in the column of total calcium.
const IONISED_CALCIUM: Range<f32> = 0.7..1.6;

/// A further column's unit is unknown, so any value of it is usual.
#[inline]
pub(super) fn contains(index: usize, value: f32) -> bool {
    USUAL.get(index).is_none_or(|&(_, least, most, _)| {
        (least..=most).contains(&value) || (index == CALCIUM && IONISED_CALCIUM.contains(&value))
    })
}
