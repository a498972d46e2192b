//! The AUROC of `trees` over the base at each weight, and the time that one core takes to train them.
//! `scripts/accuracy/trees_beside_lightgbm.py` gives the same patients to LightGBM.
//!
//! `cargo run --release -p tamsin-evaluation --example trees_gap -- --sign rhythm --hospitals 4`

#[path = "../layout_gap/world.rs"]
#[allow(dead_code, reason = "no patients are needed here to choose a weight")]
mod world;

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use tamsin_learn::blend::between;
use tamsin_learn::features::{DEFAULT_FEATURES, Features};
use tamsin_learn::{Learner, Members, Model, Stop, metrics, worth};
use tamsin_protocol::Parts;
use tamsin_records::Stay;
use tamsin_synth::Sign;

use self::world::{World, hash};

const WEIGHTS: [f64; 8] = [0.0, 0.1, 0.25, 0.35, 0.5, 0.6, 0.75, 1.0];

/// The largest synthetic hospital is this many times the smallest.
const SKEW: f32 = 4.0;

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
    /// The records of a synthetic hospital, on average
    #[arg(long, default_value_t = 300_000)]
    hospital_records: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// Settings to try, such as "depth=4,trees=100". Each occurrence gives one line
    #[arg(long, default_value = "")]
    variant: Vec<String>,
    /// Train nothing, and write the inputs instead: of every septic hour, and of one in N others
    #[arg(long, value_name = "N")]
    write_inputs: Option<u8>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let world = match args.sign {
        Some(sign) => World::synthetic(
            sign,
            [args.hospitals; 2],
            args.hospital_records,
            SKEW,
            args.seed,
        ),
        None => World::real(&args.records, args.hospitals, args.seed)?,
    };
    if let Some(one_in) = args.write_inputs {
        return write_inputs(&world, one_in);
    }
    let base = tamsin_learn::default_spec("ridge", args.seed)?;
    let base = tamsin_learn::learner(&tamsin_learn::suited_to(args.hospitals, base))?;
    let (bases, _) = train(&*base, &world, 1)?;
    let base_risks = risks(&world, |place| {
        serve(&*base, &Members::among(&bases, Some(place)))
    })?;
    println!("AUROC at the weights {WEIGHTS:?}, and at the default");
    for variant in &args.variant {
        let mut spec = tamsin_learn::default_spec("trees", args.seed)?;
        let mut settings: toml::Table = spec.settings.parse()?;
        settings.extend(variant.replace(',', "\n").parse::<toml::Table>()?);
        spec.settings = settings.to_string();
        let trees = tamsin_learn::learner(&spec)?;
        let (all, seconds) = train(&*trees, &world, args.shards)?;
        let tree_risks = risks(&world, |place| serve(&*trees, &Members::alone(&all[place])))?;
        let auroc = |share_at: &(dyn Fn(usize) -> f64 + Sync)| {
            let held_out = world.held_out.iter();
            let hours = held_out.flat_map(|(at, stay)| stay.rows.iter().map(move |row| (*at, row)));
            let mixed = hours.enumerate().map(|(hour, (at, row))| {
                let risk = between(base_risks[hour], tree_risks[hour], share_at(at));
                (risk, row.label == Some(true))
            });
            metrics::areas(mixed).map_or(f64::NAN, |areas| 100.0 * areas.auroc)
        };
        let share = |stays: &Vec<Stay>| {
            let records: usize = learned(stays, args.shards).map(|it| it.rows.len()).sum();
            (trees.blending()).settled_share((records / args.shards) as u64)
        };
        let shares = Vec::from_iter(world.hospitals.iter().map(share));
        let at_weight = |&weight: &f64| format!("{:.2} ", auroc(&|_| weight));
        let line: String = WEIGHTS.par_iter().map(at_weight).collect();
        let default = auroc(&|hospital| shares[hospital]);
        println!("{line}| {default:.2} | {seconds:.3} s a hospital | {variant}");
    }
    Ok(())
}

/// A hospital's only shard keeps some patients from its trees, as a site's does.
fn learned(stays: &[Stay], shards: usize) -> impl Iterator<Item = &Stay> {
    let is_learned = move |place| shards > 1 || !worth::is_held_out(place, place as u64);
    (stays.iter().enumerate()).filter_map(move |(place, stay)| is_learned(place).then_some(stay))
}

/// What each hospital contributes, and the mean time that it took from records to checkpoints.
fn train(learner: &dyn Learner, world: &World, shards: usize) -> Result<(Vec<Parts>, f64)> {
    let contribute = |(hospital, stays): (usize, &Vec<Stay>)| {
        let (mut tally, mut seconds) = (learner.tally(), 0.0);
        for shard in 0..shards {
            let stays = match learner.may_hold_out() {
                true => Vec::from_iter(learned(stays, shards)),
                false => Vec::from_iter(stays),
            };
            let dealt = stays.iter().skip(shard).step_by(shards);
            let dealt = dealt.map(|stay| stay.rows.clone()).collect();
            let (seed, began) = (hash(&(world.seed, hospital, shard)), Instant::now());
            let mut run = learner.run(1);
            run.read(dealt);
            let checkpoint = run.train(learner.start(seed)?, seed, &Stop::default())?;
            seconds += began.elapsed().as_secs_f64();
            tally.insert(shard as u32, &checkpoint)?;
        }
        Ok((tally.parts(hash(&(world.seed, hospital))), seconds))
    };
    let hospitals = world.hospitals.par_iter().with_max_len(1).enumerate();
    let all: Vec<(Parts, f64)> = hospitals.map(contribute).collect::<Result<_>>()?;
    let seconds = all.iter().map(|it| it.1).sum::<f64>() / all.len() as f64;
    Ok((all.into_iter().map(|it| it.0).collect(), seconds))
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

/// Writes little-endian floats: how many inputs there are, and then for each hour its hospital, its
/// stay's number (or -1 if it is held out), its label and its inputs.
fn write_inputs(world: &World, one_in: u8) -> Result<()> {
    let features = Features::parse(DEFAULT_FEATURES)?;
    let mut out = BufWriter::with_capacity(1 << 20, std::io::stdout().lock());
    out.write_all(&(features.width() as f32).to_le_bytes())?;
    let training = (world.hospitals.iter().enumerate())
        .flat_map(|(at, stays)| (0..).zip(stays).map(move |(number, it)| (at, number, it)));
    let held_out = world.held_out.iter().map(|(at, stay)| (*at, -1, stay));
    for (hospital, number, stay) in training.chain(held_out) {
        let (mut bytes, phase) = (Vec::new(), u32::from(hash(&(hospital, number))[0]));
        features.each(&stay.rows, |row, inputs| {
            let is_septic = row.label == Some(true);
            if number < 0 || is_septic || (phase + row.hour).is_multiple_of(one_in.into()) {
                let head = [hospital as f32, number as f32, f32::from(is_septic)];
                bytes.extend(head.iter().chain(inputs).flat_map(|it| it.to_le_bytes()));
            }
        });
        out.write_all(&bytes)?;
    }
    Ok(out.flush()?)
}
