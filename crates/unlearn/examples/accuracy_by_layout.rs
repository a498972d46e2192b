//! What small shards and many slices cost a learner, on labelled records of your own. A fifth of
//! the patients are held out, for each of three seeds. `tamsin plan` quotes these figures.
//!
//! `cargo run --release -p tamsin-unlearn --example accuracy_by_layout -- mlp icu-a.parquet icu-b.parquet`

use anyhow::{Context, Result};
use rayon::prelude::*;
use tamsin_protocol::{Digest, Layout, Pseudonym};
use tamsin_records::{Labels, Stay, read_file};
use tamsin_unlearn::{Inspection, TrainingPlan};

const SEEDS: u64 = 3;
/// The first is all the records pooled.
const SHARD_RECORDS: [u64; 6] = [u64::MAX, 300_000, 75_000, 15_000, 3000, 1200];
const SLICES: [u32; 3] = [1, 4, 50];

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let learner = arguments
        .next()
        .context("name a learner, and then files of records")?;
    let mut stays = Vec::new();
    for file in arguments {
        stays.extend(read_file(file.as_ref(), Labels::Required)?.stays);
    }
    println!("| records a shard | AUROC in {SLICES:?} slices |");
    for records in SHARD_RECORDS {
        let mean = |slices| {
            let aurocs = (0..SEEDS)
                .into_par_iter()
                .map(|seed| auroc(&learner, &stays, records, slices, seed));
            Ok(aurocs.sum::<Result<f64>>()? / SEEDS as f64)
        };
        println!(
            "| {records} | {:.1?} |",
            SLICES
                .into_par_iter()
                .map(mean)
                .collect::<Result<Vec<_>>>()?
        );
    }
    Ok(())
}

fn auroc(learner: &str, stays: &[Stay], shard_records: u64, slices: u32, seed: u64) -> Result<f64> {
    let pseudonym = |stay: &Stay| {
        let hash = Digest::of(
            "example token",
            &[&seed.to_le_bytes(), stay.patient.expose().as_bytes()],
        );
        Pseudonym(std::array::from_fn(|index| hash.0[index]))
    };
    let (held_out, training): (Vec<_>, Vec<_>) = stays
        .iter()
        .map(|stay| (pseudonym(stay), stay))
        .partition(|(pseudonym, _)| pseudonym.0[15] < 51);
    let records: u64 = training
        .iter()
        .map(|(_, stay)| stay.rows.len() as u64)
        .sum();
    let spec = tamsin_learn::default_spec(learner, seed)?;
    let layout = Layout {
        shards: (records / shard_records).max(1) as u32,
        slices,
    };
    let plan = TrainingPlan {
        learner: tamsin_learn::learner(&spec)?,
        spec,
        layout,
        budget: tamsin_protocol::Budget::WHOLE,
    };
    let contribution = Inspection::imagine(plan.clone(), training).contribution(|_| ())?;
    let model = plan
        .learner
        .combiner()
        .combine(&tamsin_learn::Members::alone(&contribution.parts))
        .model
        .ok_or_else(|| anyhow::anyhow!("there are no records"))?;
    let scored = held_out.iter().flat_map(|(_, stay)| {
        model
            .risks(&stay.rows)
            .into_iter()
            .zip(stay.rows.iter().map(|row| row.label == Some(true)))
    });
    Ok(100.0
        * tamsin_learn::metrics::areas(scored)
            .context("the held-out records need both labels")?
            .auroc)
}
