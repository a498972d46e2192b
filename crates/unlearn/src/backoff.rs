//! Backing off from work that failed.

use std::fmt::Display;
use std::time::Duration;

use crate::Timestamp;

const FIRST_DELAY: Duration = Duration::from_millis(20);
const LONGEST_DELAY: Duration = Duration::from_secs(10);

/// A failure that has not been followed by a success.
pub(crate) struct Backoff {
    pub retry_at: Timestamp,
    pub reason: String,
    delay: Duration,
}

impl Backoff {
    /// Waits twice as long as after the `previous` failure.
    pub fn after(previous: Option<Self>, error: &impl Display, now: Timestamp) -> Self {
        let delay = previous.map_or(FIRST_DELAY, |previous| {
            LONGEST_DELAY.min(2 * previous.delay)
        });
        tracing::warn!(%error, ?delay, "work failed and will be tried again");
        Self {
            retry_at: now + delay,
            reason: error.to_string(),
            delay,
        }
    }
}
