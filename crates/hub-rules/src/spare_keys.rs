//! The keyrings that sites have sent this hub [in case it comes to lead](tamsin_protocol::ToHub::SpareKeys).

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_protocol::sealing::{Keyring, KeyringTree};
use tamsin_state::State;

use super::output::LinkId;

/// A hub that follows may have yet to read of so many admissions.
const UNREAD_ADMISSIONS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct SpareKeys(BTreeMap<LinkId, Arc<KeyringTree>>);

impl SpareKeys {
    /// If it keeps none, an offer that needs them ends its link, and the site sends them on the next.
    pub(super) fn keep(&mut self, state: &State, link: LinkId, keyring: Arc<Keyring>) {
        self.0.remove(&link);
        if keyring.is_possible(state.members().count() + UNREAD_ADMISSIONS_MAX) {
            self.0.insert(link, Arc::new(KeyringTree::new(keyring)));
        }
    }

    pub(super) fn take(&mut self, link: LinkId) -> Option<Arc<KeyringTree>> {
        self.0.remove(&link)
    }
}
