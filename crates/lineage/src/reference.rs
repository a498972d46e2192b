//! What a site would contribute if it trained some records from nothing, worked out in memory.
//!
//! It shares the seeds and the order of training with the workshop, and none of its files or bookkeeping.

use std::collections::BTreeMap;

use tamsin_protocol::{Contribution, Manifest, ShardHead, SiteId, Token};
use tamsin_records::{Row, Stay};

use crate::keys::Secret;
use crate::{Course, Error, Placement};

impl Course {
    /// The contribution of a settled site that holds exactly these stays. `progress` is told each slice's rows.
    pub fn retrain<'a>(
        &self,
        site: SiteId,
        secret: [u8; 32],
        stays: impl IntoIterator<Item = (Token, &'a Stay)>,
        progress: impl Fn(u64),
    ) -> Result<Contribution, Error> {
        let secret = Secret(secret);
        let mut patients = BTreeMap::<Token, BTreeMap<u128, &[Row]>>::new();
        for (token, stay) in stays {
            patients.entry(token).or_default().insert(secret.encounter(token, &stay.encounter), &stay.rows);
        }
        let (mut tally, mut shards, mut rows) = (self.learner.tally(), Vec::new(), 0);
        for shard in 0..self.layout.shards {
            let (mut state, rows_before) = (self.start(site, shard)?, rows);
            for at in (0..self.layout.slices).map(|slice| Placement { shard, slice }) {
                let charts = patients.range(at.tokens(self.layout)).map(|(_, chart)| chart);
                let stays: Vec<&[Row]> = charts.flat_map(BTreeMap::values).copied().collect();
                state = self.train_stays(site, at, state, &stays)?;
                let slice_rows = stays.iter().map(|stay| stay.len() as u64).sum();
                rows += slice_rows;
                progress(slice_rows);
            }
            if rows > rows_before {
                tally.insert(shard, &state)?;
            }
            shards
                .push(ShardHead { slices: self.layout.slices, checkpoint: secret.checkpoint_digest(&state) });
        }
        let parts = tally.parts(secret.noise(&shards));
        let manifest = Manifest { recipe: self.recipe.name(), shards, rows_serving: rows, rows_held: rows };
        Ok(Contribution { manifest, parts })
    }
}
