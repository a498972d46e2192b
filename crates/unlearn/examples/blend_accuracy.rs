//! What `mlp`'s members add to the base at their default settings, and what is left of that at the
//! worst moment of a storm, when every erasure has landed and nothing is retrained yet.
//!
//! `cargo run --release -p tamsin-unlearn --example blend_accuracy -- HOSPITALS SEEDS RECORDS`
//!
//! SEEDS is a list such as `1,2,3`. RECORDS is either some files of labelled records, one for each
//! kind of hospital, or the share of synthetic septic patients who show a sign that the base cannot
//! learn. A synthetic hospital has 300,000 records.

use anyhow::{Context, Result};
use rayon::prelude::*;
use tamsin_learn::blend::Bundle;
use tamsin_learn::{Learner, Members, Seed, Stop, metrics};
use tamsin_protocol::{Digest, Layout, Parts};
use tamsin_records::{Labels, Row, read_file};
use tamsin_synth::{Population, Settings};

/// Small shards, of which a storm leaves a few in service.
const LAYOUT: Layout = Layout {
    shards: 20,
    slices: 50,
};

/// A storm of 5,000 among the brief's patients erases about one in this many.
const ERASED_ONE_IN: usize = 50;
const SYNTHETIC_HELD_OUT: u32 = 4000;
/// Shares of the log-odds to try, besides the one that is served.
const SHARES: [f64; 6] = [0.02, 0.05, 0.1, 0.2, 0.35, 0.5];

type Stays = Vec<Vec<Row>>;

/// The first hospitals are of different kinds, and each is judged on its own kind's patients.
struct World {
    hospitals: Vec<Stays>,
    held_out: Vec<Stays>,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [hospitals, seeds, records @ ..] = &arguments[..] else {
        anyhow::bail!("give a number of hospitals, some seeds, and the records")
    };
    for seed in seeds.split(',') {
        let (hospitals, seed) = (hospitals.parse()?, seed.parse()?);
        let world = match records.first().context("there are no records")?.parse() {
            Ok(interaction) => synthetic(hospitals, seed, interaction),
            Err(_) => real(hospitals, seed, records)?,
        };
        measure(&world, seed)?;
    }
    Ok(())
}

fn synthetic(hospitals: usize, seed: u64, interaction: f32) -> World {
    let usual = Settings::new(hospitals, 300_000 * hospitals as u64);
    let population = Population::new(Settings {
        seed,
        interaction,
        ..usual
    });
    let stays = |hospital| population.stays_at(hospital).map(|it| it.rows).collect();
    let held_out = (0..SYNTHETIC_HELD_OUT).map(|number| population.held_out(number).rows);
    World {
        hospitals: (0..hospitals).into_par_iter().map(stays).collect(),
        held_out: vec![held_out.collect()],
    }
}

/// Holds out a quarter of each file, and deals the rest evenly to hospitals of that kind.
fn real(hospitals: usize, seed: u64, files: &[String]) -> Result<World> {
    let (mut dealt, mut held_out) = (vec![Stays::new(); hospitals], Vec::new());
    for (kind, file) in files.iter().enumerate() {
        let mut stays = read_file(file.as_ref(), Labels::Required)?.stays;
        stays.sort_by_cached_key(|stay| hash(&(seed, stay.patient.expose())));
        let mut stays = stays.into_iter().map(|stay| stay.rows);
        let quarter = stays.len() / 4;
        held_out.push(stays.by_ref().take(quarter).collect());
        let homes = (kind..hospitals).step_by(files.len()).cycle();
        homes.zip(stays).for_each(|(at, stay)| dealt[at].push(stay));
    }
    Ok(World {
        hospitals: dealt,
        held_out,
    })
}

fn hash(occasion: &impl std::fmt::Debug) -> Seed {
    Digest::of("example", &[format!("{occasion:?}").as_bytes()]).0
}

/// A hospital's contribution: settled, without members, and in the storm with its tainted members
/// dropped or else rolled back.
fn contribute(learner: &dyn Learner, stays: &Stays, seed: Seed) -> Result<[Parts; 4]> {
    let base = learner.base().context("the model spec has a base")?;
    let all: Vec<&[Row]> = stays.iter().map(Vec::as_slice).collect();
    let is_erased = |at: usize| usize::from(hash(&(seed, at))[0]) < 256 / ERASED_ONE_IN;
    let erased = Vec::from_iter((0..all.len()).filter(|&at| is_erased(at)).map(|at| all[at]));
    let before = base.train(base.start(seed)?, &all, seed)?;
    let subtraction = base.reversible().context("a base subtracts")?;
    let after = subtraction.update(before.clone(), &erased, &[])?;
    let base_parts = |checkpoint: &[u8]| {
        let mut tally = base.tally();
        tally.insert(0, checkpoint)?;
        anyhow::Ok(tally.parts(hash(&(seed, checkpoint == after))))
    };
    let (before, after) = (base_parts(&before)?, base_parts(&after)?);

    let Layout { shards, slices } = LAYOUT;
    let [mut whole, mut dropped, mut rolled_back] = [(); 3].map(|()| learner.tally());
    for shard in 0..shards {
        let (mut state, mut run) = (learner.start(hash(&(seed, shard)))?, learner.run(slices));
        let (mut clean, mut is_tainted) = (state.clone(), false);
        for slice in 0..slices {
            let cells = (shards * slices) as usize;
            let places = ((shard + shards * slice) as usize..all.len()).step_by(cells);
            is_tainted |= places.clone().any(is_erased);
            run.read(places.map(|at| stays[at].clone()).collect());
            state = run.train(state, hash(&(seed, shard, slice)), &Stop::default())?;
            if !is_tainted {
                clean.clone_from(&state);
            }
        }
        whole.insert(shard, &state)?;
        rolled_back.insert(shard, &clean)?;
        if !is_tainted {
            dropped.insert(shard, &state)?;
        }
    }
    let moments = [
        (&before, whole),
        (&before, learner.tally()),
        (&after, dropped),
        (&after, rolled_back),
    ];
    Ok(moments.map(|(base, tally)| {
        let (base, members) = (base.clone(), tally.parts(seed));
        Bundle {
            score: None,
            scarcity: None,
            base,
            members,
            shards,
        }
        .pack()
    }))
}

fn measure(world: &World, seed: u64) -> Result<()> {
    let spec = tamsin_learn::default_spec("mlp", seed)?;
    let (mut spec, _) = tamsin_learn::suited_to_shards(LAYOUT.shards, spec);
    let base = tamsin_learn::default_spec("ridge", seed)?;
    let base = tamsin_learn::suited_to(world.hospitals.len(), base);
    spec.base = Some(base.settings);
    let learner = tamsin_learn::learner(&spec)?;
    let contributions = (world.hospitals.par_iter().enumerate())
        .map(|(number, stays)| contribute(&*learner, stays, hash(&(seed, number))))
        .collect::<Result<Vec<_>>>()?;

    let log_odds = |moment: usize| {
        let all = Vec::from_iter(contributions.iter().map(|it| it[moment].clone()));
        let mut risks = Vec::new();
        for (place, stays) in world.held_out.iter().enumerate() {
            let combined = learner
                .combiner()
                .combine(&Members::among(&all, Some(place)));
            let model = combined.model.context("there are no records")?;
            risks.par_extend(stays.par_iter().flat_map_iter(|stay| model.risks(stay)));
        }
        anyhow::Ok(Vec::from_iter(
            risks.iter().map(|it| (it / (1.0 - it)).ln()),
        ))
    };
    let rows = world.held_out.iter().flatten().flatten();
    let labels = Vec::from_iter(rows.map(|row| row.label == Some(true)));
    let auroc = |scores: &[f64]| {
        let scored = scores.iter().copied().zip(labels.iter().copied());
        metrics::areas(scored).map_or(f64::NAN, |areas| 100.0 * areas.auroc)
    };
    let septic = labels.iter().filter(|&&it| it).count() as f64;
    let level = |scores: &[f64]| {
        scores
            .iter()
            .map(|it| 1.0 / (1.0 + (-it).exp()))
            .sum::<f64>()
            / septic
    };

    let (served, base) = (log_odds(0)?, log_odds(1)?);
    let (blending, shards) = (learner.blending(), LAYOUT.shards);
    let standing = |stays: &Stays| {
        blending.standing(stays.iter().map(Vec::len).sum::<usize>() as u64 / u64::from(shards))
    };
    let standings = world.hospitals.iter().map(standing);
    let share = blending.weight * standings.sum::<f64>() / world.hospitals.len() as f64;
    let share = share.min(blending.share_max);
    let gain = |scores: &[f64]| auroc(scores) - auroc(&base);
    let gain_at = |other: f64| {
        let rescaled = |(base, served): (&f64, &f64)| base + (served - base) * other / share;
        gain(&Vec::from_iter(base.iter().zip(&served).map(rescaled)))
    };
    println!(
        "seed {seed}: base {:.2}; served {:+.2} at a share near {share:.3}; in a storm {:+.2} if \
         dropped and {:+.2} if rolled back; predicted / observed {:.2}, and {:.2} for the base",
        auroc(&base),
        gain(&served),
        gain(&log_odds(2)?),
        gain(&log_odds(3)?),
        level(&served),
        level(&base),
    );
    println!("  at shares of {SHARES:?}: {:+.2?}", SHARES.map(gain_at));
    let estimates = (0..world.hospitals.len())
        .into_par_iter()
        .map(|place| estimate_gain(&*learner, &contributions, place, &world.hospitals[place]));
    let mut estimates = estimates.collect::<Result<Vec<_>>>()?;
    estimates.sort_by(f64::total_cmp);
    println!("  as each hospital would estimate it: {estimates:+.2?}");
    Ok(())
}

/// The points that the other hospitals' members add on the `stays` of the hospital at `place`. It
/// is the one test on unseen patients that a site could make by itself.
fn estimate_gain(
    learner: &dyn Learner,
    contributions: &[[Parts; 4]],
    place: usize,
    stays: &Stays,
) -> Result<f64> {
    let auroc = |with_members: bool| {
        let moment = |other: usize| usize::from(!with_members || other == place);
        let all = contributions.iter().enumerate();
        let all = Vec::from_iter(all.map(|(other, moments)| moments[moment(other)].clone()));
        let members = Members::among(&all, Some(place));
        let model = learner.combiner().combine(&members).model;
        let model = model.context("there are no records")?;
        let risks = stays.iter().flat_map(|stay| model.risks(stay));
        let labels = stays.iter().flatten().map(|row| row.label == Some(true));
        let areas = metrics::areas(risks.zip(labels));
        anyhow::Ok(areas.map_or(f64::NAN, |areas| 100.0 * areas.auroc))
    };
    Ok(auroc(true)? - auroc(false)?)
}
