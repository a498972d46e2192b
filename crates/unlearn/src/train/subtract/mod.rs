//! Training that keeps only each shard's last checkpoint, its head, for learners whose checkpoint
//! is a sum.
//!
//! An erasure subtracts the patient's own stays and a load adds them, so neither costs more than
//! the rows it concerns. The head has the name and bytes that replaying every slice would have
//! given it.

mod shard;
mod update;

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::Pseudonym;

use self::shard::{InFlight, Shard};
use self::update::update;
use self::update::{Edit, Head, contents_after};
use super::replay_queue::PendingId;
use super::trainer::{Before, Change, Ended, Made, Outlook, Task, Trainer, Urgency};
use crate::Timestamp;
use crate::checkpoint::store::Recovered;
use crate::checkpoint::{Body, Checkpoint};
use crate::error::Error;
use crate::placement::Placement;
use crate::resources::Resources;
use crate::status::ChainEntry;
use crate::training_plan::{Ancestry, TrainingPlan};

/// Loads are added in portions of about this many rows, since an erasure may have to wait for one.
const PORTION_ROWS: u32 = 4096;
/// A job with more patients than this takes long enough to delay a prediction, so it gives way to
/// them.
const BRIEF_EDITS: usize = 4;
/// How much of one lineage's heads may wait in memory, instead of going to their files at once.
const MEMORY_BUDGET_BYTES: u64 = 32 << 20;
/// A head from an earlier process that is shorter than this stays in its file, since reading it again
/// costs next to nothing.
const SHORT_HEAD_BYTES: u64 = 64 << 10;
/// How long a head must go unchanged before it is written. A restart has no use for the file of a
/// head that has changed since.
const SAVE_DELAY: Duration = Duration::from_millis(200);
/// The same after an erasure, which should be complete before its holders begin to write.
const SAVE_DELAY_AFTER_ERASURE: Duration = Duration::from_millis(500);

pub(crate) struct Subtract {
    resources: Arc<Resources>,
    plan: TrainingPlan,
    shards: Vec<Shard>,
    turns: u64,
}

impl Subtract {
    pub fn new(resources: Arc<Resources>, plan: TrainingPlan, recovered: &mut Recovered) -> Self {
        let shards = (0..plan.layout.shards).map(|_| Shard::default()).collect();
        let mut subtract = Self {
            resources,
            plan,
            shards,
            turns: 0,
        };
        for number in 0..subtract.plan.layout.shards {
            let contents = subtract
                .plan
                .contents(&subtract.resources.store.index.read(), number);
            let ancestry = contents.iter().fold(
                subtract.plan.origin(subtract.resources.site, number),
                Ancestry::then,
            );
            match recovered.claim(ancestry) {
                Some(checkpoint) => {
                    let saved = Some(checkpoint.clone());
                    let head = Some(Head {
                        checkpoint: subtract.bring_into_memory(checkpoint),
                        contents,
                    });
                    subtract.shards[number as usize] = Shard {
                        head,
                        whole: true,
                        saved,
                        ..Shard::default()
                    };
                }
                None => subtract.start_over(number),
            }
        }
        subtract
    }

    /// A head this long goes to its file at once, and is not kept in memory.
    fn store_from_bytes(&self) -> u64 {
        MEMORY_BUDGET_BYTES / u64::from(self.plan.layout.shards)
    }

    /// Reads a head from its file if it fits the memory budget, so that no erasure has to. One that
    /// cannot be read is left to fail, and to be reported, where it is used.
    fn bring_into_memory(&self, mut head: Checkpoint) -> Checkpoint {
        if (SHORT_HEAD_BYTES..self.store_from_bytes()).contains(&head.length_bytes())
            && let Ok(state) = head.state()
        {
            head.body = Body::Memory(state);
        }
        head
    }

    /// Drops a head that is lost, or from which something cannot be subtracted.
    fn start_over(&mut self, number: u32) {
        let layout = self.plan.layout;
        let pseudonyms = |slice| {
            Placement {
                shard: number,
                slice,
            }
            .pseudonyms(layout)
        };
        let index = self.resources.store.index.read();
        let held =
            index.trainable_in(*pseudonyms(0).start()..=*pseudonyms(layout.slices - 1).end());
        let shard = &mut self.shards[number as usize];
        *shard = Shard {
            behind: held.map(|(&pseudonym, _)| (pseudonym, None)).collect(),
            pending_ids: take(&mut shard.pending_ids),
            in_flight: shard
                .in_flight
                .take()
                .map(|job| InFlight { void: true, ..job }),
            ..Shard::default()
        };
    }

    /// Notes what the head has of a patient, unless that is noted already. False if it had to start
    /// over.
    fn fall_behind(&mut self, change: &Change) -> bool {
        let number = Placement::of(change.pseudonym, self.plan.layout).shard;
        let shard = &mut self.shards[number as usize];
        match &change.before {
            _ if shard.behind.contains_key(&change.pseudonym) => {}
            Before::Nothing => shard.put_behind(change.pseudonym, None),
            // The shard has started over since the store let go of them.
            _ if !shard.has_seen(change.pseudonym) => shard.put_behind(change.pseudonym, None),
            Before::Records(old) => shard.put_behind(change.pseudonym, Some(old.clone())),
            Before::Unknown => {
                self.start_over(number);
                return false;
            }
        }
        true
    }

    /// Takes all of a shard's erased patients, or else a portion of its loads.
    fn next_edits(&mut self, number: u32, urgency: Urgency) -> InFlight {
        let shard = &mut self.shards[number as usize];
        let index = self.resources.store.index.read();
        let erased = take(&mut shard.erased);
        let mut pseudonyms = Vec::from_iter(erased.iter().copied());
        if urgency > Urgency::Subtraction {
            let mut rows = 0;
            pseudonyms.extend(shard.behind.keys().take_while(|pseudonym| {
                let has_room = rows < PORTION_ROWS;
                rows += index
                    .entries
                    .get(pseudonym)
                    .map_or(0, |entry| entry.summary.rows);
                has_room
            }));
        }
        let edit = |pseudonym| Edit {
            pseudonym,
            old: shard.take_behind(pseudonym),
            new: index
                .trainable(pseudonym)
                .map(|entry| entry.summary.clone()),
        };
        let edits = pseudonyms.into_iter().map(edit).collect();
        let catches_up = shard.behind.is_empty();
        let pending_ids = if shard.whole || catches_up {
            take(&mut shard.pending_ids)
        } else {
            Vec::new()
        };
        InFlight {
            edits,
            erased,
            pending_ids,
            catches_up,
            ..InFlight::default()
        }
    }
}

impl Trainer for Subtract {
    fn wants_old_records(&self) -> bool {
        true
    }

    fn load(&mut self, change: &Change) {
        self.fall_behind(change);
    }

    fn erase(&mut self, number: u32, changes: &[Change], pending_id: Option<PendingId>) {
        let held: Vec<_> = changes
            .iter()
            .filter(|change| !matches!(change.before, Before::Nothing))
            .collect();
        let subtractable = held.iter().all(|change| self.fall_behind(change));
        let shard = &mut self.shards[number as usize];
        shard.pending_ids.extend(pending_id);
        if subtractable && !held.is_empty() {
            shard
                .erased
                .extend(held.iter().map(|change| change.pseudonym));
            // Its deletion can then be made durable while the learner works.
            shard.saved = None;
        }
    }

    fn is_task_tainted(&self, shard: u32) -> bool {
        self.shards[shard as usize]
            .in_flight
            .as_ref()
            .is_some_and(|job| job.void)
    }

    fn must_subtract(&self, shard: u32, pseudonym: Pseudonym) -> bool {
        self.shards[shard as usize].has_seen(pseudonym)
    }

    fn lose(&mut self, shard: u32) {
        self.start_over(shard);
    }

    fn remake_rotten(&mut self) {
        for number in 0..self.plan.layout.shards {
            let shard = &mut self.shards[number as usize];
            if (shard.head.as_ref()).is_some_and(|head| head.checkpoint.has_rotted()) {
                self.start_over(number);
            } else if shard.saved.take_if(|saved| saved.has_rotted()).is_some() {
                shard.save_at = Some(Timestamp::ZERO);
            }
        }
    }

    fn next_task(
        &mut self,
        allowed: Urgency,
        now: Timestamp,
        ready: &dyn Fn(u32) -> bool,
    ) -> Option<Task> {
        let free = (0..)
            .zip(&self.shards)
            .filter(|(_, shard)| shard.in_flight.is_none());
        let ranked =
            free.filter_map(|(number, shard)| Some((shard.urgency(now)?, shard.turn, number)));
        let (urgency, _, number) = ranked
            .filter(|&(urgency, _, number)| urgency <= allowed && ready(number))
            .min()?;
        let shard = &mut self.shards[number as usize];
        let head = shard.head.clone();
        if shard.whole {
            // Shards that are out of service keep their turn, so that they come back one by one.
            self.turns += 1;
            shard.turn = self.turns;
            if let Some(head) = head
                .clone()
                .filter(|_| urgency == Urgency::Load && shard.behind.is_empty())
            {
                shard.in_flight = Some(InFlight {
                    saves: true,
                    ..InFlight::default()
                });
                let train = Box::new(|_: &_, _: &_, _: &_| Ok(head.checkpoint));
                return Some(Task {
                    shard: number,
                    bulk: false,
                    train,
                    store_from_bytes: 0,
                });
            }
        }
        let in_flight = self.next_edits(number, urgency);
        let (edits, bulk) = (in_flight.edits.clone(), in_flight.edits.len() > BRIEF_EDITS);
        self.shards[number as usize].in_flight = Some(in_flight);
        Some(Task {
            shard: number,
            bulk,
            train: Box::new(move |resources, plan, stop| {
                update(resources, plan, number, head, &edits, stop)
            }),
            store_from_bytes: self.store_from_bytes(),
        })
    }

    fn finish(&mut self, number: u32, made: Result<Made, Error>, now: Timestamp) -> Ended {
        let shard = &mut self.shards[number as usize];
        let in_flight = shard
            .in_flight
            .take()
            .expect("a job is in flight until it is collected");
        let mut ended = Ended {
            result: Ok(()),
            cleared: Vec::new(),
        };
        match made {
            _ if in_flight.void => shard.pending_ids.extend(in_flight.pending_ids),
            Ok(Made { stored, .. }) if in_flight.saves => match stored.transpose() {
                Ok(saved) => (shard.saved, shard.save_at) = (saved, None),
                Err(error) => ended.result = Err(error),
            },
            Ok(Made { checkpoint, stored }) => {
                ended.cleared = in_flight
                    .pending_ids
                    .iter()
                    .map(|&pending_id| (pending_id, vec![checkpoint.head()]))
                    .collect();
                shard.saved = stored.and_then(Result::ok);
                let delay = if in_flight.erased.is_empty() {
                    SAVE_DELAY
                } else {
                    SAVE_DELAY_AFTER_ERASURE
                };
                let save_at = shard.save_at.max(Some(now + delay));
                shard.save_at = save_at.filter(|_| shard.saved.is_none());
                shard.whole |= in_flight.catches_up;
                let contents = contents_after(shard.head.as_ref(), &in_flight.edits, &self.plan);
                shard.head = Some(Head {
                    checkpoint: shard.saved.clone().unwrap_or(checkpoint),
                    contents,
                });
            }
            Err(error) => {
                in_flight
                    .edits
                    .into_iter()
                    .for_each(|edit| shard.put_behind(edit.pseudonym, edit.old));
                shard.erased.extend(in_flight.erased);
                shard.pending_ids.extend(in_flight.pending_ids);
                match error {
                    // The store has told us of the change, or soon will.
                    Error::RecordsGone => return ended,
                    Error::CheckpointLost | Error::Learner(tamsin_learn::Error::Malformed(_)) => {
                        self.start_over(number)
                    }
                    _ => {}
                }
                ended.result = Err(error);
            }
        }
        ended
    }

    fn serving(&self, shard: u32) -> Option<&Checkpoint> {
        let shard = &self.shards[shard as usize];
        shard
            .head
            .as_ref()
            .filter(|_| shard.whole && !shard.is_tainted())
            .map(|head| &head.checkpoint)
    }

    fn chain(&self, shard: u32) -> Vec<ChainEntry> {
        self.serving(shard)
            .into_iter()
            .map(ChainEntry::from)
            .collect()
    }

    fn is_training(&self, shard: u32) -> bool {
        self.shards[shard as usize]
            .in_flight
            .as_ref()
            .is_some_and(|job| !job.edits.is_empty())
    }

    fn is_current(&self) -> bool {
        let is_current =
            |shard: &Shard| shard.whole && shard.behind.is_empty() && shard.pending_ids.is_empty();
        (0..)
            .zip(&self.shards)
            .all(|(number, shard)| is_current(shard) && !self.is_training(number))
    }

    fn is_behind(&self, shard: u32) -> bool {
        let shard = &self.shards[shard as usize];
        !shard.behind.is_empty() || shard.in_flight.iter().any(|job| !job.edits.is_empty())
    }

    fn outlook(&self, ready: &dyn Fn(u32) -> bool) -> Outlook {
        if (0..)
            .zip(&self.shards)
            .any(|(number, shard)| shard.whole && shard.is_tainted() && ready(number))
        {
            Outlook::Subtracting
        } else {
            Outlook::Clear
        }
    }

    fn capacity(&self) -> u64 {
        self.plan.layout.shards.into()
    }

    fn saves(&self) -> Vec<Timestamp> {
        self.shards
            .iter()
            .filter_map(|shard| shard.save_at)
            .collect()
    }

    fn backlog_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.behind_bytes).sum()
    }
}
