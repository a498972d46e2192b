//! How long one shard of `mlp` takes on each number of cores, and the digest of its checkpoint.
//!
//! `cargo run --release -p tamsin-synth --example mlp_cores -- RECORDS WIDTH CORES...`

use std::error::Error;
use std::hash::{DefaultHasher, Hasher};
use std::time::Instant;

use tamsin_learn::Stop;
use tamsin_synth::{Population, Settings};

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|text| text.parse());
    let numbers: Vec<usize> = numbers.collect::<Result<_, _>>()?;
    let [records, width, ref cores @ ..] = numbers[..] else {
        return Err("give the records, the width, and some numbers of cores".into());
    };
    let mut spec = tamsin_learn::default_spec("mlp", 1)?;
    spec.settings = spec
        .settings
        .replace("width = 64", &format!("width = {width}"));
    let learner = tamsin_learn::learner(&spec)?;
    let population = Population::new(Settings::new(1, records as u64));
    let mut run = learner.run(1);
    run.read(population.stays_at(0).map(|stay| stay.rows).collect());
    for &cores in cores {
        run.use_cores(cores);
        let (began, mut digest) = (Instant::now(), DefaultHasher::new());
        digest.write(&run.train(learner.start([1; 32])?, [2; 32], &Stop::default())?);
        println!(
            "width {width} on {cores} cores: {:.2?}, {:016x}",
            began.elapsed(),
            digest.finish()
        );
    }
    Ok(())
}
