//! Records and features that the learners' tests share.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::{MEASUREMENT_COUNT, Row};

/// The golden digests rest on these, so that the shipped features can change.
pub const FEATURES: &str = r#"
    format = 1
    signal = [
        { name = "HR", normal = [60, 100], summaries = ["last", "rise"] },
        { name = "Temp", normal = [36, 38], summaries = ["last", "seen"] },
    ]"#;

/// A stay that is septic while its temperature is far from normal either way, which no line
/// separates.
pub fn stay(seed: u8) -> Vec<Row> {
    let mut random = ChaCha8Rng::from_seed([seed; 32]);
    let row = |hour| {
        let mut values = [f32::NAN; MEASUREMENT_COUNT];
        values[0] = (50 + random.next_u32() % 70) as f32;
        values[2] = 34.0 + (random.next_u32() % 60) as f32 / 10.0;
        Row {
            hour,
            values,
            label: Some((values[2] - 37.0).abs() > 2.4),
        }
    };
    (0..50).map(row).collect()
}

/// The most extreme records that a site would accept.
pub fn absurd_stay() -> Vec<Row> {
    let extremes = [f32::MAX, f32::MIN, 0.0, f32::MIN_POSITIVE, f32::NAN];
    let row = |hour: u32| {
        let values =
            std::array::from_fn(|column| extremes[(column * hour as usize) % extremes.len()]);
        Row {
            hour: hour * 20_000_000,
            values,
            label: Some(hour.is_multiple_of(2)),
        }
    };
    (0..200).map(row).collect()
}
