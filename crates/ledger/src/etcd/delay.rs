//! How much this hub's own disk and line would add to each write, if it led.
//!
//! The time of a real write cannot tell, because a slow leader of etcd slows every hub's writes alike.
//! So each hub syncs a file of its own, and asks each member for its list of members. That answer needs
//! no disk, whereas a status waits for a commit that is under way.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::absence;
use super::client::Client;
use super::wire::MemberList;
use crate::error::At;
use crate::{Error, blocking, locked, majority, nonce};

const PROBE_EVERY: Duration = Duration::from_millis(250);
/// A probe counts as this long at most, and so does one that fails. One long pause of the process then
/// moves the mean little, and a probe that hangs keeps counting.
const SAMPLE_MAX: Duration = Duration::from_millis(600);
const SAMPLES: usize = 8;
/// A disk is slow if each of its last two syncs has taken this long.
const SLOW_SYNC: Duration = Duration::from_millis(400);

/// The times of the latest probes of one thing.
#[derive(Default)]
struct Gauge {
    samples: Mutex<VecDeque<Duration>>,
    /// When each of the last two probes that succeeded began and ended, the newest first.
    successes: Mutex<[Option<(Duration, Duration)>; 2]>,
    /// When the probe began that is under way.
    running_since: Mutex<Option<Duration>>,
}

impl Gauge {
    fn add(&self, sample: Duration) {
        let mut samples = locked(&self.samples);
        samples.truncate(SAMPLES - 1);
        samples.push_front(sample.min(SAMPLE_MAX));
    }

    fn mean(&self) -> Option<Duration> {
        let samples = locked(&self.samples);
        (samples.len() == SAMPLES).then(|| samples.iter().sum::<Duration>() / SAMPLES as u32)
    }

    async fn keep_probing<F: Future<Output = Result<(), Error>>>(&self, probe: impl Fn() -> F) {
        loop {
            let first_began_at = absence::now();
            *locked(&self.running_since) = Some(first_began_at);
            let (mut began_at, mut probing) = (Instant::now(), std::pin::pin!(probe()));
            let outcome = loop {
                match timeout(SAMPLE_MAX, &mut probing).await {
                    Ok(outcome) => break outcome,
                    Err(_) => self.add(SAMPLE_MAX),
                }
                began_at = Instant::now();
            };
            *locked(&self.running_since) = None;
            if outcome.is_ok() {
                let mut successes = locked(&self.successes);
                successes.rotate_right(1);
                successes[0] = Some((first_began_at, absence::now()));
            }
            self.add(outcome.map_or(SAMPLE_MAX, |()| began_at.elapsed()));
            sleep(PROBE_EVERY).await;
        }
    }
}

#[derive(Default)]
pub(super) struct Delay {
    disk: Arc<Gauge>,
    /// One for each hub's member, in order. There are none with an external etcd.
    lines: Vec<Arc<Gauge>>,
    /// This hub's place among those.
    own: usize,
}

impl Delay {
    /// Probes the disk of `dir`, and the lines to the `client`'s first `members`, until `workers` end.
    pub fn measure(
        dir: PathBuf,
        client: &Client,
        own: usize,
        members: usize,
        workers: &mut JoinSet<()>,
    ) -> Self {
        let mut delay = Self {
            own,
            ..Self::default()
        };
        let (disk, file) = (Arc::clone(&delay.disk), Mutex::default());
        let probe = Arc::new(Probe { dir, file });
        workers.spawn(async move { disk.keep_probing(|| Arc::clone(&probe).sync()).await });
        for member in 0..members {
            let (line, client) = (Arc::<Gauge>::default(), client.clone());
            delay.lines.push(Arc::clone(&line));
            workers.spawn(async move {
                let ask = || async {
                    client
                        .ask(member, MemberList {}, SAMPLE_MAX)
                        .await
                        .map(drop)
                };
                line.keep_probing(ask).await;
            });
        }
        delay
    }

    /// How long this hub's syncs take, if they are slow.
    pub fn slow_sync(&self) -> Option<Duration> {
        let successes = *locked(&self.disk.successes);
        let times = successes.map(|it| it.map(|(began_at, ended_at)| ended_at - began_at));
        (times.into_iter().min()?).filter(|&least| least >= SLOW_SYNC)
    }

    /// The same, but going by the last sync or the present one alone.
    pub fn latest_slow_sync(&self) -> Option<Duration> {
        let last = locked(&self.disk.successes)[0].map(|(began_at, ended_at)| ended_at - began_at);
        let present = locked(&self.disk.running_since).map(|at| absence::now() - at);
        last.max(present).filter(|&most| most >= SLOW_SYNC)
    }

    /// A time at or after which every member has answered.
    pub fn all_answered_at(&self) -> Option<Duration> {
        let newest = |line: &Arc<Gauge>| Some(locked(&line.successes)[0]?.0);
        self.lines.iter().map(newest).min()?
    }

    /// Bounds on the time of a sync, and of a round trip to as many members as a write needs. Nothing until
    /// there are enough samples.
    ///
    /// The upper one includes the waits for a processor, and the lower one does not. A hub is judged by its
    /// lower bound against the others' upper ones, so a busy machine is no reason to hand over.
    pub fn get(&self) -> Option<RangeInclusive<Duration>> {
        let (disk, lines) = (self.disk.mean()?, self.lines.iter().map(|line| line.mean()));
        let mut lines: Vec<Duration> = lines.collect::<Option<_>>()?;
        // The hub's own member is asked over no line, so that time is spent waiting for a processor.
        let Some(&overhead) = lines.get(self.own) else {
            return Some(disk..=disk);
        };
        lines.sort_unstable();
        let line = lines[majority(lines.len()) - 1];
        Some(disk.saturating_sub(overhead) + line.saturating_sub(overhead)..=disk + line)
    }
}

/// A file with no name, beside the archive.
struct Probe {
    dir: PathBuf,
    file: Mutex<Option<File>>,
}

impl Probe {
    async fn sync(self: Arc<Self>) -> Result<(), Error> {
        blocking(move || self.write().at(&self.dir)).await
    }

    fn write(&self) -> io::Result<()> {
        let file = match &mut *locked(&self.file) {
            Some(file) => file.try_clone()?,
            none => none.insert(tempfile::tempfile_in(&self.dir)?).try_clone()?,
        };
        file.write_all_at(&nonce().to_le_bytes(), 0)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gauge(sample_ms: u64) -> Arc<Gauge> {
        let gauge = Gauge::default();
        (0..SAMPLES).for_each(|_| gauge.add(Duration::from_millis(sample_ms)));
        gauge.into()
    }

    fn delay_ms(disk_ms: u64, lines_ms: &[u64]) -> RangeInclusive<u128> {
        let delay = Delay {
            disk: gauge(disk_ms),
            lines: lines_ms.iter().map(|&ms| gauge(ms)).collect(),
            own: 0,
        };
        let (least, most) = delay.get().unwrap().into_inner();
        least.as_millis()..=most.as_millis()
    }

    #[test]
    fn a_hub_is_not_blamed_for_the_lines_of_a_minority() {
        assert_eq!(delay_ms(5, &[0, 600, 40]), 45..=45);
        assert_eq!(delay_ms(5, &[0, 600, 300]), 305..=305);
        assert_eq!(delay_ms(5, &[0, 600, 40, 50, 600]), 55..=55);
        assert_eq!(delay_ms(300, &[]), 300..=300);
    }

    #[test]
    fn waiting_for_a_processor_makes_a_hub_neither_a_worse_leader_nor_a_better_successor() {
        assert_eq!(delay_ms(205, &[200, 240, 240]), 45..=445);
    }

    #[test]
    fn one_long_pause_moves_the_mean_little() {
        let gauge = gauge(0);
        gauge.add(Duration::from_secs(60));
        assert_eq!(gauge.mean(), Some(Duration::from_millis(75)));
    }
}
