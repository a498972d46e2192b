//! Several threads that take the same steps together, each for some blocks of one network's units.
//!
//! No sum is split among them, so the bits are those of one thread. They meet in every step,
//! which pays only while each has a core. So they work in short rounds, and [`Staffing`] gives each
//! round as many threads as the last one kept busy.

use std::iter::repeat_with;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use super::passes::Column;

/// Each thread fetches every record for itself, so one with fewer units than this gains too little.
pub const UNITS_PER_THREAD: usize = 64;

/// How long a round lasts. Starting its threads takes a few hundredths of that.
pub const ROUND: Duration = Duration::from_millis(25);

/// How often a thread looks for the others before it gives up its core.
const SPINS: u32 = 2000;

/// A crew that is busy for less of its time than this is halved. Two threads on one core reach a half.
const BUSY_SHARE_MIN: f64 = 0.55;
/// For how many rounds a halved crew stays as it is.
const ROUNDS_BEFORE_GROWING: u32 = 16;

/// What one thread tells the others of a part. They read it after the next meeting.
#[derive(Default)]
#[repr(align(64))]
pub struct Note {
    /// What each of its units adds to the records' log-odds.
    pub outputs: Vec<Column>,
    /// Whether it asks that the round end with this part.
    pub is_last: bool,
}

/// What the threads of one round share.
pub struct Crew {
    pub size: usize,
    blocks: usize,
    /// Each thread's note. Parts use the two sets in turn, so that a thread can write its next note while
    /// others still read its last, and none ever waits for these locks.
    notes: [Vec<RwLock<Note>>; 2],
    arrivals: Box<Arrivals>,
}

/// It has a cache line to itself, since every thread keeps writing it.
#[derive(Default)]
#[repr(align(64))]
struct Arrivals(AtomicUsize);

impl Crew {
    /// The fewest threads that are as quick as `threads` would be.
    pub fn new(threads: usize, blocks: usize) -> Self {
        let size = blocks.div_ceil(blocks.div_ceil(threads));
        Self {
            size,
            blocks,
            notes: [(); 2].map(|()| repeat_with(RwLock::default).take(size).collect()),
            arrivals: Box::default(),
        }
    }

    /// One thread's blocks.
    pub fn share(&self, thread: usize) -> Range<usize> {
        self.blocks * thread / self.size..self.blocks * (thread + 1) / self.size
    }

    /// A thread's own note of the part with this number.
    pub fn note(&self, part: usize, thread: usize) -> RwLockWriteGuard<'_, Note> {
        let note = self.notes[part % 2][thread].write();
        note.expect("training never panics")
    }

    /// All notes of that part, in the order of their units.
    pub fn notes(&self, part: usize) -> impl Iterator<Item = RwLockReadGuard<'_, Note>> {
        let notes = self.notes[part % 2].iter();
        notes.map(|note| note.read().expect("training never panics"))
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
#[derive(Clone, Copy)]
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
