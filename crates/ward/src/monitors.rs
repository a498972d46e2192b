//! When each bed's monitor last sent results without an id.
//!
//! Such results go to whoever is in the bed at that moment. A patient whose arrival is entered later
//! does not get them, and their nurse must know that.

use std::collections::HashMap;

use crate::event::{Millis, Place};
use crate::files::Key;

const BEDS_MAX: usize = 100_000;

#[derive(Default)]
pub struct Monitors {
    /// The time of the newest result, and who got it.
    newest: HashMap<Place, (Millis, Option<Key>)>,
    /// Any monitor may have sent results until then, which are not remembered.
    forgotten_until: Option<Millis>,
}

impl Monitors {
    pub fn forget(&mut self, now: Millis) {
        self.newest.clear();
        self.forgotten_until = Some(now);
    }

    pub fn note(&mut self, bed: &Place, time: Millis, recipient: Option<Key>, now: Millis) {
        if self.newest.len() >= BEDS_MAX {
            self.forget(now);
        }
        let newest = self.newest.entry(bed.without_facility());
        let newest = newest.or_insert((time, recipient));
        if newest.0 <= time {
            *newest = (time, recipient);
        }
    }

    /// The time of a result that `patient` may have missed, if they have been in `bed` since `arrived`.
    pub fn missed_by(&self, patient: Key, bed: &Place, arrived: Millis) -> Option<Millis> {
        let time = match self.newest.get(&bed.without_facility()) {
            Some(&(time, recipient)) => (recipient != Some(patient)).then_some(time),
            None => self.forgotten_until,
        };
        time.filter(|&time| arrived <= time)
    }
}
