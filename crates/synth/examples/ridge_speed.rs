//! How fast `ridge` does each step of an erasure on one core, with digests of what it computes.
//!
//! `cargo run --release -p tamsin-synth --example ridge_speed`

mod timing;

use std::error::Error;

use tamsin_learn::features::{DEFAULT_FEATURES, Features};
use tamsin_synth::{Population, Settings};

use self::timing::time;

fn main() -> Result<(), Box<dyn Error>> {
    let learner = tamsin_learn::learner(&tamsin_learn::default_spec("ridge", 1)?)?;
    let ridge = learner.reversible().ok_or("ridge can subtract")?;
    let population = Population::new(Settings::new(1, 100_000));
    let stays = Vec::from_iter(population.stays_at(0).map(|stay| stay.rows));
    let stays = Vec::from_iter(stays.iter().map(Vec::as_slice));
    let head = ridge.update(learner.start([1; 32])?, &[], &stays)?;

    let features = Features::parse(DEFAULT_FEATURES)?;
    let rows = |count: usize| stays[..count].iter().map(|stay| stay.len()).sum::<usize>();
    time(&format!("features of {} rows", rows(500)), 20, || {
        let mut sum = 0_u32;
        for stay in &stays[..500] {
            features.each_example(stay, |_, inputs| sum ^= inputs[inputs.len() - 1].to_bits());
        }
        sum
    });
    for count in [1, 50, 500] {
        let what = format!("subtracting {count} stays of {} rows", rows(count));
        time(&what, 20, || {
            ridge.update(head.clone(), &stays[..count], &[]).ok()
        });
    }
    let mut tally = learner.tally();
    tally.insert(0, &head)?;
    time("the solve", 20, || {
        let parts = tally.parts([2; 32]);
        let all = parts.shared.iter().chain(&parts.home);
        Vec::from_iter(all.map(|part| part.bytes().to_vec()))
    });
    Ok(())
}
