//! Tries a call to the ledger again, until there is an outcome or an error that time will not cure.

use std::time::Duration;

use tamsin_ledger::Error;
use tokio::time::sleep;

const RETRY: Duration = Duration::from_millis(50);
/// A ledger that keeps failing is logged once in this many tries.
const TRIES_PER_WARNING: u32 = 100;

pub(crate) async fn persist<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    let mut tries = 0;
    loop {
        tries += 1;
        match attempt().await {
            Ok(outcome) => return Ok(outcome),
            Err(error) if !error.is_transient() => return Err(error),
            Err(error) if tries % TRIES_PER_WARNING == 0 => {
                tracing::warn!(%error, "the ledger is not answering")
            }
            Err(error) => tracing::debug!(%error, "the ledger did not answer"),
        }
        sleep(RETRY).await;
    }
}
