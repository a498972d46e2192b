//! The JWTs that have been used and have not yet expired. A restart forgets them.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Mutex, PoisonError};

use crate::problem::{Refusal, Result};

/// This is enough for over 2,500 calls a second, with JWTs that last five minutes.
const REMEMBERED_MAX: usize = 1_000_000;

#[derive(Default)]
pub(super) struct Spent {
    hasher: RandomState,
    /// The second in which each expires, and a keyed hash of its id.
    by_expiry: Mutex<BTreeSet<(u64, u64)>>,
}

impl Spent {
    /// Adds a JWT unless it is there, and forgets those from before `oldest_expiry`.
    pub fn add(&self, id: impl Hash, expiry: f64, oldest_expiry: f64) -> Result<()> {
        let entry = (expiry as u64, self.hasher.hash_one(id));
        let is_expired = |entry: &(u64, u64)| entry.0 < oldest_expiry as u64;
        let mut spent = self
            .by_expiry
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        while spent.first().is_some_and(is_expired) {
            spent.pop_first();
        }
        if is_expired(&entry) {
            // It expired while it waited for its key, so its first use may just have been forgotten.
            Err(Refusal::Jwt("it has expired".into()))
        } else if spent.len() >= REMEMBERED_MAX {
            Err(Refusal::Overloaded)
        } else if spent.insert(entry) {
            Ok(())
        } else {
            Err(Refusal::Jwt("it has been used; sign each call anew".into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jwt_works_once_and_takes_no_room_after_it_has_expired() {
        let spent = Spent::default();
        assert!(spent.add("first", 100.5, 0.0).is_ok());
        for oldest_expiry in [0.0, 100.5, 101.0] {
            assert!(spent.add("first", 100.5, oldest_expiry).is_err());
        }
        assert!(spent.add("second", 200.0, 101.0).is_ok());
        assert_eq!(spent.by_expiry.lock().unwrap().len(), 1);
    }
}
