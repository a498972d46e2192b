//! How far each layout of `mlp` over the base lies below the same learner on all records pooled.
//! `tamsin plan` quotes these figures. Beside them it prints what the hospitals' own scores say.
//!
//! `cargo run --release -p tamsin-evaluation --example layout_gap -- --sign parity --seed 1`

mod scoring;
mod world;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use tamsin_evaluation::{Cohort, Settings, train_whole, weigh};
use tamsin_learn::blend::{self, between};
use tamsin_learn::{Learner, Members, Model, Stop, metrics};
use tamsin_protocol::{Layout, Parts};
use tamsin_records::{Row, Stay};
use tamsin_synth::Sign;

use self::world::{World, hash};

const WEIGHTS: [f64; 11] = [0.0, 0.02, 0.05, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1.0];

#[derive(Parser)]
struct Args {
    /// The sign that synthetic patients show
    #[arg(long, required_unless_present = "records")]
    sign: Option<Sign>,
    /// Or else files of labelled records, one for each kind of hospital
    #[arg(long, num_args = 1..)]
    records: Vec<PathBuf>,
    #[arg(long, default_value_t = 40)]
    hospitals: usize,
    /// How many of them have the sign in their records [default: all]
    #[arg(long)]
    with_sign: Option<usize>,
    /// How many times larger the largest synthetic hospital is than the smallest
    #[arg(long, default_value_t = 4.0)]
    skew: f32,
    /// Erase so many patients at each hospital first
    #[arg(long, default_value_t = 0)]
    erased: usize,
    /// The records of a synthetic hospital, on average
    #[arg(long, default_value_t = 300_000)]
    hospital_records: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_delimiter = ',', value_parser = layout, default_value = "1x1,2x1,4x1,20x1")]
    layouts: Vec<Layout>,
    /// Changes one of the learner's settings, such as width=64
    #[arg(long)]
    setting: Vec<toml::Table>,
    /// Leave out the yardstick, which takes longest
    #[arg(long)]
    no_pooled: bool,
    /// Train a single shard on all its patients, and so leave it unscored
    #[arg(long)]
    no_hold_out: bool,
}

fn layout(text: &str) -> Result<Layout> {
    let (shards, slices) = text.split_once('x').context("expected SHARDSxSLICES")?;
    Ok(Layout {
        shards: shards.parse()?,
        slices: slices.parse()?,
    })
}

fn main() -> Result<()> {
    let args = Args::parse();
    let hospitals = [args.hospitals, args.with_sign.unwrap_or(args.hospitals)];
    let mut world = match args.sign {
        Some(sign) => {
            World::synthetic(sign, hospitals, args.hospital_records, args.skew, args.seed)
        }
        None => World::real(&args.records, args.hospitals, args.seed)?,
    };
    for stays in &mut world.hospitals {
        stays.truncate(stays.len().saturating_sub(args.erased));
    }
    let mut spec = tamsin_learn::default_spec("mlp", args.seed)?;
    let mut settings: toml::Table = spec.settings.parse()?;
    settings.extend(args.setting.into_iter().flatten());
    spec.settings = settings.to_string();
    let members = tamsin_learn::learner(&spec)?;
    let learner = &*members;
    let base_spec = tamsin_learn::default_spec("ridge", args.seed)?;
    let base_spec = tamsin_learn::suited_to(args.hospitals, base_spec);
    let base = tamsin_learn::learner(&base_spec)?;

    let quarters = Layout {
        shards: 4,
        slices: 1,
    };
    let base_states = train(&*base, &world, quarters, false)?;
    let bases = contributions(&*base, &world, &base_states)?;
    let base_risks = risks(&world, |place| {
        serve(&*base, &Members::among(&bases, Some(place)))
    })?;
    let blended = &*blend::over(Arc::clone(&base), Arc::clone(&members));
    println!("AUROC at the weights {WEIGHTS:?}");
    let federated = || {
        for &layout in &args.layouts {
            let began = Instant::now();
            let holds_out = layout.shards == 1 && !args.no_hold_out;
            let states = train(learner, &world, layout, holds_out)?;
            let (all, training) = (contributions(learner, &world, &states)?, began.elapsed());
            let name = format!("{}x{}", layout.shards, layout.slices);
            let shared = risks(&world, |place| {
                serve(learner, &Members::among(&all, Some(place)))
            })?;
            report(&world, &format!("{name} shared"), &base_risks, &shared)?;
            let half = &all[..all.len().div_ceil(2)];
            let half = risks(&world, |_| serve(learner, &Members::among(half, None)))?;
            report(&world, &format!("{name} half"), &base_risks, &half)?;
            let home = risks(&world, |place| serve(learner, &Members::alone(&all[place])))?;
            report(&world, &format!("{name} home"), &base_risks, &home)?;
            if holds_out || layout.shards > 1 {
                let began = Instant::now();
                let hospitals = (&world.hospitals, &base_states, &states).into_par_iter();
                let hospitals = hospitals
                    .map(|(stays, base, members)| scoring::hospital(blended, stays, base, members));
                let hospitals = hospitals.collect::<Result<Vec<_>>>()?;
                let cost = began.elapsed().div_duration_f64(training);
                scoring::report(&name, &hospitals, cost);
            }
        }
        anyhow::Ok(())
    };
    if args.no_pooled {
        return federated();
    }
    // The yardstick is this model at its best weight.
    let pooled = || {
        let mut stays: Vec<&Stay> = world.hospitals.iter().flatten().collect();
        stays.sort_by_cached_key(|stay| hash(&stay.patient.expose()));
        let stays: Vec<&[Row]> = stays.iter().map(|stay| &stay.rows[..]).collect();
        let model = train_whole(learner, &stays)?;
        let members = risks(&world, |_| Ok(Arc::clone(&model)))?;
        report(&world, "pooled", &base_risks, &members)
    };
    let (pooled, federated) = rayon::join(pooled, federated);
    pooled.and(federated)
}

/// Each hospital's last checkpoint of each shard.
fn train(
    learner: &dyn Learner,
    world: &World,
    layout: Layout,
    holds_out: bool,
) -> Result<Vec<Vec<Vec<u8>>>> {
    let Layout { shards, slices } = layout;
    let train = |hospital: usize, stays: &[Stay], shard: u32| {
        let seed = |step: u32| hash(&(world.seed, hospital, shard, step));
        let (mut state, mut run) = (learner.start(seed(0))?, learner.run(slices));
        for slice in 0..slices {
            let cell = (shard * slices + slice) as usize;
            let is_dealt = |&(place, _): &(usize, &Stay)| {
                scoring::cell_of(place, stays, (shards * slices) as usize) == cell
                    && !(holds_out && scoring::is_held_out(place))
            };
            let dealt = stays.iter().enumerate().filter(is_dealt);
            run.read(dealt.map(|(_, stay)| stay.rows.clone()).collect());
            state = run.train(state, seed(slice + 1), &Stop::default())?;
        }
        Ok(state)
    };
    let hospitals = world.hospitals.par_iter().with_max_len(1).enumerate();
    hospitals
        .map(|(hospital, stays)| (0..shards).map(|it| train(hospital, stays, it)).collect())
        .collect()
}

/// What each hospital makes of its checkpoints.
fn contributions(learner: &dyn Learner, world: &World, all: &[Vec<Vec<u8>>]) -> Result<Vec<Parts>> {
    let contribute = |(hospital, states): (usize, &Vec<Vec<u8>>)| {
        let mut tally = learner.tally();
        for (shard, state) in (0..).zip(states) {
            tally.insert(shard, state)?;
        }
        Ok(tally.parts(hash(&(world.seed, hospital))))
    };
    all.iter().enumerate().map(contribute).collect()
}

fn serve(learner: &dyn Learner, members: &Members) -> Result<Arc<dyn Model>> {
    let combined = learner.combiner().combine(members);
    combined.model.context("there is nothing to serve")
}

/// The risks of all held-out hours, each by the model of the hospital that the patient came to.
fn risks(
    world: &World,
    model_at: impl Fn(usize) -> Result<Arc<dyn Model>> + Sync,
) -> Result<Vec<f64>> {
    let hospitals = (0..world.hospitals.len()).into_par_iter();
    let models = hospitals.map(&model_at).collect::<Result<Vec<_>>>()?;
    let stays = world.held_out.par_iter();
    let risks = stays.flat_map_iter(|(hospital, stay)| models[*hospital].risks(&stay.rows));
    Ok(risks.collect())
}

/// Prints the AUROC at each weight. If some patients are kept for that, it also prints the weight
/// that `tamsin model score` would suggest on them.
fn report(world: &World, name: &str, base: &[f64], members: &[f64]) -> Result<()> {
    let (choosing, judging) = world.held_out.split_at(world.stays_for_choosing);
    let first: usize = choosing.iter().map(|(_, stay)| stay.rows.len()).sum();
    let auroc = |weight| {
        let labels = judging.iter().flat_map(|(_, stay)| &stay.rows);
        let mixed = (first..base.len()).map(|row| between(base[row], members[row], weight));
        let areas = metrics::areas(mixed.zip(labels.map(|row| row.label == Some(true))));
        format!("{:.2}", areas.map_or(f64::NAN, |areas| 100.0 * areas.auroc))
    };
    let mut line = format!("{name:16} {}", WEIGHTS.map(auroc).join(" "));
    if !choosing.is_empty() {
        let mut cohort = Cohort::default();
        let stays = choosing.iter().map(|(_, stay)| stay.clone()).collect();
        cohort.add("all".into(), stays, |_| String::new());
        let settings = Settings {
            threshold: 0.03,
            resamples: 400,
        };
        let weighing = weigh(&cohort, &base[..first], &members[..first], settings);
        let suggested = weighing.context("nobody is septic")?.suggested_weight;
        line += &format!(" suggested {suggested} {}", auroc(suggested));
    }
    println!("{line}");
    Ok(())
}
