//! Which slice to replay next. A pure state machine: the workshop drives it with real training, and the
//! planner with simulated time.
//!
//! A shard has one slot for each slice. Whatever its history, the checkpoint in slot `n` has seen slices
//! `0..=n` only. So an erasure empties the slots from the patient's slice on, and the last full slot is
//! always safe to serve. A load empties nothing: a run overwrites the outdated slots one by one.
//!
//! Erasures that the run has yet to reach join it. One that it has passed waits for the next run, and
//! this one goes on for the sake of those it carries, though its output is not kept. An erasure thus
//! waits for two runs of its shard at most, however many others keep arriving.

use tamsin_protocol::Layout;

use crate::Placement;

/// Names some erasures that complete together. Earlier erasures have smaller tickets.
pub(crate) type Ticket = u64;

/// What became of a trained slice.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Trained {
    /// Whether its checkpoint goes in its slot. If not, it has seen a patient who was erased meanwhile.
    pub keep: bool,
    /// Whether the run goes on from this checkpoint.
    pub continues: bool,
    /// The erasures that are retrained as of this slice.
    pub cleared: Vec<Ticket>,
}

/// A pass from some slice to a shard's last.
struct Run {
    /// The slice that is being trained, or is next.
    slice: u32,
    busy: bool,
    /// The erasures that it is for; none if it is only for loads.
    tickets: Vec<Ticket>,
    /// It has read a patient who is now erased.
    tainted: bool,
    /// It has read records that have since changed.
    outdated: bool,
}

impl Run {
    fn has_read(&self, slice: u32) -> bool {
        slice < self.slice + u32::from(self.busy)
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
    waiting: Vec<Ticket>,
    /// The shard's place in the queue for loads.
    turn: u64,
}

impl Shard {
    fn oldest_ticket(&self) -> Option<Ticket> {
        self.run.as_ref().and_then(|run| run.tickets.first()).or(self.waiting.first()).copied()
    }

    /// Ends the run if it is only for loads, erasures are waiting, and it is between slices.
    fn yield_to_erasures(&mut self) {
        self.run
            .take_if(|run| !run.busy && run.tickets.is_empty() && (run.tainted || !self.waiting.is_empty()));
    }
}

/// The replay that one lineage has left to do.
pub(crate) struct Schedule {
    slices: u32,
    shards: Vec<Shard>,
    turns: u64,
}

impl Schedule {
    /// `trained` says how many slices of a shard have checkpoints of the present records.
    pub fn new(layout: Layout, trained: impl Fn(u32) -> u32) -> Self {
        let shard = |kept| Shard { kept, current: kept, ..Shard::default() };
        Self { slices: layout.slices, shards: (0..layout.shards).map(trained).map(shard).collect(), turns: 0 }
    }

    /// A slice's records were added to or corrected.
    pub fn change(&mut self, at: Placement) {
        let shard = &mut self.shards[at.shard as usize];
        if shard.current == self.slices {
            self.turns += 1;
            shard.turn = self.turns;
        }
        shard.current = shard.current.min(at.slice);
        if let Some(run) = &mut shard.run {
            run.outdated |= run.has_read(at.slice);
        }
    }

    /// The checkpoints from this slice on are gone, or must go.
    pub fn roll_back(&mut self, to: Placement) {
        self.change(to);
        let shard = &mut self.shards[to.shard as usize];
        shard.kept = shard.kept.min(to.slice);
        if let Some(run) = &mut shard.run {
            run.tainted |= run.has_read(to.slice);
        }
        shard.yield_to_erasures();
    }

    /// Has `ticket` cleared by the first run to read this slice from now on and reach the end.
    pub fn await_replay(&mut self, at: Placement, ticket: Ticket) {
        let shard = &mut self.shards[at.shard as usize];
        match &mut shard.run {
            Some(run) if !run.tickets.is_empty() && !run.has_read(at.slice) => run.tickets.push(ticket),
            _ => shard.waiting.push(ticket),
        }
        shard.yield_to_erasures();
    }

    /// Begins the most pressing slice among the shards that are `ready`: for the oldest erasure, or else,
    /// if `loads` may be trained, for the shard that has been out of date the longest.
    pub fn begin(&mut self, loads: bool, ready: impl Fn(u32) -> bool) -> Option<Placement> {
        let free =
            (0..).zip(&self.shards).filter(|(_, shard)| !shard.run.as_ref().is_some_and(|run| run.busy));
        let ranked = free.filter_map(|(number, shard)| match shard.oldest_ticket() {
            Some(ticket) => Some(((0, ticket), number)),
            None if !loads || shard.current == self.slices => None,
            None => Some(((if shard.run.is_some() { 1 } else { 2 }, shard.turn), number)),
        });
        let (_, number) = ranked.filter(|&(_, number)| ready(number)).min()?;
        let shard = &mut self.shards[number as usize];
        let run = shard.run.get_or_insert_with(|| {
            // Erasures start from the last clean checkpoint, even if loads have outdated it.
            let first =
                if shard.waiting.is_empty() { shard.current } else { shard.kept.min(self.slices - 1) };
            let tickets = std::mem::take(&mut shard.waiting);
            Run { slice: first, busy: false, tickets, tainted: false, outdated: first > shard.current }
        });
        run.busy = true;
        Some(Placement { shard: number, slice: run.slice })
    }

    /// The slice that was begun has been trained.
    pub fn finish(&mut self, shard: u32) -> Trained {
        let shard = &mut self.shards[shard as usize];
        let run = shard.run.as_mut().expect("a slice is finished only after it was begun");
        run.busy = false;
        run.slice += 1;
        let keep = !run.tainted;
        if keep {
            shard.kept = shard.kept.max(run.slice);
        }
        if keep && !run.outdated {
            shard.current = run.slice;
        }
        let ended = shard.run.take_if(|run| run.slice == self.slices);
        if ended.is_some() {
            self.turns += 1;
            shard.turn = self.turns;
        }
        shard.yield_to_erasures();
        Trained { keep, continues: shard.run.is_some(), cleared: ended.map_or(Vec::new(), |run| run.tickets) }
    }

    /// The slice that was begun has failed. Its run ends, and its erasures wait for the next.
    pub fn fail(&mut self, shard: u32) {
        let shard = &mut self.shards[shard as usize];
        shard.waiting.extend(shard.run.take().into_iter().flat_map(|run| run.tickets));
        shard.waiting.sort_unstable();
    }

    /// How many leading slices of a shard have checkpoints that may be served.
    pub fn kept(&self, shard: u32) -> u32 {
        self.shards[shard as usize].kept
    }

    /// Whether a shard is in the middle of a run.
    pub fn is_running(&self, shard: u32) -> bool {
        self.shards[shard as usize].run.is_some()
    }

    /// Whether every checkpoint is there and matches the present records.
    pub fn is_idle(&self) -> bool {
        self.shards.iter().all(|shard| shard.current == self.slices && shard.oldest_ticket().is_none())
    }

    /// For each shard with open erasures, how many slices it must train to clear them.
    pub fn erasure_backlog(&self) -> impl Iterator<Item = u32> {
        self.shards.iter().filter(|shard| shard.oldest_ticket().is_some()).map(|shard| {
            let running = shard.run.as_ref().filter(|run| !run.tickets.is_empty()).map(|run| run.slice);
            let next = (!shard.waiting.is_empty()).then_some(shard.kept);
            running.into_iter().chain(next).map(|from| self.slices - from).sum()
        })
    }
}
