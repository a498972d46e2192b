//! Frames of one patient from different histories, as when a backup meets a mirror that went on
//! without it. The store cannot tell which was confirmed, so it keeps them all until a load, which
//! knows that from the ledger, has joined them.

use tamsin_protocol::Pseudonym;

use crate::error::Error;
use crate::store::Store;
use crate::unreadable::Held;

impl Store {
    /// The patient's frames in [`Index::rivals`](crate::Index::rivals).
    pub fn read_rivals(&self, pseudonym: Pseudonym) -> Result<Vec<Held>, Error> {
        let rivals = self.index.read().rivals.get(&pseudonym).cloned();
        let entries = rivals.iter().flatten();
        entries.map(|entry| self.read_any_copy(entry)).collect()
    }
}
