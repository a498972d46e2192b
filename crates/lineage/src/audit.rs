//! Checking a site's claims against its disk, trusting no checkpoint and no index.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use parking_lot::Mutex;
use tamsin_protocol::{Digest, Layout, ShardHead, Token};

use crate::foreman::give_way;
use crate::trainer::Tools;
use crate::{Course, Error, Placement};

/// What retraining and a scan of the files gave. Loads or erasures during an audit may or may not show in it.
#[derive(Debug)]
pub struct Audit {
    /// The name of the recipe that was retrained.
    pub recipe: Digest,
    /// The layout that it was retrained under.
    pub layout: Layout,
    /// By shard, the checkpoint after each slice when trained from nothing, whatever the site keeps.
    pub shards: BTreeMap<u32, Vec<ShardHead>>,
    /// How many records that fed the learner.
    pub rows: u64,
    /// Every patient of whom any record file, the mirror's included, has a frame.
    pub tokens: BTreeSet<Token>,
    /// Bytes of the record files that are neither zeros nor part of an intact frame.
    pub stray_bytes: u64,
    /// The digest of every checkpoint file.
    pub checkpoints: BTreeSet<Digest>,
}

pub(crate) fn audit(
    tools: &Tools,
    course: &Course,
    shards: &[u32],
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Audit, Error> {
    if let Some(&shard) = shards.iter().find(|&&shard| shard >= course.layout.shards) {
        return Err(Error::NoSuchShard(shard));
    }
    let (queue, results) = (Mutex::new(shards.iter().copied()), Mutex::new(Vec::new()));
    let next = || queue.lock().next();
    thread::scope(|scope| {
        for _ in 0..tools.threads.min(shards.len()) {
            scope.spawn(|| {
                give_way();
                while let Some(shard) = next() {
                    let result = retrain(tools, course, shard, progress);
                    results.lock().push((shard, result));
                }
            });
        }
    });
    let (mut shards, mut rows) = (BTreeMap::new(), 0);
    for (shard, result) in results.into_inner() {
        let (heads, shard_rows) = result?;
        shards.insert(shard, heads);
        rows += shard_rows;
    }
    let (tokens, stray_bytes) = tools.store.survey()?;
    let (recipe, layout, checkpoints) = (course.recipe.name(), course.layout, tools.vault.survey()?);
    Ok(Audit { recipe, layout, shards, rows, tokens, stray_bytes, checkpoints })
}

fn retrain(
    tools: &Tools,
    course: &Course,
    shard: u32,
    progress: &dyn Fn(u64),
) -> Result<(Vec<ShardHead>, u64), Error> {
    let mut state = course.start(tools.site, shard)?;
    let (mut heads, mut shard_rows) = (Vec::new(), 0);
    for at in (0..course.layout.slices).map(|slice| Placement { shard, slice }) {
        let patients = tools.store.read_range(at.tokens(course.layout))?;
        let rows = patients.iter().map(|patient| u64::from(patient.summary.rows)).sum();
        state = course.train(tools.site, at, state, &patients)?;
        heads.push(ShardHead { slices: at.slice + 1, checkpoint: tools.secret.checkpoint_digest(&state) });
        shard_rows += rows;
        tools.count_trained(rows);
        progress(rows);
    }
    Ok((heads, shard_rows))
}
