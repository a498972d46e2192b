//! The worker that reads the whole archive over and over, so that rot is found while other copies
//! are still sound.
//!
//! It goes from the newest segment to the oldest. A segment that hashes to a known tip vouches for
//! the tip that it starts from, so at every step the scrub knows what the next segment must end in,
//! even if that file is gone. The same tip later proves that a repair is the original.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::archive::{Anchor, Archive};
use crate::{Error, blocking, locked};

/// The average pace, unless a read has found damage.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(5);
/// A repair's first attempt gets this long, and each further one twice as long as the last.
const PATIENCE_MIN: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_secs(600);

/// What the scrub of a hub's archive has done since the ledger was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Integrity {
    /// How often it has found the whole archive sound, repairs included.
    pub passes: u64,
    /// How many segments it has repaired.
    pub repairs: u64,
    /// Whether it has found damage that is not repaired yet.
    pub damaged: bool,
}

/// Where sound copies come from.
pub(crate) trait Mender {
    /// Tries to restore the segment that ends at `anchor`, for as long as it is let.
    fn mend(&self, anchor: Anchor) -> impl Future<Output = Result<(), Error>> + Send;

    /// Clears up after an attempt, finished or not.
    fn tidy(&self) -> impl Future<Output = ()> + Send;
}

#[derive(Default)]
pub(crate) struct Scrub {
    integrity: Mutex<Integrity>,
    alarm: Notify,
}

impl Scrub {
    pub fn integrity(&self) -> Integrity {
        *locked(&self.integrity)
    }

    /// Has the scrub run at full speed, because somebody is waiting for a damaged entry.
    pub fn hurry(&self) {
        self.alarm.notify_one();
    }

    /// Runs until dropped.
    pub async fn run(&self, archive: Arc<Archive>, mender: &impl Mender) {
        let mut hurried = false;
        loop {
            hurried = match self.pass(&archive, mender, hurried).await {
                Ok(true) => true,
                Ok(false) => self.rest(REST_BETWEEN_PASSES).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot scrub the ledger");
                    sleep(REST_BETWEEN_PASSES).await;
                    false
                }
            };
        }
    }

    /// Says whether it broke off, to be started again in a hurry.
    async fn pass(
        &self,
        archive: &Arc<Archive>,
        mender: &impl Mender,
        hurried: bool,
    ) -> Result<bool, Error> {
        let (mut anchor, mut patience, mut next_attempt) =
            (archive.anchor(), PATIENCE_MIN, Instant::now());
        let (entries, mut owed, mut repairing) = (anchor.tip.length, Duration::ZERO, false);
        while anchor.tip.length > 0 {
            if !hurried && !repairing && self.rest(owed).await {
                return Ok(true);
            }
            let archive = archive.clone();
            match blocking(move || archive.check(anchor)).await {
                Ok(None) => return Ok(true),
                Ok(Some((earlier, bytes))) => {
                    if std::mem::take(&mut repairing) {
                        tracing::info!(
                            through = anchor.tip.length,
                            "repaired a segment of the ledger"
                        );
                        let mut integrity = locked(&self.integrity);
                        (integrity.repairs, integrity.damaged) = (integrity.repairs + 1, false);
                    }
                    (anchor, patience, next_attempt) = (earlier, PATIENCE_MIN, Instant::now());
                    owed = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
                }
                Err(error @ Error::Damaged { .. }) => {
                    tracing::error!(%error, "the scrub found damage");
                    (locked(&self.integrity).damaged, repairing) = (true, true);
                    // Hopeless damage, or a disk that does not keep repairs, must not flood the
                    // other hubs.
                    sleep_until(next_attempt).await;
                    next_attempt = Instant::now() + patience;
                    if let Ok(Err(error)) = timeout(patience, mender.mend(anchor)).await {
                        tracing::warn!(%error, "cannot repair the ledger yet");
                    }
                    mender.tidy().await;
                    patience = PATIENCE_MAX.min(2 * patience);
                }
                Err(error) => return Err(error),
            }
        }
        {
            let mut integrity = locked(&self.integrity);
            (integrity.passes, integrity.damaged) = (integrity.passes + 1, false);
        }
        tracing::debug!(entries, "scrubbed the ledger");
        Ok(!hurried && self.rest(owed).await)
    }

    /// Says whether the rest was cut short by [`Scrub::hurry`].
    async fn rest(&self, time: Duration) -> bool {
        timeout(time, self.alarm.notified()).await.is_ok()
    }
}
