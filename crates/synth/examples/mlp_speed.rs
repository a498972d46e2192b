//! How fast `mlp` trains on one core and predicts with 800 members, with digests of what it computes.
//!
//! `cargo run --release -p tamsin-synth --example mlp_speed -- RECORDS WIDTH`

mod timing;

use std::error::Error;

use tamsin_learn::{Members, Stop};
use tamsin_synth::{Population, Settings};

use self::timing::time;

const HOSPITALS: u32 = 40;
const SHARDS: u32 = 20;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|text| text.parse());
    let [records, width] = numbers.collect::<Result<Vec<u64>, _>>()?[..] else {
        return Err("give the records and the width".into());
    };
    let mut spec = tamsin_learn::default_spec("mlp", 1)?;
    spec.settings = (spec.settings).replace("width = 64", &format!("width = {width}"));
    // One short pass, so that some repeats are undisturbed even on a busy machine.
    for (usual, short) in [
        ("epochs = 4", "epochs = 1"),
        ("draws_min = 1200000", "draws_min = 0"),
    ] {
        spec.settings = spec.settings.replace(usual, short);
    }
    let learner = tamsin_learn::learner(&spec)?;
    let population = Population::new(Settings::new(1, records));
    let mut run = learner.run(1);
    run.read(population.stays_at(0).map(|stay| stay.rows).collect());
    let start = learner.start([1; 32])?;
    let train = || run.train(start.clone(), [2; 32], &Stop::default()).ok();
    let checkpoint = time("one pass", 7, train).ok_or("training failed")?;

    // No two members have the same number, or they would share their bytes.
    let hospital = |number: u32| -> Result<_, tamsin_learn::Error> {
        let mut tally = learner.tally();
        let mut shards = number * SHARDS..(number + 1) * SHARDS;
        shards.try_for_each(|shard| tally.insert(shard, &checkpoint))?;
        Ok(tally.parts([0; 32]))
    };
    let parts = (0..HOSPITALS)
        .map(hospital)
        .collect::<Result<Vec<_>, _>>()?;
    let combined = learner.combiner().combine(&Members::among(&parts, Some(0)));
    let model = combined.model.ok_or("there is no model")?;
    let served = combined
        .members
        .iter()
        .filter(|it| it.refusal.is_none())
        .count();
    let hours = population.held_out(0).rows;
    time(&format!("one risk from {served} members"), 500, || {
        model.risk(&hours[..24.min(hours.len())]).to_bits()
    });
    Ok(())
}
