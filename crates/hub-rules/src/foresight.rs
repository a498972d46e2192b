//! Applying a large entry to a copy of the state while it is being written.
//!
//! The rules go on with the state as it was, and see the copy only once the entry is durable. So nothing that
//! a site is told can rest on a write that fails.

use tamsin_protocol::Millis;
use tamsin_state::State;

use crate::{Dispatch, Hub, Write};

impl Hub {
    /// Work for another thread that gives the state after the write in flight, if that is worth a copy.
    /// Until the write has ended, the tables of this hub must not be frozen, and must adopt no save.
    pub fn foresee(&self) -> Option<impl FnOnce() -> State + Send + use<>> {
        let Some(Write::Append(_, entry)) = &self.in_flight else {
            return None;
        };
        self.state.is_worth_a_copy(entry).then(|| {
            let (mut state, entry) = (self.state.clone(), entry.clone());
            move || {
                state.apply(&entry);
                state
            }
        })
    }

    /// [`Self::written_with`] for a write whose state was [`foreseen`](Self::foresee). Returns the state
    /// before it, which takes long to free.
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
