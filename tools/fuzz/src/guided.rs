//! Runs the target named by `FUZZ_TARGET` under libFuzzer, after putting its seeds in
//! `FUZZ_CORPUS`.
#![no_main]

use std::{env, fs};

use tamsin_fuzz::{TARGETS, Target};

tamsin_fuzz::limit_memory!();

thread_local! {
    static TARGET: Target = {
        let name = env::var("FUZZ_TARGET").unwrap_or_default();
        let Some((_, setup, _)) = TARGETS.iter().find(|(known, ..)| *known == name) else {
            TARGETS.iter().for_each(|(name, ..)| println!("{name}"));
            std::process::exit(0);
        };
        setup()
    };
}

libfuzzer_sys::fuzz_target!(
    init: TARGET.with(|target| {
        tamsin_fuzz::ignore_contained_panics();
        let corpus = env::var("FUZZ_CORPUS").expect("scripts/fuzz sets it");
        for (number, seed) in target.seeds.iter().enumerate() {
            fs::write(format!("{corpus}/seed-{number}"), seed)
                .expect("scripts/fuzz makes the folder");
        }
    }),
    |input: &[u8]| {
        TARGET.with(|target| (target.run)(input));
    }
);
