//! Threads for work that would hold up predictions if it ran on the threads that serve them.
//!
//! The lanes bound what can wait here.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

const THREADS_MAX: usize = 8;

/// On a busy machine, the scheduler then prefers a prediction to a table.
const NICENESS: i32 = 5;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPoolBuilder::new()
        .num_threads(cores.clamp(2, THREADS_MAX))
        .thread_name(|index| format!("bulk-{index}"))
        // Only Linux gives each thread a niceness of its own.
        .start_handler(|_| _ = cfg!(target_os = "linux").then(|| rustix::process::nice(NICENESS)))
        .build()
        .expect("the process can start a few threads")
});

/// Runs work on tables. Parallel iterators in it share the same few threads.
pub async fn bulk<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = oneshot::channel();
    POOL.spawn(move || _ = done.send(work()));
    result.await.expect("a panic in the pool ends the process")
}

/// The same, for work that nobody waits for.
pub fn detached(work: impl FnOnce() + Send + 'static) {
    POOL.spawn(work);
}

/// Runs work that must not queue behind tables, such as reading a storm's ids.
pub async fn urgent<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work)
        .await
        .expect("the work neither panics nor is cancelled")
}
