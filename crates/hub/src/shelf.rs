//! The hub's [`Shelf`], which the links' tasks use without waiting for the driver.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tamsin_hub_rules::Shelf;

#[derive(Clone, Default)]
pub(crate) struct SharedShelf(Arc<Mutex<Shelf>>);

impl SharedShelf {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
