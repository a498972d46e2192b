//! Every parser of outside bytes, as a fuzz target.
//!
//! A target panics if its parser does, or if what the parser accepted breaks a rule that later code
//! relies on. `cargo test` gives each a fixed number of blind mutations; `scripts/fuzz` runs them
//! under libFuzzer.
#![allow(clippy::unwrap_used, reason = "panicking is how a target reports")]

mod mutate;
mod targets;

use std::fs;
use std::path::Path;

pub use mutate::mutant;
pub use targets::TARGETS;

/// A few kilobytes must not make a parser ask for gigabytes. In a node, a failed allocation ends
/// the process, and no `catch_unwind` helps. This makes it end the fuzzer, on a machine of any
/// size.
#[macro_export]
macro_rules! limit_memory {
    () => {
        #[global_allocator]
        static ALLOCATOR: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 1 << 30);
    };
}

/// Makes a target ready to run.
pub type Setup = fn() -> Target;

type Run = dyn Fn(&[u8]) -> bool;

/// A parser, and inputs from which to start mutating.
pub struct Target {
    /// Valid inputs, and any that once found a bug.
    pub seeds: Vec<Vec<u8>>,
    /// Feeds the parser one input, and says whether it was accepted.
    pub run: Box<Run>,
}

impl Target {
    fn new(
        seeds: impl IntoIterator<Item: Into<Vec<u8>>>,
        run: impl Fn(&[u8]) -> bool + 'static,
    ) -> Self {
        Self {
            seeds: seeds.into_iter().map(Into::into).collect(),
            run: Box::new(run),
        }
    }
}

/// The files in `seeds/FOLDER`, in order of name.
pub fn stored_seeds(folder: &str) -> Vec<Vec<u8>> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("seeds")
        .join(folder);
    let mut paths: Vec<_> = folder
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths.iter().map(|path| fs::read(path).unwrap()).collect()
}

/// Keeps quiet about the panics that a node contains, as a node does.
pub fn ignore_contained_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !tamsin_records::panic_is_contained() {
            report(panic);
        }
    }));
}
