//! A site's disk and its training. The workshop does what its contract allows and no more: it may
//! finish and report a run that a newer order has already made stale.

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::{Contribution, Digest, Holding, Manifest, Purge, ShardHead, Token, site};

use crate::Patients;
use crate::journal::Journal;

/// What survives a crash, and what a backup copies.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    records: BTreeMap<Token, Holding>,
    /// Whose records those are.
    pub held: Patients,
    /// Whom its checkpoints saw.
    pub trained: Patients,
    pub journal: Journal,
}

impl Disk {
    /// Everyone of whom any file has a trace.
    pub fn traces(&self) -> Patients {
        self.held | self.trained
    }
}

impl site::Disk for Disk {
    fn holdings(&self) -> Vec<(Token, Holding)> {
        self.records.iter().map(|(&token, &holding)| (token, holding)).collect()
    }

    fn holding(&self, token: Token) -> Option<Holding> {
        self.records.get(&token).copied()
    }
}

pub(crate) enum Report {
    Contribution(u64, Arc<Contribution>),
    Purged(Vec<Purge>),
}

/// A retrain, with what it knew when it began.
struct Run {
    recipe: Digest,
    order: u64,
    reads: Patients,
    purges: Patients,
}

#[derive(Default)]
pub(crate) struct Workshop {
    recipe: Option<Digest>,
    order: u64,
    suppressed: Patients,
    unpurged: Patients,
    /// Whether anything has changed since the last run began.
    dirty: bool,
    run: Option<Run>,
    /// The newest order reported, and the patients of all orders up to it.
    reported: (u64, Patients),
}

impl Workshop {
    pub fn follow(&mut self, recipe: Digest) {
        self.dirty |= self.recipe.replace(recipe) != Some(recipe);
    }

    pub fn erase(&mut self, order: u64, patients: Patients) {
        (self.order, self.dirty) = (order, true);
        self.suppressed |= patients;
        self.unpurged |= patients;
    }

    /// Stores each patient's one record, and returns what the disk now holds of them.
    pub fn load(
        &mut self,
        disk: &mut Disk,
        enrolled: Vec<(Token, Option<Holding>)>,
    ) -> Vec<(Token, Holding)> {
        let mut holdings = Vec::new();
        for (token, confirmed) in enrolled.into_iter().filter(|(token, _)| !self.suppressed.has(*token)) {
            let after = &[RowHash { stay: 1, hour: 1, hash: 1 }];
            let load = Load { run: 0, confirmed, last: None, before: &[], after, write_off: false };
            holdings.push((token, *disk.records.entry(token).or_insert(load.holding().0)));
        }
        disk.held |= holdings.iter().map(|&(token, _)| token).collect();
        self.dirty = true;
        holdings
    }

    /// Contributes at once from checkpoints that saw nobody erased: `kept` says how far back they are.
    pub fn roll_back(&mut self, disk: &Disk, kept: Patients) -> Option<Report> {
        self.reported = (self.order, self.suppressed);
        let recipe = self.recipe.filter(|_| !self.is_idle())?;
        Some(self.contribute(recipe, disk.trained & kept))
    }

    /// Begins a run if one is due.
    pub fn begin(&mut self, disk: &Disk) -> bool {
        let due = self.dirty && self.order > 0 && self.run.is_none();
        let Some(recipe) = self.recipe.filter(|_| due) else { return false };
        let purges = std::mem::take(&mut self.unpurged);
        self.run = Some(Run { recipe, order: self.order, reads: disk.held - self.suppressed, purges });
        self.dirty = false;
        true
    }

    pub fn finish(&mut self, disk: &mut Disk) -> Vec<Report> {
        let Run { recipe, order, reads, purges } = self.run.take().expect("only a run that began finishes");
        disk.records.retain(|&token, _| !purges.has(token));
        disk.held -= purges;
        disk.trained = reads;
        self.reported.0 = self.reported.0.max(order);
        let purge = Purge { tokens: purges.tokens().collect(), retirements: Vec::new() };
        let purged = (!purges.is_empty()).then(|| Report::Purged(vec![purge]));
        [self.contribute(recipe, reads)].into_iter().chain(purged).collect()
    }

    pub fn has_purged(&self, disk: &Disk) -> bool {
        self.order > 0 && (disk.held & self.suppressed).is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.dirty && self.run.is_none()
    }

    fn contribute(&self, recipe: Digest, model: Patients) -> Report {
        let (order, erased) = self.reported;
        let model = model - erased;
        let rows = u64::from(model.0.count_ones());
        let shards = vec![ShardHead { slices: 1, checkpoint: Digest::default() }];
        let manifest = Manifest { recipe, shards, rows_serving: rows, rows_held: rows };
        Report::Contribution(order, Arc::new(Contribution { manifest, parts: model.to_model() }))
    }
}
