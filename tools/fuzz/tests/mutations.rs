//! Blind mutations of every target's seeds. Finds shallow faults on every run; `scripts/fuzz` digs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use tamsin_fuzz::{TARGETS, Target, mutant};

tamsin_fuzz::limit_memory!();

fn check(name: &str, Target { seeds, run }: Target, rounds: u64) {
    assert!(
        seeds.iter().any(|seed| run(seed)),
        "{name} accepts none of its seeds, so mutating them tests little"
    );
    let mut refused = 0;
    for round in 0..rounds {
        let input = mutant(&seeds, round);
        let outcome = catch_unwind(AssertUnwindSafe(|| run(&input)));
        refused += u64::from(
            !outcome.unwrap_or_else(|_| panic!("{name} fails on {}", hex::encode(&input))),
        );
    }
    assert!(refused > 0 || rounds == 0, "{name} refuses nothing");
}

#[test]
fn no_parser_panics_or_accepts_nonsense() {
    tamsin_fuzz::ignore_contained_panics();
    thread::scope(|scope| {
        for &(name, setup, rounds) in TARGETS {
            let thread = thread::Builder::new().name(name.into());
            thread
                .spawn_scoped(scope, move || check(name, setup(), rounds))
                .unwrap();
        }
    });
}
