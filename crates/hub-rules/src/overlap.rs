//! What a driver calls so that neither a touch nor other work delays an erasure's entries.

use tamsin_protocol::Millis;

use super::leader::Written;
use super::{Hub, Role, Write};

impl Hub {
    /// When to call [`Hub::next_write`] again even without input, if it has just held a write back.
    pub fn gathers_until(&self) -> Option<Millis> {
        self.gathers_until
    }

    /// Makes a *side touch* of the write that [`Hub::next_write`] has just returned, if that is a
    /// routine touch. The next write may then begin at once.
    ///
    /// If this returns true, the driver tries the touch once and calls [`Hub::end_side_touch`], in
    /// place of [`Hub::written`] or [`Hub::overtaken`].
    pub fn begin_side_touch(&mut self) -> bool {
        if let (Role::Leading(leader), Some(Write::Touch(_))) = (&mut self.role, &self.in_flight)
            && !self.has_side_touch
            && leader.begin_side_touch(&self.state)
        {
            (self.in_flight, self.has_side_touch) = (None, true);
            return true;
        }
        false
    }

    /// The side touch has succeeded, or else it has failed or was given up.
    pub fn end_side_touch(&mut self, now: Millis, has_succeeded: bool) {
        self.has_side_touch = false;
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        if !has_succeeded || self.is_doubting {
            return leader.fail_side_touch();
        }
        let in_flight = match &self.in_flight {
            Some(Write::Append(_, entry)) => &entry.events[..],
            _ => &[],
        };
        let touch = Written {
            state: &self.state,
            events: &[],
            signer: &self.settings.signer,
            hubs_voting: self.hubs_voting,
            now,
        };
        leader.conclude_side_touch(&touch, in_flight, &mut self.outputs);
    }
}
