//! What a hub does that may not run where it last ran. See [`State::waits_for_old_hubs`](tamsin_state::State).

use tamsin_protocol::LastPlace;

use crate::Hub;

impl Hub {
    /// Whether this hub has yet to write that it has moved. One that joins a running ledger need not, since the hubs
    /// that it has left behind are no quorum.
    pub(super) fn must_note_move(&self) -> bool {
        let state = &self.state;
        let may_be_second = match self.precautions.last_place {
            LastPlace::Here => false,
            LastPlace::Unknown => state.is_restored() || state.is_halted(),
            LastPlace::Elsewhere => state.is_surveying() || state.is_halted(),
        };
        may_be_second && !state.moves().contains(&self.settings.run)
    }

    /// Takes this for the hub's place once no hospital can be left with its old machine, and returns whether it
    /// has just done so. Call this only when the hub has read the whole ledger.
    pub fn settles_in(&mut self) -> bool {
        let state = &self.state;
        let is_open = state.is_surveying() || state.is_halted() || state.waits_for_old_hubs();
        self.trusts_ledger()
            && !is_open
            && std::mem::take(&mut self.precautions.last_place) != LastPlace::Here
    }
}
