//! Applying an entry to a second state before it is written, so that one which cannot be applied never is.
//!
//! The rules go on with the state as it was, and see the other only once the entry is durable. So nothing that
//! a site is told can rest on a write that fails.

use tamsin_protocol::{Entry, Millis};
use tamsin_state::State;

use crate::{Dispatch, Hub, Write};

impl Hub {
    /// The entry that is being written, if any.
    pub fn entry_in_flight(&self) -> Option<&Entry> {
        match &self.in_flight {
            Some(Write::Append(_, entry)) => Some(entry),
            _ => None,
        }
    }

    /// [`Self::written_with`] for an entry that has been applied to a copy of the state. Returns the state before it.
    /// Since that copy was made, the tables of this hub must not have been frozen, and must have adopted no save.
    pub fn written_as(&mut self, now: Millis, foreseen: State, dispatch: Dispatch) -> State {
        assert!(
            matches!(self.in_flight, Some(Write::Append(log_index, _)) if log_index == foreseen.last_index()),
            "a state is foreseen for the write in flight"
        );
        let before = std::mem::replace(&mut self.state, foreseen);
        self.written_with(now, dispatch);
        before
    }
}
