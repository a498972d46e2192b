//! Telling a learner, from another thread, that the slice it is training is no longer wanted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::Error;

type Interrupt = Box<dyn FnOnce() + Send>;

/// Shared by the one who trains a slice and the one who asked for it.
#[derive(Clone, Default)]
pub struct Stop(Arc<Shared>);

#[derive(Default)]
struct Shared {
    requested: AtomicBool,
    interrupt: Mutex<Option<Interrupt>>,
}

impl Stop {
    /// Asks the learner to give up. It cannot be taken back.
    pub fn request(&self) {
        let mut interrupt = self.interrupt();
        self.0.requested.store(true, Ordering::SeqCst);
        interrupt
            .take()
            .into_iter()
            .for_each(|interrupt| interrupt());
    }

    /// Fails once a stop has been requested. It is cheap enough for a learner's inner loop.
    pub fn check(&self) -> Result<(), Error> {
        if self.0.requested.load(Ordering::SeqCst) {
            Err(Error::Stopped)
        } else {
            Ok(())
        }
    }

    /// Runs `wait`, which blocks and so cannot check. A request calls `interrupt`, which must make
    /// it return.
    pub fn interrupting<T>(
        &self,
        interrupt: impl FnOnce() + Send + 'static,
        wait: impl FnOnce() -> T,
    ) -> Result<T, Error> {
        *self.interrupt() = Some(Box::new(interrupt));
        let outcome = self.check().map(|()| wait());
        *self.interrupt() = None;
        self.check().and(outcome)
    }

    fn interrupt(&self) -> MutexGuard<'_, Option<Interrupt>> {
        self.0
            .interrupt
            .lock()
            .expect("an interrupt does not panic")
    }
}
