//! Notices that a whole process has not run for a while.
//!
//! A thread that does nothing else keeps looking at the [lease clock](crate::lease_clock), so that long
//! work on another thread does not pass for a pause.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use tamsin_protocol::Millis;

use crate::lease_clock;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// No machine is saved, run on and resumed in less time.
const PAUSE_MIN_MS: Millis = 2_000;

/// Watches for pauses until it is dropped.
pub struct Pauses(Arc<Mutex<Watch>>);

struct Watch {
    looked_at: Millis,
    has_paused: bool,
}

impl Watch {
    fn look(&mut self, now: Millis) {
        self.has_paused |= now >= self.looked_at + PAUSE_MIN_MS;
        self.looked_at = now;
    }
}

impl Pauses {
    /// Starts the thread.
    pub fn watch() -> io::Result<Self> {
        let watch = Arc::new(Mutex::new(Watch {
            looked_at: lease_clock::now(),
            has_paused: false,
        }));
        let shared = Arc::downgrade(&watch);
        thread::Builder::new()
            .name("pauses".into())
            .spawn(move || {
                while let Some(watch) = shared.upgrade() {
                    let mut watch = watch.lock().unwrap_or_else(PoisonError::into_inner);
                    watch.look(lease_clock::now());
                    drop(watch);
                    thread::sleep(LOOK_EVERY);
                }
            })?;
        Ok(Self(watch))
    }

    /// Whether a pause has ended since the last call, even if the thread has yet to wake from it.
    pub fn take(&self) -> bool {
        let mut watch = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        watch.look(lease_clock::now());
        std::mem::take(&mut watch.has_paused)
    }
}
