//! Random numbers that cost a nanosecond, and are the same on every machine and in every release.
//!
//! Only the raw bits come from a library. `rand` turns them into other floats and indexes than
//! these, and may do so differently in its next release, while a seed must always give the same
//! records.

use rand_xoshiro::SplitMix64;
use rand_xoshiro::rand_core::{RngCore, SeedableRng};

/// Not for secrets.
#[derive(Clone, Debug)]
pub struct Dice(SplitMix64);

impl Dice {
    /// A stream of its own for each `path`, such as a seed and then a patient's number.
    pub fn new(path: &[u64]) -> Self {
        let first = |seed| SplitMix64::seed_from_u64(seed).next_u64();
        let seed = path
            .iter()
            .fold(0, |seed, &step| first(seed) ^ first(step).rotate_left(17));
        Self(SplitMix64::seed_from_u64(seed))
    }

    /// 64 random bits.
    pub fn bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Uniform in `0..bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.bits()) * bound as u128) >> 64) as usize
    }

    /// Uniform in `[0, 1)`.
    pub fn unit(&mut self) -> f32 {
        (self.bits() >> 40) as f32 / (1 << 24) as f32
    }

    /// Uniform in `[low, high)`.
    pub fn between(&mut self, low: f32, high: f32) -> f32 {
        low + (high - low) * self.unit()
    }

    /// True with this probability.
    pub fn chance(&mut self, probability: f32) -> bool {
        self.unit() < probability
    }

    /// Nearly a standard normal: the sum of four uniforms, so never beyond 3.5.
    pub fn normal(&mut self) -> f32 {
        let bits = self.bits();
        let sum: u32 = [0, 16, 32, 48]
            .map(|shift| u32::from((bits >> shift) as u16))
            .iter()
            .sum();
        (sum as f32 / 65536.0 - 2.0) * 1.732
    }

    /// An index, as likely as its step in the increasing list `cumulative`.
    pub fn weighted(&mut self, cumulative: &[f32]) -> usize {
        let point = self.unit() * cumulative[cumulative.len() - 1];
        cumulative
            .partition_point(|&edge| edge <= point)
            .min(cumulative.len() - 1)
    }

    /// Puts `items` in a random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }
}

/// Running totals, for [`Dice::weighted`].
pub fn cumulative(weights: impl IntoIterator<Item = f32>) -> Vec<f32> {
    let mut total = 0.0;
    let add = |weight| {
        total += weight;
        total
    };
    weights.into_iter().map(add).collect()
}
