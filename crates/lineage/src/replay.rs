//! Training with a checkpoint after every slice, which works for any learner.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use tamsin_protocol::ShardHead;

use crate::checkpoint::{Checkpoint, Leftovers};
use crate::course::Content;
use crate::schedule::{Schedule, Ticket};
use crate::trainer::{Before, Change, Ended, Job, MEMORY_BUDGET_BYTES, Outlook, Tools, Trainer, Urgency};
use crate::{Course, Error, Link, Placement};

#[derive(Default)]
struct Shard {
    /// The full slots; see [`Schedule`].
    slots: Vec<Checkpoint>,
    /// The last checkpoint that each slot had, kept after it is emptied: the patient of a later erasure
    /// was in those too.
    history: Vec<ShardHead>,
    /// The last checkpoint of the run, in memory.
    carried: Option<Checkpoint>,
    /// The chain that the run has built on and made.
    trail: Vec<ShardHead>,
}

/// A slice's checkpoint, as the run carries it and as its slot holds it.
struct Output {
    carried: Checkpoint,
    for_slot: Checkpoint,
}

struct Step {
    at: Placement,
    took: Duration,
    output: Result<Output, Error>,
}

pub(crate) struct Replay {
    tools: Arc<Tools>,
    course: Course,
    schedule: Schedule,
    shards: Vec<Shard>,
    /// The first slice that each open erasure touches.
    first_slices: HashMap<Ticket, u32>,
    /// A moving average of how long a slice takes.
    slice_time: Option<Duration>,
    steps: (Sender<Step>, Receiver<Step>),
}

impl Replay {
    pub fn new(tools: Arc<Tools>, course: Course, leftovers: &mut Leftovers) -> Self {
        let resume = |shard| {
            let mut ancestry = course.origin(tools.site, shard);
            let claim = |content: &Content| {
                ancestry = ancestry.then(content);
                leftovers.claim(ancestry)
            };
            let slots: Vec<_> =
                course.contents(&tools.store.index.read(), shard).iter().map_while(claim).collect();
            Shard { history: slots.iter().map(Checkpoint::head).collect(), slots, ..Shard::default() }
        };
        let shards: Vec<Shard> = (0..course.layout.shards).map(resume).collect();
        let schedule = Schedule::new(course.layout, |shard| shards[shard as usize].slots.len() as u32);
        Self {
            tools,
            course,
            schedule,
            shards,
            first_slices: HashMap::new(),
            slice_time: None,
            steps: mpsc::channel(),
        }
    }

    fn roll_back(&mut self, to: Placement) {
        self.schedule.roll_back(to);
        self.shards[to.shard as usize].slots.truncate(to.slice as usize);
        self.release_ended_run(to.shard);
    }

    fn release_ended_run(&mut self, shard: u32) {
        if !self.schedule.is_running(shard) {
            self.shards[shard as usize].carried = None;
        }
    }

    fn advance(&mut self, at: Placement, output: Output) -> Vec<(Ticket, Vec<ShardHead>)> {
        let trained = self.schedule.finish(at.shard);
        let shard = &mut self.shards[at.shard as usize];
        let head = output.carried.head();
        shard.trail.push(head);
        shard.carried = trained.continues.then_some(output.carried);
        if trained.keep {
            put(&mut shard.slots, at.slice, output.for_slot);
            put(&mut shard.history, at.slice, head);
        }
        let with_replacements = |ticket| {
            let first = self.first_slices.remove(&ticket).unwrap_or(0);
            (ticket, shard.trail[first as usize..].to_vec())
        };
        trained.cleared.into_iter().map(with_replacements).collect()
    }
}

impl Trainer for Replay {
    fn wants_old_records(&self) -> bool {
        false
    }

    fn load(&mut self, change: &Change) {
        self.schedule.change(Placement::of(change.token, self.course.layout));
    }

    fn erase(&mut self, shard: u32, changes: &[Change], ticket: Option<Ticket>) -> Vec<ShardHead> {
        let layout = self.course.layout;
        let place = |change: &Change| Placement::of(change.token, layout);
        let held = changes.iter().filter(|change| !matches!(change.before, Before::Nothing)).map(place).min();
        if let Some(first) = held {
            self.roll_back(first);
        }
        if let Some((ticket, first)) = ticket.zip(changes.iter().map(place).min()) {
            self.first_slices.insert(ticket, first.slice);
            self.schedule.await_replay(first, ticket);
            self.release_ended_run(shard);
        }
        let history = self.shards[shard as usize].history.iter().copied();
        held.map_or(Vec::new(), |first| history.skip(first.slice as usize).collect())
    }

    fn release(&mut self, shard: u32) -> Vec<Ticket> {
        let tickets = self.schedule.release(shard);
        self.first_slices.retain(|ticket, _| !tickets.contains(ticket));
        tickets
    }

    fn lose(&mut self, shard: u32) {
        self.roll_back(Placement { shard, slice: self.schedule.kept(shard).saturating_sub(1) });
    }

    fn next_job(&mut self, urgency: Urgency, ready: &dyn Fn(u32) -> bool) -> Option<Job> {
        if urgency == Urgency::Retraction {
            return None;
        }
        let at = self.schedule.begin(urgency == Urgency::Load, ready)?;
        let shard = &mut self.shards[at.shard as usize];
        let base = shard.carried.take().or_else(|| {
            let prefix = &shard.slots[..at.slice as usize];
            shard.trail = prefix.iter().map(Checkpoint::head).collect();
            prefix.last().cloned()
        });
        let (tools, course, steps) = (self.tools.clone(), self.course.clone(), self.steps.0.clone());
        let work = move || {
            let began = Instant::now();
            let output = train_slice(&tools, &course, at, base);
            // Nobody listens if the workshop is stopping.
            let _ = steps.send(Step { at, took: began.elapsed(), output });
        };
        Some(Job { bulk: true, work: Box::new(work) })
    }

    fn collect(&mut self) -> Option<Ended> {
        let Step { at, took, output } = self.steps.1.try_recv().ok()?;
        Some(match output {
            Ok(output) => {
                self.slice_time = Some(self.slice_time.map_or(took, |mean| (7 * mean + took) / 8));
                Ended { shard: at.shard, result: Ok(()), cleared: self.advance(at, output) }
            }
            Err(error) => {
                self.schedule.fail(at.shard);
                if matches!(error, Error::CheckpointLost) {
                    self.roll_back(Placement { slice: at.slice - 1, ..at });
                }
                Ended { shard: at.shard, result: Err(error), cleared: Vec::new() }
            }
        })
    }

    fn serving(&self, shard: u32) -> Option<&Checkpoint> {
        self.shards[shard as usize].slots.last()
    }

    fn chain(&self, shard: u32) -> Vec<Link> {
        self.shards[shard as usize].slots.iter().map(Link::from).collect()
    }

    fn is_training(&self, shard: u32) -> bool {
        self.schedule.is_running(shard)
    }

    fn replays(&self, shard: u32) -> u32 {
        self.schedule.replays(shard)
    }

    fn is_current(&self) -> bool {
        self.schedule.is_idle()
    }

    fn outlook(&self, _ready: &dyn Fn(u32) -> bool) -> Outlook {
        let backlog: Vec<u32> = self.schedule.erasure_backlog().collect();
        let Some(&longest) = backlog.iter().max() else { return Outlook::Clear };
        let slices = longest.max(backlog.iter().sum::<u32>() / self.tools.threads as u32);
        Outlook::Replaying(self.slice_time.map_or(Duration::MAX, |time| time * slices))
    }

    fn capacity(&self) -> u64 {
        capacity(&self.course)
    }
}

fn capacity(course: &Course) -> u64 {
    u64::from(course.layout.shards) * u64::from(course.layout.slices)
}

/// Overwrites or appends.
fn put<T>(slots: &mut Vec<T>, slice: u32, value: T) {
    match slots.get_mut(slice as usize) {
        Some(slot) => *slot = value,
        None => slots.push(value),
    }
}

/// Trains on whatever the slice holds at this moment, and names the result by what was really read.
fn train_slice(
    tools: &Tools,
    course: &Course,
    at: Placement,
    base: Option<Checkpoint>,
) -> Result<Output, Error> {
    let (ancestry, state) = match base {
        Some(base) => (base.ancestry, base.state()?),
        None => (course.origin(tools.site, at.shard), Arc::new(course.start(tools.site, at.shard)?)),
    };
    let patients = tools.store.read_range(at.tokens(course.layout))?;
    let content = Content::of(patients.iter().map(|patient| &patient.summary));
    tools.count_trained(content.rows);
    let state = course.train(tools.site, at, Arc::unwrap_or_clone(state), &patients)?;
    let carried = Checkpoint::new(&tools.secret, ancestry.then(&content), state);
    let for_slot = match tools.vault.store(course.layout, &carried) {
        // A full disk need not hold up an erasure.
        Err(error) if carried.length_bytes() * capacity(course) <= MEMORY_BUDGET_BYTES => {
            tracing::warn!(%error, "keeping a checkpoint in memory");
            carried.clone()
        }
        stored => stored?,
    };
    Ok(Output { carried, for_slot })
}
