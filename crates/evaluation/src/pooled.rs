//! The yardstick for a learner that trains in steps: all records in one shard, for as long as that
//! helps.

use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rayon::prelude::*;
use tamsin_learn::{Error, Learner, Members, Model, Seed, metrics};
use tamsin_records::Row;

/// One stay in this many, up to a limit, is kept from training to tell when to stop.
const VALIDATION_ONE_IN: usize = 10;
const VALIDATION_STAYS_MAX: usize = 5_000;

/// The model is tried after each portion. Training stops once this many in a row have brought no
/// better AUROC.
const PATIENCE_PORTIONS: usize = 15;
const PORTION_STAYS: usize = 2_500;
const PORTIONS_MAX: usize = 1_000;

/// The best model on the way, or the one that the learner's own settings give if that is better.
/// `stays` should be in no meaningful order; `progress` is told the rows of each portion.
pub fn train_pooled(
    learner: &dyn Learner,
    stays: &[&[Row]],
    progress: impl Fn(u64),
) -> Result<Arc<dyn Model>, Error> {
    let (validation, training) = split(stays);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut seed = || std::array::from_fn(|_| random.next_u32() as u8);
    let mut checkpoint = learner.start(seed())?;
    let (mut best, mut best_auroc, mut since_best) = (None, f64::MIN, 0);
    for portion in training.chunks(PORTION_STAYS).cycle().take(PORTIONS_MAX) {
        checkpoint = learner.train(checkpoint, portion, seed())?;
        progress(portion.iter().map(|stay| stay.len() as u64).sum());
        let Some(model) = model_of(learner, &checkpoint, seed())? else {
            continue;
        };
        let auroc = auroc_of(&*model, &validation)?;
        since_best += 1;
        if auroc > best_auroc {
            (best, best_auroc, since_best) = (Some(model), auroc, 0);
        } else if since_best == PATIENCE_PORTIONS {
            break;
        }
    }
    // Stopping early misses a pattern that a network finds only after a long time without progress.
    let unstopped = train_whole(learner, &training)?;
    let unstopped_auroc = auroc_of(&*unstopped, &validation)?;
    Ok(best
        .filter(|_| best_auroc >= unstopped_auroc)
        .unwrap_or(unstopped))
}

fn auroc_of(model: &dyn Model, stays: &[&[Row]]) -> Result<f64, Error> {
    let scored = stays.par_iter().flat_map_iter(|stay| {
        let labels = stay.iter().map(|row| row.label == Some(true));
        model.risks(stay).into_iter().zip(labels)
    });
    let areas = metrics::areas(scored.collect::<Vec<_>>());
    let too_few = || Error::Training("too few septic patients to tell when to stop".into());
    Ok(areas.ok_or_else(too_few)?.auroc)
}

/// The model of one unsliced shard, for a learner that decides for itself how long to train. Trees,
/// for one, would grow a whole forest on each portion of [`train_pooled`].
pub fn train_whole(learner: &dyn Learner, stays: &[&[Row]]) -> Result<Arc<dyn Model>, Error> {
    let checkpoint = learner.train(learner.start([1; 32])?, stays, [2; 32])?;
    model_of(learner, &checkpoint, [3; 32])?
        .ok_or_else(|| Error::Training("there are no records to pool".into()))
}

fn model_of(
    learner: &dyn Learner,
    checkpoint: &[u8],
    noise: Seed,
) -> Result<Option<Arc<dyn Model>>, Error> {
    let mut tally = learner.tally();
    tally.insert(0, checkpoint)?;
    let parts = tally.parts(noise);
    Ok(learner.combiner().combine(&Members::alone(&parts)).model)
}

type Stays<'a> = Vec<&'a [Row]>;

/// The stays for validation, and the rest. Septic ones are counted apart, so that even a few give
/// it one.
fn split<'a>(stays: &[&'a [Row]]) -> (Stays<'a>, Stays<'a>) {
    let one_in = VALIDATION_ONE_IN.max(stays.len() / VALIDATION_STAYS_MAX);
    let mut counts = [0; 2];
    stays.iter().partition(|stay| {
        let count = &mut counts[usize::from(stay.iter().any(|row| row.label == Some(true)))];
        *count += 1;
        *count % one_in == 1
    })
}
