//! Training that keeps only each shard's last checkpoint, its head, for learners whose checkpoint
//! is a sum.
//!
//! An erasure subtracts the patient's own stays and a load adds them, so neither costs more than
//! the rows it concerns. The head has the name and bytes that replaying every slice would have
//! given it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::Stop;
use tamsin_protocol::Pseudonym;
use tamsin_records::Row;

use crate::checkpoint::{Checkpoint, Leftovers};
use crate::replay_queue::Ticket;
use crate::retirement::Patients;
use crate::store::{Chart, Frame, Summary};
use crate::trainer::{Before, Change, Context, Ended, Made, Outlook, Task, Trainer, Urgency};
use crate::training_plan::{Ancestry, Content};
use crate::{Error, Link, Moment, Placement, TrainingPlan};

/// Loads are added in portions of about this many rows, since an erasure may have to wait for one.
const PORTION_ROWS: u32 = 2048;
/// A job with more patients than this takes long enough to delay a prediction, so it gives way to
/// them.
const BRIEF_EDITS: usize = 4;
/// An erasure of very many patients is decoded this many at a time.
const DECODED_AT_ONCE: usize = 512;
/// How much of one lineage's heads may wait in memory, instead of going to their files at once.
const MEMORY_BUDGET_BYTES: u64 = 32 << 20;
/// How long a head stays in memory only, in case it changes again.
const SAVE_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone)]
struct Head {
    checkpoint: Checkpoint,
    /// What it has of each slice.
    contents: Vec<Content>,
}

/// One patient's part in a job: what the head has of them, and what it should have.
#[derive(Clone)]
struct Edit {
    pseudonym: Pseudonym,
    old: Option<Frame>,
    new: Option<Summary>,
}

/// What a job was given, to be put back if it fails.
#[derive(Default)]
struct Pending {
    edits: Vec<Edit>,
    erased: BTreeSet<Pseudonym>,
    tickets: Vec<Ticket>,
    /// It leaves nothing behind.
    catches_up: bool,
    /// It only writes the head to its file.
    saves: bool,
    /// The shard has started over, so the result is of no use.
    void: bool,
}

#[derive(Default)]
struct Shard {
    head: Option<Head>,
    /// The head has caught up with the store since it was begun from nothing.
    whole: bool,
    /// The head's file, or else when to write one.
    saved: Option<Checkpoint>,
    save_at: Option<Moment>,
    /// Patients of whom the head, once the pending job is in it, has other records than the store:
    /// these.
    behind: BTreeMap<Pseudonym, Option<Frame>>,
    behind_bytes: usize,
    /// Those of them who are erased.
    erased: BTreeSet<Pseudonym>,
    tickets: Vec<Ticket>,
    pending: Option<Pending>,
    /// The shard's place in the queue for loads.
    turn: u64,
}

impl Shard {
    fn is_tainted(&self) -> bool {
        !self.erased.is_empty()
            || self
                .pending
                .as_ref()
                .is_some_and(|job| !job.void && !job.erased.is_empty())
    }

    /// Whether the head has anything of a patient, or may have once the pending job is in it.
    fn has_seen(&self, pseudonym: Pseudonym) -> bool {
        let mut edits = self
            .pending
            .iter()
            .filter(|job| !job.void)
            .flat_map(|job| &job.edits);
        self.head
            .as_ref()
            .is_some_and(|head| head.checkpoint.label.seen.contains(&pseudonym))
            || edits.any(|edit| edit.pseudonym == pseudonym)
    }

    fn urgency(&self, now: Moment) -> Option<Urgency> {
        if !self.erased.is_empty() || (self.whole && !self.tickets.is_empty()) {
            Some(Urgency::Subtraction)
        } else if !self.tickets.is_empty() {
            Some(Urgency::Erasure)
        } else {
            (!self.whole || !self.behind.is_empty() || self.save_at.is_some_and(|at| at <= now))
                .then_some(Urgency::Load)
        }
    }

    fn put_behind(&mut self, pseudonym: Pseudonym, old: Option<Frame>) {
        self.take_behind(pseudonym);
        self.behind_bytes += old.as_ref().map_or(0, Frame::length_bytes);
        self.behind.insert(pseudonym, old);
    }

    fn take_behind(&mut self, pseudonym: Pseudonym) -> Option<Frame> {
        self.behind
            .remove(&pseudonym)
            .flatten()
            .inspect(|old| self.behind_bytes -= old.length_bytes())
    }
}

pub(crate) struct Subtract {
    context: Arc<Context>,
    plan: TrainingPlan,
    shards: Vec<Shard>,
    turns: u64,
}

impl Subtract {
    pub fn new(context: Arc<Context>, plan: TrainingPlan, leftovers: &mut Leftovers) -> Self {
        let shards = (0..plan.layout.shards).map(|_| Shard::default()).collect();
        let mut update = Self {
            context,
            plan,
            shards,
            turns: 0,
        };
        for number in 0..update.plan.layout.shards {
            let contents = update
                .plan
                .contents(&update.context.store.index.read(), number);
            let ancestry = contents.iter().fold(
                update.plan.origin(update.context.site, number),
                Ancestry::then,
            );
            match leftovers.claim(ancestry) {
                Some(checkpoint) => {
                    let (saved, head) = (
                        Some(checkpoint.clone()),
                        Some(Head {
                            checkpoint,
                            contents,
                        }),
                    );
                    update.shards[number as usize] = Shard {
                        head,
                        whole: true,
                        saved,
                        ..Shard::default()
                    };
                }
                None => update.start_over(number),
            }
        }
        update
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
        let index = self.context.store.index.read();
        let held = index
            .entries
            .range(*pseudonyms(0).start()..=*pseudonyms(layout.slices - 1).end());
        let shard = &mut self.shards[number as usize];
        *shard = Shard {
            behind: held.map(|(&pseudonym, _)| (pseudonym, None)).collect(),
            tickets: take(&mut shard.tickets),
            pending: shard
                .pending
                .take()
                .map(|job| Pending { void: true, ..job }),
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
    fn next_edits(&mut self, number: u32, urgency: Urgency) -> Pending {
        let shard = &mut self.shards[number as usize];
        let index = self.context.store.index.read();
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
            new: index.entries.get(&pseudonym).map(|entry| entry.summary),
        };
        let edits = pseudonyms.into_iter().map(edit).collect();
        let catches_up = shard.behind.is_empty();
        let tickets = if shard.whole || catches_up {
            take(&mut shard.tickets)
        } else {
            Vec::new()
        };
        Pending {
            edits,
            erased,
            tickets,
            catches_up,
            ..Pending::default()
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

    fn erase(&mut self, number: u32, changes: &[Change], ticket: Option<Ticket>) {
        let held: Vec<_> = changes
            .iter()
            .filter(|change| !matches!(change.before, Before::Nothing))
            .collect();
        let subtractable = held.iter().all(|change| self.fall_behind(change));
        let shard = &mut self.shards[number as usize];
        shard.tickets.extend(ticket);
        if subtractable && !held.is_empty() {
            shard
                .erased
                .extend(held.iter().map(|change| change.pseudonym));
            // Its deletion can then be made durable while the learner works.
            shard.saved = None;
        }
    }

    fn is_spoilt(&self, shard: u32) -> bool {
        self.shards[shard as usize]
            .pending
            .as_ref()
            .is_some_and(|job| job.void)
    }

    fn must_subtract(&self, shard: u32, pseudonym: Pseudonym) -> bool {
        self.shards[shard as usize].has_seen(pseudonym)
    }

    fn lose(&mut self, shard: u32) {
        self.start_over(shard);
    }

    fn next_task(
        &mut self,
        allowed: Urgency,
        now: Moment,
        ready: &dyn Fn(u32) -> bool,
    ) -> Option<Task> {
        let free = (0..)
            .zip(&self.shards)
            .filter(|(_, shard)| shard.pending.is_none());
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
                shard.pending = Some(Pending {
                    saves: true,
                    ..Pending::default()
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
        let pending = self.next_edits(number, urgency);
        let (edits, bulk) = (pending.edits.clone(), pending.edits.len() > BRIEF_EDITS);
        self.shards[number as usize].pending = Some(pending);
        Some(Task {
            shard: number,
            bulk,
            train: Box::new(move |context, plan, stop| {
                update(context, plan, number, head, &edits, stop)
            }),
            store_from_bytes: MEMORY_BUDGET_BYTES / u64::from(self.plan.layout.shards),
        })
    }

    fn finish(&mut self, number: u32, made: Result<Made, Error>, now: Moment) -> Ended {
        let shard = &mut self.shards[number as usize];
        let pending = shard
            .pending
            .take()
            .expect("a job is pending until it is collected");
        let mut ended = Ended {
            result: Ok(()),
            cleared: Vec::new(),
        };
        match made {
            _ if pending.void => shard.tickets.extend(pending.tickets),
            Ok(Made { stored, .. }) if pending.saves => match stored.transpose() {
                Ok(saved) => (shard.saved, shard.save_at) = (saved, None),
                Err(error) => ended.result = Err(error),
            },
            Ok(Made { checkpoint, stored }) => {
                ended.cleared = pending
                    .tickets
                    .iter()
                    .map(|&ticket| (ticket, vec![checkpoint.head()]))
                    .collect();
                shard.saved = stored.and_then(Result::ok);
                shard.save_at = shard
                    .saved
                    .is_none()
                    .then_some(shard.save_at.unwrap_or(now + SAVE_DELAY));
                shard.whole |= pending.catches_up;
                let contents = contents_after(shard.head.as_ref(), &pending.edits, &self.plan);
                shard.head = Some(Head {
                    checkpoint: shard.saved.clone().unwrap_or(checkpoint),
                    contents,
                });
            }
            Err(error) => {
                pending
                    .edits
                    .into_iter()
                    .for_each(|edit| shard.put_behind(edit.pseudonym, edit.old));
                shard.erased.extend(pending.erased);
                shard.tickets.extend(pending.tickets);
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

    fn chain(&self, shard: u32) -> Vec<Link> {
        self.serving(shard).into_iter().map(Link::from).collect()
    }

    fn is_training(&self, shard: u32) -> bool {
        self.shards[shard as usize]
            .pending
            .as_ref()
            .is_some_and(|job| !job.edits.is_empty())
    }

    fn is_current(&self) -> bool {
        let is_current =
            |shard: &Shard| shard.whole && shard.behind.is_empty() && shard.tickets.is_empty();
        (0..)
            .zip(&self.shards)
            .all(|(number, shard)| is_current(shard) && !self.is_training(number))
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

    fn saves(&self) -> Vec<Moment> {
        self.shards
            .iter()
            .filter_map(|shard| shard.save_at)
            .collect()
    }

    fn backlog_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.behind_bytes).sum()
    }
}

/// What a head has of each slice once `edits` are applied.
fn contents_after(head: Option<&Head>, edits: &[Edit], plan: &TrainingPlan) -> Vec<Content> {
    let nothing = || vec![Content::default(); plan.layout.slices as usize];
    let mut contents = head.map_or_else(nothing, |head| head.contents.clone());
    for Edit {
        pseudonym,
        old,
        new,
    } in edits
    {
        let content = &mut contents[Placement::of(*pseudonym, plan.layout).slice as usize];
        old.iter().for_each(|old| content.subtract(&old.summary));
        new.iter().for_each(|new| content.add(new));
    }
    contents
}

/// The head with `edits` applied. Stays that a correction left alone are not fed to the learner.
fn update(
    context: &Context,
    plan: &TrainingPlan,
    shard: u32,
    head: Option<Head>,
    edits: &[Edit],
    stop: &Stop,
) -> Result<Checkpoint, Error> {
    let learner = plan
        .learner
        .reversible()
        .expect("only reversible learners are updated");
    let contents = contents_after(head.as_ref(), edits, plan);
    let (mut state, mut seen) = match head {
        Some(Head { checkpoint, .. }) => (
            Arc::unwrap_or_clone(checkpoint.state()?),
            checkpoint.label.seen.clone(),
        ),
        None => (plan.start(context.site, shard)?, Patients::new()),
    };
    for edits in edits.chunks(DECODED_AT_ONCE) {
        stop.check()?;
        let mut charts = Vec::new();
        for Edit {
            pseudonym,
            old,
            new,
        } in edits
        {
            let read = |wanted: Summary| {
                let frame = context.store.read(*pseudonym)?;
                frame
                    .filter(|frame| frame.summary.fingerprint == wanted.fingerprint)
                    .ok_or(Error::RecordsGone)
            };
            let new = new.map(read).transpose()?;
            _ = if new.is_some() {
                seen.insert(*pseudonym)
            } else {
                seen.remove(pseudonym)
            };
            charts.push(
                [old, &new].map(|frame| frame.as_ref().map_or_else(Chart::default, Frame::chart)),
            );
        }
        let removed: Vec<&[Row]> = charts
            .iter()
            .flat_map(|[old, new]| old.stays_not_in(new))
            .collect();
        let added: Vec<&[Row]> = charts
            .iter()
            .flat_map(|[old, new]| new.stays_not_in(old))
            .collect();
        context.count_trained(
            removed
                .iter()
                .chain(&added)
                .map(|stay| stay.len() as u64)
                .sum(),
        );
        state = learner.update(state, &removed, &added)?;
    }
    let ancestry = contents
        .iter()
        .fold(plan.origin(context.site, shard), Ancestry::then);
    Ok(context
        .checkpoint_store
        .make(plan, shard, ancestry, seen, state))
}
