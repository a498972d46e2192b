//! Which slice to replay next. A pure state machine: the engine drives it with real training, and
//! the planner with simulated time.
//!
//! A shard has one slot for each slice. Whatever its history, the checkpoint in slot `n` has seen
//! slices `0..=n` only. So an erasure empties the slots from the patient's slice on, and the last
//! full slot is always safe to serve. A load empties nothing: a run overwrites the outdated slots
//! one by one.
//!
//! Erasures that the run has yet to reach join it. One that it has passed waits for the next run,
//! and this one goes on for the sake of those it carries, though its output is not kept. An erasure
//! thus waits for two runs of its shard at most, however many others keep arriving. If the
//! patients that a run has passed all have a [reprieve](tamsin_protocol::Reprieve), its last checkpoint
//! may serve until the next run has ended.
//!
//! Erasures come before loads, but do not starve them: see [`ERASURE_SLICES_A_LOAD_SLICE`].

use std::collections::BTreeSet;

use tamsin_protocol::Layout;

use crate::placement::Placement;

/// While both wait, loads earn one slice for this many that are trained for erasures. They earn it
/// once in the queue of shards and once within a shard, so erasures wait about a tenth longer at most.
const ERASURE_SLICES_A_LOAD_SLICE: u32 = 20;

/// Names a pending erasure: some patients of one shard, who are retrained together. Earlier
/// erasures have smaller ids.
pub(crate) type PendingId = u64;

/// What became of a trained slice.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Trained {
    /// Whether its checkpoint goes in its slot. If not, it has seen a patient who was erased
    /// meanwhile.
    pub keep: bool,
    /// Whether all such patients have a reprieve, and there are some.
    pub is_reprieved: bool,
    /// Whether the run goes on from this checkpoint.
    pub continues: bool,
    /// The erasures that are retrained as of this slice.
    pub cleared: Vec<PendingId>,
}

/// Whether a run has read a patient who is now erased.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Taint {
    Clean,
    /// It has, but each of them has a reprieve.
    Reprieved,
    /// Nothing that it makes may serve.
    Barred,
}

/// A pass from some slice to a shard's last.
struct Run {
    /// The slice that is being trained, or is next.
    slice: u32,
    busy: bool,
    /// The erasures that it is for; none if it is only for loads.
    pending_ids: Vec<PendingId>,
    taint: Taint,
    /// It has read records that have since changed.
    outdated: bool,
}

impl Run {
    fn has_read(&self, slice: u32) -> bool {
        slice < self.slice + u32::from(self.busy)
    }

    /// Whether it goes on to the end, whatever erasures arrive.
    fn is_awaited(&self) -> bool {
        !self.pending_ids.is_empty() || self.taint == Taint::Reprieved
    }
}

#[derive(Default)]
struct Shard {
    /// How many leading slots are full.
    kept: u32,
    /// How many of those match the present records.
    current: u32,
    run: Option<Run>,
    /// Erasures for the next run.
    waiting: Vec<PendingId>,
    /// The shard's place in the queue for loads.
    turn: u64,
    /// How many runs it has begun for erasures.
    replays: u32,
    /// How many slices its runs for erasures have trained while they left an earlier load out.
    slices_past_loads: u32,
}

impl Shard {
    /// Erasures start from the last clean checkpoint even if loads have outdated it, until those
    /// loads have earned the slices before it.
    fn begin_run(&mut self, last: u32) -> Run {
        let pending_ids = std::mem::take(&mut self.waiting);
        let clean = self.kept.min(last);
        let price = clean.saturating_sub(self.current) * ERASURE_SLICES_A_LOAD_SLICE;
        let first = if pending_ids.is_empty() || self.slices_past_loads >= price {
            self.slices_past_loads = 0;
            self.current.min(clean)
        } else {
            self.slices_past_loads += last + 1 - clean;
            clean
        };
        self.replays += u32::from(!pending_ids.is_empty());
        Run {
            slice: first,
            busy: false,
            pending_ids,
            taint: Taint::Clean,
            outdated: first > self.current,
        }
    }

    fn oldest_erasure(&self) -> Option<PendingId> {
        self.run
            .as_ref()
            .and_then(|run| run.pending_ids.first())
            .or(self.waiting.first())
            .copied()
    }

    /// The shard's place in the queue, if it has a slice to train and is not training one.
    fn rank(&self, slices: u32) -> Option<Rank> {
        match (&self.run, self.oldest_erasure()) {
            (Some(run), _) if run.busy => None,
            (_, Some(pending_id)) => Some(Rank::Erasure(pending_id)),
            (Some(_), None) => Some(Rank::LoadUnderWay(self.turn)),
            (None, None) => (self.current < slices).then_some(Rank::Load(self.turn)),
        }
    }
}

/// The most pressing comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Erasure(PendingId),
    LoadUnderWay(u64),
    Load(u64),
}

/// The replay that one lineage has left to do.
pub(crate) struct ReplayQueue {
    slices: u32,
    shards: Vec<Shard>,
    queue: BTreeSet<(Rank, u32)>,
    turns: u64,
    /// How many slices in a row were begun for erasures while another shard's load was ready.
    slices_past_loads: u32,
}

impl ReplayQueue {
    /// `trained` says how many slices of a shard have checkpoints of the present records.
    pub fn new(Layout { shards, slices }: Layout, trained: impl Fn(u32) -> u32) -> Self {
        let shard = |kept| Shard {
            kept,
            current: kept,
            ..Shard::default()
        };
        let shards: Vec<Shard> = (0..shards).map(trained).map(shard).collect();
        let queue = shards
            .iter()
            .zip(0..)
            .filter_map(|(shard, number)| Some((shard.rank(slices)?, number)))
            .collect();
        Self {
            slices,
            shards,
            queue,
            turns: 0,
            slices_past_loads: 0,
        }
    }

    /// A slice's records were added to or corrected.
    pub fn change(&mut self, at: Placement) {
        self.update(at.shard, |shard| {
            shard.current = shard.current.min(at.slice);
            shard
                .run
                .iter_mut()
                .for_each(|run| run.outdated |= run.has_read(at.slice));
        });
    }

    /// The checkpoints from this slice on are gone, or must go.
    pub fn roll_back(&mut self, to: Placement) {
        self.taint(to, Taint::Barred);
    }

    /// The same for a patient who has a reprieve, so that the run under way may still serve.
    pub fn roll_back_reprieved(&mut self, to: Placement) {
        self.taint(to, Taint::Reprieved);
    }

    /// The reprieve of a patient whom a shard's run has read has ended.
    pub fn bar_run(&mut self, shard: u32) {
        self.update(shard, |shard| {
            shard
                .run
                .iter_mut()
                .for_each(|run| run.taint = Taint::Barred)
        });
    }

    fn taint(&mut self, to: Placement, taint: Taint) {
        self.change(to);
        self.update(to.shard, |shard| {
            shard.kept = shard.kept.min(to.slice);
            if let Some(run) = shard.run.as_mut().filter(|run| run.has_read(to.slice)) {
                run.taint = run.taint.max(taint);
            }
        });
    }

    /// Has an erasure cleared by the first run to read this slice from now on and reach the end.
    pub fn await_replay(&mut self, at: Placement, pending_id: PendingId) {
        self.update(at.shard, |shard| match &mut shard.run {
            Some(run) if run.is_awaited() && !run.has_read(at.slice) => {
                run.pending_ids.push(pending_id)
            }
            _ => shard.waiting.push(pending_id),
        });
    }

    /// Begins the most pressing slice among the shards that are `ready`: for the oldest erasure, or
    /// else, if `loads` may be trained, for the shard that has been out of date the longest. That
    /// shard also takes an erasure's turn when it has earned one.
    pub fn begin(&mut self, loads: bool, ready: impl Fn(u32) -> bool) -> Option<Placement> {
        let first_load = (Rank::LoadUnderWay(0), 0);
        let if_ready = |&(_, number): &(Rank, u32)| ready(number).then_some(number);
        let erasure = self.queue.range(..first_load).find_map(if_ready);
        let load = self.queue.range(first_load..).find_map(if_ready);
        let (number, slices_past_loads) = match (erasure, load) {
            (Some(erasure), None) => (erasure, 0),
            (Some(erasure), Some(_)) if self.slices_past_loads < ERASURE_SLICES_A_LOAD_SLICE => {
                (erasure, self.slices_past_loads + 1)
            }
            (Some(_), Some(load)) => (load, 0),
            (None, load) => (load.filter(|_| loads)?, 0),
        };
        self.slices_past_loads = slices_past_loads;
        let last = self.slices - 1;
        Some(self.update(number, |shard| {
            let run = shard.run.take().unwrap_or_else(|| shard.begin_run(last));
            let run = shard.run.insert(run);
            run.busy = true;
            Placement {
                shard: number,
                slice: run.slice,
            }
        }))
    }

    /// The slice that was begun has been trained.
    pub fn finish(&mut self, number: u32) -> Trained {
        let slices = self.slices;
        let (taint, ended) = self.update(number, |shard| {
            let run = shard
                .run
                .as_mut()
                .expect("a slice is finished only after it was begun");
            (run.busy, run.slice) = (false, run.slice + 1);
            if run.taint == Taint::Clean {
                shard.kept = shard.kept.max(run.slice);
            }
            if !run.outdated {
                shard.current = run.slice;
            }
            (run.taint, shard.run.take_if(|run| run.slice == slices))
        });
        Trained {
            keep: taint == Taint::Clean,
            is_reprieved: taint == Taint::Reprieved,
            continues: self.is_running(number),
            cleared: ended.map_or(Vec::new(), |run| run.pending_ids),
        }
    }

    /// The slice that was begun has failed. Its run ends, and its erasures wait for the next.
    pub fn fail(&mut self, shard: u32) {
        self.update(shard, |shard| {
            shard
                .waiting
                .extend(shard.run.take().into_iter().flat_map(|run| run.pending_ids));
            shard.waiting.sort_unstable();
        });
    }

    /// Changes a shard, and then its place in the queue.
    fn update<T>(&mut self, number: u32, change: impl FnOnce(&mut Shard) -> T) -> T {
        let shard = &mut self.shards[number as usize];
        let was_queued = shard.run.is_none() && shard.current < self.slices;
        if let Some(rank) = shard.rank(self.slices) {
            self.queue.remove(&(rank, number));
        }
        let result = change(shard);
        // A run that is only for loads gives way to erasures between two slices.
        shard.run.take_if(|run| {
            !run.busy
                && !run.is_awaited()
                && (run.taint == Taint::Barred || !shard.waiting.is_empty())
        });
        if shard.run.is_none() && !was_queued {
            self.turns += 1;
            shard.turn = self.turns;
        }
        self.queue
            .extend(shard.rank(self.slices).map(|rank| (rank, number)));
        result
    }

    /// How many leading slices of a shard have checkpoints that may be served.
    pub fn kept(&self, shard: u32) -> u32 {
        self.shards[shard as usize].kept
    }

    /// Whether some slice of a shard has no checkpoint of its present records.
    pub fn is_behind(&self, shard: u32) -> bool {
        self.shards[shard as usize].current < self.slices
    }

    /// How many runs a shard has begun for erasures.
    pub fn replays(&self, shard: u32) -> u32 {
        self.shards[shard as usize].replays
    }

    /// Whether a shard is in the middle of a run.
    pub fn is_running(&self, shard: u32) -> bool {
        self.shards[shard as usize].run.is_some()
    }

    /// Whether a shard is in the middle of a run that has read a patient who is now erased.
    pub fn is_tainted(&self, shard: u32) -> bool {
        self.shards[shard as usize]
            .run
            .as_ref()
            .is_some_and(|run| run.taint > Taint::Clean)
    }

    /// Whether it is, and all such patients have a reprieve.
    pub fn is_reprieved(&self, shard: u32) -> bool {
        let run = self.shards[shard as usize].run.as_ref();
        run.is_some_and(|run| run.taint == Taint::Reprieved)
    }

    /// Whether a run that was only for loads has read a patient who is now erased.
    pub fn is_futile(&self, shard: u32) -> bool {
        let run = self.shards[shard as usize].run.as_ref();
        run.is_some_and(|run| run.taint == Taint::Barred && !run.is_awaited())
    }

    /// Whether the run under way has read this slice.
    pub fn has_read(&self, at: Placement) -> bool {
        let run = self.shards[at.shard as usize].run.as_ref();
        run.is_some_and(|run| run.has_read(at.slice))
    }

    /// Whether every checkpoint is there and matches the present records.
    pub fn is_idle(&self) -> bool {
        self.shards
            .iter()
            .all(|shard| shard.current == self.slices && shard.oldest_erasure().is_none())
    }

    /// For each shard with pending erasures, how many slices it must train to clear them.
    pub fn erasure_backlog(&self) -> impl Iterator<Item = u32> {
        self.shards
            .iter()
            .filter(|shard| shard.oldest_erasure().is_some())
            .map(|shard| {
                let running = shard
                    .run
                    .as_ref()
                    .filter(|run| !run.pending_ids.is_empty())
                    .map(|run| run.slice);
                let next = (!shard.waiting.is_empty()).then_some(shard.kept);
                running
                    .into_iter()
                    .chain(next)
                    .map(|from| self.slices - from)
                    .sum()
            })
    }
}
