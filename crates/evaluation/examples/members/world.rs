//! Patients dealt to hospitals, and the steps that every measurement takes with them.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rayon::prelude::*;
use tamsin_learn::ridge::Inspector;
use tamsin_learn::{Learner, Members, Model, Tally, metrics};
use tamsin_protocol::{Digest, ModelSpec, Parts};
use tamsin_records::{Labels, Row, Stay, read_file};
use tamsin_synth::{Population, Settings};

pub type Stays<'a> = Vec<&'a [Row]>;

pub enum Records {
    /// The stays of each kind of hospital.
    Kinds(Vec<Vec<Stay>>),
    /// Hospitals that are already dealt, and held-out stays.
    Synthetic(Vec<Vec<Stay>>, Vec<Stay>),
}

/// A federation, and for each kind of hospital some stays that it has not seen.
pub struct World<'a> {
    /// The kinds take turns.
    pub hospitals: Vec<Stays<'a>>,
    pub held_out: Vec<Stays<'a>>,
    pub seed: u64,
}

impl Records {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        if paths.is_empty() {
            return Ok(Self::synthetic(40, 12_000_000, 20_000));
        }
        let read = |path: &PathBuf| Ok(read_file(path, Labels::Required)?.stays);
        paths
            .iter()
            .map(read)
            .collect::<Result<_>>()
            .map(Self::Kinds)
    }

    pub fn synthetic(hospitals: usize, records: u64, held_out: u32) -> Self {
        let population = Population::new(Settings::new(hospitals, records));
        let hospital = |number| population.stays_at(number).collect();
        Self::Synthetic(
            (0..hospitals).into_par_iter().map(hospital).collect(),
            (0..held_out).map(|n| population.held_out(n)).collect(),
        )
    }

    /// Holds out a quarter of each kind, and deals the rest to hospitals of that kind.
    pub fn deal(&self, hospitals: usize, skew: f64, seed: u64) -> World<'_> {
        let (hospitals, held_out) = match self {
            Self::Synthetic(hospitals, held_out) => (
                hospitals
                    .iter()
                    .map(|stays| shuffled(stays, seed))
                    .collect(),
                vec![shuffled(held_out, seed)],
            ),
            Self::Kinds(kinds) => {
                let mut left: Vec<_> = kinds.iter().map(|stays| shuffled(stays, seed)).collect();
                let quarter = left
                    .iter_mut()
                    .map(|left| left.split_off(left.len() * 3 / 4));
                let held_out = quarter.collect();
                let of_a_kind = hospitals / kinds.len();
                let size = |rank: usize| skew.powf(rank as f64 / (of_a_kind - 1).max(1) as f64);
                let mut dealt = Vec::new();
                for rank in 0..of_a_kind {
                    let kept = 1.0 - size(rank) / (rank..of_a_kind).map(size).sum::<f64>();
                    for left in &mut left {
                        dealt.push(left.split_off((left.len() as f64 * kept) as usize));
                    }
                }
                (dealt, held_out)
            }
        };
        World {
            hospitals,
            held_out,
            seed,
        }
    }
}

pub fn shuffled(stays: &[Stay], seed: u64) -> Stays<'_> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut stays: Stays = stays.iter().map(|stay| &stay.rows[..]).collect();
    stays.sort_by_cached_key(|_| random.next_u64());
    stays
}

pub struct Lab {
    pub spec: ModelSpec,
    pub learner: Arc<dyn Learner>,
    pub inspector: Inspector,
}

impl Lab {
    pub fn new(spec: ModelSpec) -> Result<Self> {
        Ok(Self {
            learner: tamsin_learn::learner(&spec)?,
            inspector: Inspector::new(&spec)?,
            spec,
        })
    }

    pub fn train(&self, stays: &[&[Row]]) -> Result<Vec<u8>> {
        Ok((self.learner).train(self.learner.start([0; 32])?, stays, [0; 32])?)
    }

    pub fn tally(&self, checkpoints: &[&[u8]]) -> Result<Box<dyn Tally>> {
        let mut tally = self.learner.tally();
        for (shard, checkpoint) in (0..).zip(checkpoints) {
            tally.insert(shard, checkpoint)?;
        }
        Ok(tally)
    }

    /// Each hospital's members, without its first `erased` stays.
    pub fn members(&self, world: &World, erased: usize) -> Result<Vec<Parts>> {
        let members = |(number, stays): (usize, &Stays)| {
            let noise = noise(&[world.seed as usize, number, erased]);
            Ok(self.tally(&[&self.train(&stays[erased..])?])?.parts(noise))
        };
        world
            .hospitals
            .par_iter()
            .enumerate()
            .map(members)
            .collect()
    }

    pub fn combine(&self, members: &Members) -> Result<Arc<dyn Model>> {
        let combined = self.learner.combiner().combine(members);
        combined.model.context("there is nothing to serve")
    }
}

pub fn noise(occasion: &[usize]) -> [u8; 32] {
    Digest::of("members", &[format!("{occasion:?}").as_bytes()]).0
}

/// A model's risk for each hour of some stays, and whether the hour was septic.
pub struct Risks(pub Vec<(f64, bool)>);

impl Risks {
    pub fn new(model: &dyn Model, stays: &[&[Row]]) -> Self {
        let scored = stays.par_iter().flat_map_iter(|stay| {
            let labels = stay.iter().map(|row| row.label == Some(true));
            model.risks(stay).into_iter().zip(labels)
        });
        Self(scored.collect())
    }

    /// In points.
    pub fn auroc(&self) -> f64 {
        metrics::areas(self.0.iter().copied()).map_or(f64::NAN, |areas| 100.0 * areas.auroc)
    }

    pub fn predicted_over_observed(&self) -> f64 {
        let septic = self.0.iter().filter(|(_, septic)| *septic).count();
        self.0.iter().map(|(risk, _)| risk).sum::<f64>() / septic as f64
    }
}

pub fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let values: Vec<f64> = values.into_iter().collect();
    values.iter().sum::<f64>() / values.len() as f64
}

pub fn spread(values: impl Iterator<Item = f64> + Clone) -> String {
    let least = values.clone().fold(f64::INFINITY, f64::min);
    let most = values.clone().fold(f64::NEG_INFINITY, f64::max);
    format!("{:.2} ({least:.2} to {most:.2})", mean(values))
}
