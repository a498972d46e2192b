//! Reads and writes the ledger, trying again until there is an outcome.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tamsin_ledger::{Error, Ledger, Outcome};
use tamsin_protocol::hub::Write;
use tamsin_protocol::{Entry, Position};
use tokio::time::sleep;

use crate::driver::Input;

/// How often a follower reads.
const POLL: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_millis(50);
/// A ledger that keeps failing is logged once in this many tries.
const TRIES_PER_WARNING: u32 = 100;

pub(crate) async fn read(
    ledger: Arc<dyn Ledger>,
    from: Position,
    caught_up: bool,
) -> Result<Input, crate::Error> {
    if caught_up {
        sleep(POLL).await;
    }
    let page = persist(|| ledger.read(from)).await?;
    let entries = page.entries.iter().map(|bytes| Entry::from_bytes(bytes)).collect::<Result<_, _>>()?;
    Ok(Input::Read { entries, length: page.length, pulse: page.pulse })
}

pub(crate) async fn write(ledger: Arc<dyn Ledger>, write: Write) -> Result<Input, crate::Error> {
    let outcome = match write {
        Write::Touch(length) => persist(|| ledger.touch(length)).await,
        Write::Append(position, entry) => {
            let bytes = Bytes::from(entry.to_bytes());
            persist(|| ledger.append(position, bytes.clone())).await
        }
    };
    Ok(match outcome? {
        Outcome::Written => Input::Written,
        Outcome::Overtaken => Input::Overtaken,
    })
}

async fn persist<T, F: Future<Output = Result<T, Error>>>(attempt: impl Fn() -> F) -> Result<T, Error> {
    let mut tries = 0;
    loop {
        tries += 1;
        match attempt().await {
            ended @ (Ok(_) | Err(Error::Rewound)) => return ended,
            Err(error) if tries % TRIES_PER_WARNING == 0 => {
                tracing::warn!(%error, "the ledger is not answering")
            }
            Err(error) => tracing::debug!(%error, "the ledger did not answer"),
        }
        sleep(RETRY).await;
    }
}
