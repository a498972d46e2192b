//! Bounds how many runs of members are under way at once, and so the memory that they take.
//!
//! A member runs only on a [`Runner`]. Predictions and batches take turns at a limited number of
//! them, in order of arrival.

use std::cell::OnceCell;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use rten::{RunOptions, ThreadPool};
use tamsin_records::{contain_panic, contain_panics_of_this_thread};

/// The runners of one model, through all its versions.
#[derive(Default)]
pub struct Runners {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// How many runners there may be besides the first.
    further: u64,
    arrived: u64,
    finished: u64,
    /// The allocator keeps freed memory for each thread, so threads are used again.
    idle: Vec<Arc<ThreadPool>>,
}

impl Runners {
    pub fn set_limit(&self, runs_max: usize) {
        let mut queue = self.queue();
        queue.further = runs_max.saturating_sub(1) as u64;
        queue.idle.truncate(runs_max);
        self.changed.notify_all();
    }

    /// Waits for a turn.
    pub fn take(&self) -> Runner<'_> {
        let mut queue = self.queue();
        let ticket = queue.arrived;
        queue.arrived += 1;
        let must_wait = |queue: &mut Queue| ticket > queue.finished + queue.further;
        let queue = self.changed.wait_while(queue, must_wait);
        let idle = queue.expect("nothing panics under the lock").idle.pop();
        Runner {
            runners: self,
            thread: idle.map(OnceCell::from).unwrap_or_default(),
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under the lock")
    }
}

/// The right to run one member at a time.
pub struct Runner<'a> {
    runners: &'a Runners,
    /// RTen runs only in a pool. A single thread keeps the bits from depending on the number of cores.
    thread: OnceCell<Arc<ThreadPool>>,
}

impl Runner<'_> {
    fn pool(&self) -> &Arc<ThreadPool> {
        self.thread.get_or_init(|| {
            let pool = Arc::new(ThreadPool::with_num_threads(1));
            apart(|| pool.run(contain_panics_of_this_thread));
            pool
        })
    }

    /// The options that make RTen do a run's arithmetic on this runner's thread.
    pub fn options(&self) -> RunOptions {
        RunOptions::default().with_thread_pool(Some(Arc::clone(self.pool())))
    }

    /// Does `work` on this runner's thread, and gives nothing if RTen panics.
    pub fn in_rten<T: Send>(&self, work: impl FnOnce(&RunOptions) -> T + Send) -> Option<T> {
        let (pool, options) = (self.pool(), self.options());
        apart(|| pool.run(|| contain_panic(|| work(&options))))?
    }
}

/// A thread of one rayon pool that waits for another pool takes further jobs of its own meanwhile,
/// on the same stack and without limit. So an ordinary thread does the waiting.
fn apart<T: Send>(wait: impl FnOnce() -> T + Send) -> Option<T> {
    if rayon::current_thread_index().is_none() {
        return Some(wait());
    }
    std::thread::scope(|scope| scope.spawn(wait).join().ok())
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        let mut queue = self.runners.queue();
        queue.finished += 1;
        queue.idle.extend(self.thread.take());
        self.runners.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    /// The most of 200 stays that are under way at once, in a batch on so many threads.
    fn most_under_way(threads: usize, runs_max: usize) -> usize {
        let (runners, under_way, most) =
            (Runners::default(), AtomicUsize::new(0), AtomicUsize::new(0));
        runners.set_limit(runs_max);
        let batch = rayon::ThreadPoolBuilder::new().num_threads(threads);
        batch.build().unwrap().scope(|scope| {
            for _ in 0..200 {
                scope.spawn(|_| {
                    let runner = runners.take();
                    most.fetch_max(under_way.fetch_add(1, SeqCst) + 1, SeqCst);
                    runner.in_rten(|_| ());
                    under_way.fetch_sub(1, SeqCst);
                });
            }
        });
        most.into_inner()
    }

    #[test]
    fn a_thread_of_a_batch_takes_no_other_stay_while_it_waits_for_a_model() {
        assert_eq!(most_under_way(1, 200), 1);
    }

    #[test]
    fn no_more_runs_are_under_way_than_the_limit() {
        assert!(most_under_way(8, 3) <= 3);
    }
}
