//! Several threads that take the same steps together, each for some blocks of one network's units.
//!
//! No sum is split among them, so the bits are those of one thread. They meet twice in every step,
//! which pays only while each has a core. So they work in short rounds, and [`Staffing`] gives each
//! round as many threads as the last one kept busy.

use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};

use super::network::{BLOCK, Lanes};

/// A larger batch is worked through in parts of this many records.
pub const PART_ROWS: usize = 128;

/// How long a round lasts. Starting its threads takes a few hundredths of that.
pub const ROUND: Duration = Duration::from_millis(25);

/// How often a thread looks for the others before it gives up its core.
const SPINS: u32 = 2000;

/// A crew that is busy for less of its time than this is halved. Two threads on one core reach a half.
const BUSY_SHARE_MIN: f64 = 0.55;
/// For how many rounds a halved crew stays as it is.
const ROUNDS_BEFORE_GROWING: u32 = 16;

/// Numbers that one thread writes and others read after the next meeting. They fill one cache line.
#[derive(Default)]
#[repr(align(64))]
pub struct Note([AtomicU32; BLOCK]);

impl Note {
    #[inline(always)]
    pub fn write(&self, values: &[f32]) {
        for (cell, value) in self.0.iter().zip(values) {
            cell.store(value.to_bits(), Relaxed);
        }
    }

    #[inline(always)]
    pub fn first(&self) -> f32 {
        f32::from_bits(self.0[0].load(Relaxed))
    }

    #[inline(always)]
    pub fn read(&self) -> Lanes {
        std::array::from_fn(|unit| f32::from_bits(self.0[unit].load(Relaxed)))
    }
}

/// What the threads of one round share.
pub struct Crew {
    pub size: usize,
    blocks: usize,
    rows: usize,
    /// For each block and then each record, what the block's units add to the log-odds.
    outputs: Vec<Note>,
    /// For each record, its risk less its label.
    pub errors: Vec<Note>,
    /// The first thread sets this before a meeting, and all read it before the next.
    pub is_round_over: AtomicBool,
    arrivals: Box<Arrivals>,
}

/// It has a cache line to itself, since every thread keeps writing it.
#[derive(Default)]
#[repr(align(64))]
struct Arrivals(AtomicUsize);

impl Crew {
    /// The fewest threads that are as quick as `threads` would be.
    pub fn new(threads: usize, blocks: usize, batch_rows: usize) -> Self {
        let rows = batch_rows.min(PART_ROWS);
        let notes = |count| std::iter::repeat_with(Note::default).take(count).collect();
        Self {
            size: blocks.div_ceil(blocks.div_ceil(threads)),
            blocks,
            rows,
            outputs: notes(blocks * rows),
            errors: notes(rows),
            is_round_over: AtomicBool::new(false),
            arrivals: Box::default(),
        }
    }

    /// One thread's share of `count` blocks or records.
    pub fn share(&self, thread: usize, count: usize) -> Range<usize> {
        count * thread / self.size..count * (thread + 1) / self.size
    }

    #[inline(always)]
    pub fn output(&self, block: usize, row: usize) -> &Note {
        &self.outputs[block * self.rows + row]
    }

    /// What each block adds to one record's log-odds, in order.
    #[inline(always)]
    pub fn outputs_for(&self, row: usize) -> impl Iterator<Item = Lanes> {
        (0..self.blocks).map(move |block| self.output(block, row).read())
    }

    /// Returns once every thread has called it, and says how long that took. A step lasts about ten
    /// microseconds, which is less than waking from `std::sync::Barrier` takes.
    pub fn meet(&self) -> Duration {
        if self.size == 1 {
            return Duration::ZERO;
        }
        let (began, arrivals) = (Instant::now(), &self.arrivals.0);
        let everyone = (arrivals.fetch_add(1, AcqRel) + 1).next_multiple_of(self.size);
        let mut spins = 0..SPINS;
        while arrivals.load(Acquire) < everyone {
            match spins.next() {
                Some(_) => std::hint::spin_loop(),
                None => std::thread::yield_now(),
            }
        }
        began.elapsed()
    }
}

/// How many threads the next round gets.
pub struct Staffing {
    pub most: usize,
    pub threads: usize,
    rounds_to_stay: u32,
}

impl Staffing {
    pub fn up_to(most: usize) -> Self {
        Self {
            most,
            threads: most,
            rounds_to_stay: 0,
        }
    }

    /// Takes note of the share of the last round in which its threads were not waiting for each other.
    pub fn note(&mut self, busy_share: f64) {
        if busy_share < BUSY_SHARE_MIN {
            self.threads = self.threads.div_ceil(2);
            self.rounds_to_stay = ROUNDS_BEFORE_GROWING;
        } else if self.rounds_to_stay > 0 {
            self.rounds_to_stay -= 1;
        } else {
            self.threads = self.most.min(2 * self.threads);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crew_shrinks_to_the_free_cores_and_grows_when_more_come_free() {
        let mut staffing = Staffing::up_to(16);
        for free in [2, 16, 1] {
            let mut rounds_that_fit = 0;
            for _ in 0..200 {
                rounds_that_fit += usize::from(staffing.threads == free);
                staffing.note((free as f64 / staffing.threads as f64).min(1.0));
            }
            assert!(rounds_that_fit > 170, "{rounds_that_fit} on {free} cores");
        }
    }
}
