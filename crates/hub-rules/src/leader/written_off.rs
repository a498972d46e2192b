//! Writes off the rosters of removed hospitals. See [`State::may_write_off`].

use tamsin_protocol::Event;
use tamsin_state::State;

use super::LeaderState;

impl LeaderState {
    /// An operator whose word comes too early repeats it.
    pub(super) fn write_off(&mut self, state: &State) -> Option<Event> {
        let named = self
            .to_write_off
            .take()
            .filter(|&it| state.may_write_off(it));
        let site = named.or_else(|| state.removed_before_its_start())?;
        Some(Event::WriteOff { site })
    }
}
