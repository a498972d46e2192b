//! The one source of chance. A seed means the same on every machine, though a new `rand` may change
//! what.

use std::ops::RangeInclusive;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tamsin_protocol::Millis;

pub(crate) struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64, stream: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(stream);
        Self(rng)
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn index(&mut self, length: usize) -> usize {
        self.0.random_range(..length)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())]
    }

    pub fn one_in(&mut self, odds: u64) -> bool {
        self.0.random_bool(1.0 / odds as f64)
    }

    /// A duration up to `longest`, from any order of magnitude below it: races need both ends.
    pub fn span(&mut self, longest: Millis) -> Millis {
        let scale = longest >> self.within(0..=4);
        self.within(0..=scale)
    }
}
