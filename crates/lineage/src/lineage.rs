//! One course's checkpoints: their trainer, its failures, and the contribution made of them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use tamsin_learn::Tally;
use tamsin_protocol::{Contribution, Digest, Manifest, Retirement, ShardHead, Token};

use crate::amend::Amend;
use crate::checkpoint::{Body, Checkpoint, Leftovers};
use crate::replay::Replay;
use crate::retry::Setback;
use crate::schedule::Ticket;
use crate::trainer::{Before, Change, Job, Outlook, Tools, Trainer, Urgency};
use crate::{Course, Error, Keep, Placement, ShardState, ShardStatus};

/// Tells lineages apart for as long as the workshop is open.
pub(crate) type LineageId = u64;

const OUT_OF_SERVICE: ShardHead = ShardHead { slices: 0, checkpoint: Digest([0; 32]) };

/// The learner's running combination of shards, and the checkpoint that each has in it.
struct Tallied {
    tally: Box<dyn Tally>,
    members: Vec<Option<Checkpoint>>,
}

pub(crate) struct Lineage {
    pub id: LineageId,
    pub course: Course,
    pub trainer: Box<dyn Trainer>,
    /// Jobs whose result has not been collected.
    pub jobs: usize,
    tools: Arc<Tools>,
    setbacks: BTreeMap<u32, Setback>,
    /// Shards that have never been trained to the end.
    unfinished: Vec<u32>,
    /// Whether it has ever had a checkpoint with a record in it.
    has_learned: bool,
    /// Only while the lineage contributes.
    tallied: Option<Tallied>,
    /// The heads of the last contribution.
    contributed: Vec<ShardHead>,
    /// By shard, the patients who are new since its last job ended, and so are in none of its checkpoints.
    untrained: BTreeMap<u32, HashSet<Token>>,
    /// New patients who are not in the last contribution, if there is one.
    uncontributed: HashSet<Token>,
}

impl Lineage {
    pub fn new(
        id: LineageId,
        tools: Arc<Tools>,
        course: Course,
        keep: Keep,
        leftovers: &mut Leftovers,
    ) -> Self {
        let trainer: Box<dyn Trainer> = match (keep, course.learner.reversible()) {
            (Keep::Head, Some(_)) => Box::new(Amend::new(tools.clone(), course.clone(), leftovers)),
            _ => Box::new(Replay::new(tools.clone(), course.clone(), leftovers)),
        };
        let (setbacks, unfinished, has_learned, contributed, untrained, uncontributed) = Default::default();
        let mut lineage = Self {
            id,
            course,
            trainer,
            jobs: 0,
            tools,
            setbacks,
            unfinished,
            has_learned,
            tallied: None,
            contributed,
            untrained,
            uncontributed,
        };
        lineage.unfinished = lineage.shards().filter(|&shard| !lineage.serves_all_of(shard)).collect();
        lineage.has_learned = lineage.rows_serving() > 0;
        lineage
    }

    /// Has the checkpoints follow a patient's new records.
    pub fn load(&mut self, change: &Change) {
        if matches!(change.before, Before::Nothing) {
            let shard = Placement::of(change.token, self.course.layout).shard;
            self.untrained.entry(shard).or_default().insert(change.token);
            self.uncontributed.extend((!self.contributed.is_empty()).then_some(change.token));
        }
        self.trainer.load(change);
    }

    /// Takes patients of one shard out of the lineage. Also says whether `ticket` must wait for retraining;
    /// if not, the replacements are filled in.
    pub fn erase(&mut self, changes: &[Change], ticket: Ticket) -> (Retirement, bool) {
        let layout = self.course.layout;
        let first = changes.iter().map(|change| Placement::of(change.token, layout)).min();
        let Placement { shard, slice } = first.expect("a ticket is for one patient at least");
        let (retired, replacements) = Default::default();
        let mut retirement =
            Retirement { recipe: self.course.recipe.name(), layout, shard, retired, replacements };
        let held = changes.iter().any(|change| !matches!(change.before, Before::Nothing));
        if !held && self.serves_all_of(shard) {
            let chain = self.trainer.chain(shard).into_iter().filter(|link| link.slice >= slice);
            retirement
                .replacements
                .extend(chain.map(|link| ShardHead { slices: link.slice + 1, checkpoint: link.digest }));
            return (retirement, false);
        }
        retirement.retired = self.trainer.erase(shard, changes, Some(ticket));
        let was_contributed = held && !changes.iter().all(|it| self.uncontributed.contains(&it.token));
        let contributed =
            self.contributed.get(shard as usize).filter(|head| was_contributed && head.slices > slice);
        retirement.retired.extend(contributed.filter(|head| !retirement.retired.contains(head)));
        if self.untrained.get(&shard).is_some_and(|new| changes.iter().all(|it| new.contains(&it.token))) {
            retirement.retired.clear();
        }
        if let Some(setback) = self.setbacks.get_mut(&shard) {
            setback.retry_at = Instant::now();
        }
        (retirement, true)
    }

    pub fn next_job(&mut self, urgency: Urgency, now: Instant) -> Option<Job> {
        let ready = |shard| self.setbacks.get(&shard).is_none_or(|setback| setback.retry_at <= now);
        self.trainer.next_job(urgency, &ready).inspect(|_| self.jobs += 1)
    }

    /// Takes in the jobs that have ended. Returns the erasures that they retrained, with their replacements.
    ///
    /// A candidate whose learner does not run at this site has nothing to forget, so it holds up no erasure.
    pub fn collect(&mut self, is_contributing: bool) -> Vec<(Ticket, Vec<ShardHead>)> {
        let mut cleared = Vec::new();
        while let Some(ended) = self.trainer.collect() {
            self.jobs -= 1;
            self.untrained.remove(&ended.shard);
            cleared.extend(ended.cleared);
            self.has_learned |= self.trainer.serving(ended.shard).is_some_and(|head| head.ancestry.rows > 0);
            if ended.result.is_err() && !self.has_learned && !is_contributing {
                cleared
                    .extend(self.trainer.release(ended.shard).into_iter().map(|ticket| (ticket, Vec::new())));
            }
            match ended.result {
                Ok(()) => drop(self.setbacks.remove(&ended.shard)),
                Err(error) => self.set_back(ended.shard, &error),
            }
            if self.serves_all_of(ended.shard) {
                self.unfinished.retain(|&shard| shard != ended.shard);
                // The tally would otherwise keep the old head's file until the next contribution.
                let member =
                    self.tallied.as_ref().and_then(|tallied| tallied.members[ended.shard as usize].as_ref());
                if member.is_some_and(|member| matches!(member.body, Body::Disk(_))) {
                    self.update_tally(ended.shard);
                }
            }
        }
        cleared
    }

    /// Combines what each shard can serve now. Afterwards the tally holds no other checkpoint.
    pub fn contribute(&mut self) -> Contribution {
        while !self.shards().all(|shard| self.update_tally(shard)) {}
        self.contributed = self.heads().collect();
        let shard_of = |token| Placement::of(token, self.course.layout).shard;
        self.uncontributed.retain(|&token| !self.trainer.may_have_seen(shard_of(token), token));
        let noise = self.tools.secret.noise(&self.contributed);
        let manifest = Manifest {
            recipe: self.course.recipe.name(),
            shards: self.contributed.clone(),
            rows_serving: self.rows_serving(),
            rows_held: self.tools.store.index.read().rows,
        };
        Contribution {
            manifest,
            parts: self.tallied.as_ref().expect("it was just updated").tally.parts(noise),
        }
    }

    /// Lets go of what only a contributing lineage needs.
    pub fn stop_contributing(&mut self) {
        self.tallied = None;
        self.contributed.clear();
    }

    /// Whether a contribution would differ from the last.
    pub fn has_news(&self) -> bool {
        !self.heads().eq(self.contributed.iter().copied())
    }

    /// Whether each shard has been trained to the end, if only once.
    pub fn is_whole(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn rows_serving(&self) -> u64 {
        self.shards().filter_map(|shard| self.trainer.serving(shard)).map(|head| head.ancestry.rows).sum()
    }

    /// A shard that is failing is not waited for: it drops out of service instead.
    pub fn outlook(&self) -> Outlook {
        self.trainer.outlook(&|shard| !self.setbacks.contains_key(&shard))
    }

    /// Moments at which work may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Instant> {
        self.setbacks.values().map(|setback| setback.retry_at).chain(self.trainer.saves())
    }

    pub fn is_idle(&self) -> bool {
        self.jobs == 0 && self.trainer.is_current() && self.trainer.saves().is_empty()
    }

    pub fn trouble(&self) -> Option<String> {
        self.setbacks.first_key_value().map(|(shard, setback)| format!("shard {shard}: {}", setback.reason))
    }

    pub fn shard_statuses(&self) -> Vec<ShardStatus> {
        let status = |shard| {
            let (slices, rows) =
                self.trainer.serving(shard).map_or((0, 0), |head| (head.ancestry.slices, head.ancestry.rows));
            let state = match (self.serves_all_of(shard), self.trainer.is_training(shard)) {
                (true, _) => ShardState::Serving,
                (false, true) => ShardState::Retraining,
                (false, false) => ShardState::RolledBack,
            };
            ShardStatus { state, slices, rows, replays: self.trainer.replays(shard) }
        };
        self.shards().map(status).collect()
    }

    fn shards(&self) -> std::ops::Range<u32> {
        0..self.course.layout.shards
    }

    fn heads(&self) -> impl Iterator<Item = ShardHead> {
        self.shards().map(|shard| self.trainer.serving(shard).map_or(OUT_OF_SERVICE, Checkpoint::head))
    }

    fn serves_all_of(&self, shard: u32) -> bool {
        self.trainer.serving(shard).is_some_and(|head| head.ancestry.slices == self.course.layout.slices)
    }

    fn set_back(&mut self, shard: u32, error: &Error) {
        let setback = Setback::after(self.setbacks.remove(&shard), error);
        self.setbacks.insert(shard, setback);
    }

    /// Brings one shard's place in the tally up to date. False if a checkpoint could not be used; the shard
    /// has then fallen back on an earlier one, or the tally has been dropped to be made again.
    fn update_tally(&mut self, shard: u32) -> bool {
        let Tallied { tally, members } = self.tallied.get_or_insert_with(|| Tallied {
            tally: self.course.learner.tally(),
            members: vec![None; self.course.layout.shards as usize],
        });
        // A shard that has seen no record has nothing to say.
        let wanted = self.trainer.serving(shard).filter(|head| head.ancestry.rows > 0);
        let member = &mut members[shard as usize];
        if member.as_ref().map(|member| member.digest) != wanted.map(|wanted| wanted.digest) {
            if let Some(Err(error)) =
                member.take().map(|old| Ok::<_, Error>(tally.remove(shard, &old.state()?)?))
            {
                tracing::warn!(%error, shard, "tallying the shards afresh");
                self.tallied = None;
                return false;
            }
            if let Some(Err(error)) = wanted.map(|new| Ok(tally.insert(shard, &new.state()?)?)) {
                self.tallied.take_if(|_| matches!(error, Error::Learner(_)));
                self.trainer.lose(shard);
                self.set_back(shard, &error);
                return false;
            }
        }
        *member = wanted.cloned();
        true
    }
}
