//! Ctrl-C, for commands that have a temporary federation to take down.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Completes when the user or the system asks this process to stop.
pub async fn interrupted() -> Result<()> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Does `work`, or fails when interrupted, so that destructors run.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        outcome = work => outcome,
        signalled = interrupted() => signalled.and_then(|()| bail!("interrupted")),
    }
}
