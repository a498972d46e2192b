//! What the listener, the scorers, the webhook and the page share.

use std::sync::{Arc, Mutex, PoisonError};

use tamsin_fhir::Mapping;
use tokio::sync::Notify;

use crate::alarms::Watch;
use crate::census::Census;
use crate::event::Millis;
use crate::scores::Scores;
use crate::shapes::Feed;

pub struct State {
    pub census: Census,
    pub scores: Scores,
    pub feed: Feed,
    pub watch: Watch,
    /// How many alerts have been raised since the start.
    pub alerts: u64,
    pub mapping: Arc<Mapping>,
}

pub struct Ward {
    pub state: Mutex<State>,
    /// Wakes a scorer.
    pub stay_changed: Notify,
    /// Wakes the webhook.
    pub alert_raised: Notify,
    pub has_webhook: bool,
    pub snooze: Millis,
}

impl Ward {
    /// Works on the state. Files are written under its lock, but appended records are synced outside
    /// it, so that connections wait for the disk side by side.
    pub fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        work(&mut self.state.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// Runs `work`, which waits for the disk, off the threads that serve connections.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
