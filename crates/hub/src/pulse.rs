//! A leader's heartbeat during one long step, such as applying the entry that ends a recovery.
//!
//! Deposing a busy leader helps nobody, since its successor has the same work to do. So a task
//! touches the ledger for it, which tells the sites nothing and grants nothing. That lasts only
//! while the driver's thread uses the processor, and not for ever: a leader that hangs is replaced.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tamsin_ledger::Ledger;
use tamsin_protocol::LogIndex;
use tokio::sync::watch;
use tokio::time::sleep;

const BEAT_EVERY: Duration = Duration::from_millis(200);
/// A step that takes longer than this is taken for an endless loop.
pub(crate) const STEP_MAX: Duration = Duration::from_secs(60);

/// When the leader's step began, and how long the ledger is with the leader's last write.
type Step = (Instant, LogIndex);

/// Beats for the thread that made it, until dropped.
pub(crate) struct Pulse(watch::Sender<Option<Step>>);

impl Pulse {
    pub(crate) fn start(ledger: Arc<dyn Ledger>) -> Self {
        let (steps, step) = watch::channel(None);
        tokio::spawn(beat(ledger, step, Effort::of_this_thread()));
        Self(steps)
    }

    /// A step begins. `length` is nothing unless this hub leads.
    pub(crate) fn begin_step(&self, length: Option<LogIndex>) {
        self.0
            .send_replace(length.map(|length| (Instant::now(), length)));
    }
}

async fn beat(ledger: Arc<dyn Ledger>, step: watch::Receiver<Option<Step>>, thread: Effort) {
    let mut ticks = None;
    while step.has_changed().is_ok() {
        sleep(BEAT_EVERY).await;
        let before = std::mem::replace(&mut ticks, thread.ticks());
        let step = *step.borrow();
        if let Some((began_at, length)) = step
            && ticks > before
            && (BEAT_EVERY..STEP_MAX).contains(&began_at.elapsed())
        {
            // If another hub has written meanwhile, the driver's next write finds that out.
            _ = ledger.touch(length).await;
        }
    }
}

/// Shows whether a thread is getting on.
pub(crate) struct Effort(Option<File>);

impl Effort {
    pub(crate) fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/stat").ok())
    }

    /// The sum of `utime` and `stime`, as `man proc_pid_stat` describes them.
    pub(crate) fn ticks(&self) -> Option<u64> {
        let mut buffer = [0; 1024];
        let length = self.0.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let (_, after_name) = str::from_utf8(&buffer[..length]).ok()?.rsplit_once(") ")?;
        let times = after_name.split(' ').skip(11).take(2);
        times.map(|ticks| ticks.parse::<u64>().ok()).sum()
    }
}

#[cfg(test)]
mod tests {
    use tamsin_ledger::{Backend, Settings};

    use super::*;

    #[test]
    fn a_leader_that_works_keeps_its_heartbeat_and_one_that_hangs_loses_it() {
        let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new());
        let runtime = runtime.unwrap();
        let settings = Settings {
            dir: dir.path().into(),
            backend: Backend::Embedded,
        };
        let ledger = runtime.block_on(tamsin_ledger::open(settings)).unwrap();
        let heartbeat = || runtime.block_on(ledger.read(1)).unwrap().heartbeat;
        let pulse = runtime.block_on(async { Pulse::start(Arc::clone(&ledger)) });

        pulse.begin_step(Some(0));
        let began_at = Instant::now();
        while heartbeat() < 3 {
            assert!(began_at.elapsed() < STEP_MAX / 2, "no heartbeat");
            (0..100_000).for_each(|number| _ = std::hint::black_box(number));
        }

        // One beat may be under way, one may be for the last of the work, and one for this reading.
        let before = heartbeat();
        std::thread::sleep(8 * BEAT_EVERY);
        assert!(heartbeat() <= before + 3);
    }
}
