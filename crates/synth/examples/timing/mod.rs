//! Timing on a machine that may be busy.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

/// Prints the least time that `work` takes, and a digest of its result.
pub fn time<T: Hash>(what: &str, repeats: u32, mut work: impl FnMut() -> T) -> T {
    let (mut least, mut result) = (Duration::MAX, work());
    for _ in 0..repeats {
        let began = Instant::now();
        result = work();
        least = least.min(began.elapsed());
    }
    let mut digest = DefaultHasher::new();
    result.hash(&mut digest);
    println!("{what}: {least:.2?}, {:016x}", digest.finish());
    result
}
