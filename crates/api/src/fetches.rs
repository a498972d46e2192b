//! Has one task fetch something from the ledger for all who need it fresh, so that its size counts only once.

use std::time::Duration;

use tamsin_site::Error;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

/// While fetches fail, a caller waits as long as a question of its own would have.
const PATIENCE: Duration = Duration::from_secs(8);

type Outcome = Result<(), Error>;

#[derive(Default)]
pub struct Fetches {
    is_wanted: Notify,
    /// When the last fetch that has ended began, and how it ended.
    last: watch::Sender<Option<(Instant, Outcome)>>,
}

impl Fetches {
    /// Fetches for ever, whenever somebody waits and at least once in each `period`.
    pub async fn run<F: Future<Output = Outcome>>(&self, period: Duration, fetch: impl Fn() -> F) {
        loop {
            let began = Instant::now();
            let outcome = fetch().await;
            self.last.send_replace(Some((began, outcome)));
            _ = timeout(period, self.is_wanted.notified()).await;
        }
    }

    /// Has a fetch begin after this call.
    pub fn hurry(&self) {
        self.is_wanted.notify_one();
    }

    /// Waits for a fetch that begins after this call.
    pub async fn next(&self) -> Outcome {
        let (asked_at, mut last) = (Instant::now(), self.last.subscribe());
        self.hurry();
        loop {
            let seen = last.borrow_and_update().clone();
            match seen {
                Some((began, outcome)) if began >= asked_at => return outcome,
                Some((_, Err(failure))) => {
                    _ = timeout_at(asked_at + PATIENCE, last.changed())
                        .await
                        .map_err(|_| failure)?;
                }
                _ => _ = last.changed().await,
            }
        }
    }
}
