//! Waiting for a federation to reach some state.

use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::Result;

/// Polls `attempt` until it succeeds. After `patience`, fails with what it last said.
pub async fn eventually<T, F>(
    what: impl Display,
    patience: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let started = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if started.elapsed() > patience => {
                return Err(error.context(format!("waited {patience:?} for {what}")));
            }
            Err(_) => {
                let pause = (started.elapsed() / 50)
                    .clamp(Duration::from_millis(5), Duration::from_millis(200));
                tokio::time::sleep(pause).await;
            }
        }
    }
}
