//! Quick hashes, which are the same on every processor.

use tamsin_records::Row;

/// A hash of two numbers, by the steps of SplitMix64.
#[inline(always)]
pub fn mix(key: u64, value: u64) -> u64 {
    let sum = key.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let sum = (sum ^ sum >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let sum = (sum ^ sum >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    sum ^ sum >> 31
}

/// A hash of all the stay's measured hours. Stays that shared a key would be thinned in the same hours,
/// and an export may pad the beginning of each with the same values.
pub fn key_of(stay: &[Row]) -> u64 {
    let bits = |value: f32| u64::from(if value.is_nan() { 0 } else { value.to_bits() });
    let measured = stay.iter().filter(|row| row.is_measured());
    measured.fold(0, |key, row| mix(key, row.values.map(bits).iter().sum()))
}
