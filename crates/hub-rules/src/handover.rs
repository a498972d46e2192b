//! How a hub hands its office over, when it is stopped cleanly or [another does better](super::fitness).
//!
//! Nothing that is promised rests on this. The successor claims the lead as after any failure, and only
//! skips the wait for the leader's silence.

use tamsin_protocol::{Event, Millis};

use super::election::STAGGER_MS;
use super::vacancy::Stopping;
use super::{Hub, Rival, Role};

/// How much longer the other hubs wait than the successor that the leader has named. That is enough
/// for its claim to reach them.
const SUCCESSORS_START_MS: Millis = 300;

impl Hub {
    /// The process is about to end. The hub begins no write until [`Hub::resign`], and never takes over.
    pub fn begin_stopping(&mut self) {
        self.stopping.get_or_insert(Stopping::Pausing);
    }

    /// Has a leader give up its office, to the hub with this number if one is named.
    pub fn resign(&mut self, successor: Option<u8>) {
        self.stopping = Some(Stopping::Resigning(successor));
    }

    /// Whether [`Hub::resign`] has been carried out, so that the process may end. A leader that is still
    /// surveying may act on nothing, so it just ends.
    pub fn has_resigned(&self) -> bool {
        matches!(self.stopping, Some(Stopping::Resigning(_)))
            && (self.is_following() || self.state.is_surveying())
    }

    /// Notes this hub's own [delay](Rival::delay_ms), and the other hubs that could lead. Call it several
    /// times a second.
    pub fn compare_delays(&mut self, now: Millis, delay_ms: Millis, rivals: &[Rival]) {
        let sites = self.sites_linked(now);
        self.fitness.compare(now, delay_ms, sites, rivals);
    }

    /// Whether this hub has lately handed over for being slow, and so should be nobody's [`Rival`].
    pub fn is_resting(&self, now: Millis) -> bool {
        self.fitness.is_resting(now)
    }

    /// How much longer a follower waits before it takes over, to let a better hub go first.
    pub(super) fn handicap_ms(&self) -> Millis {
        self.reach.handicap_ms() + self.fitness.handicap_ms()
    }

    /// The only events that a stopping hub still writes, once they are due.
    pub(super) fn last_events(&self, now: Millis) -> Option<Vec<Event>> {
        match (&self.role, self.stopping?) {
            (Role::Leading(leader), Stopping::Resigning(successor)) if !self.has_resigned() => {
                Some(leader.resignation(&self.state, now, successor))
            }
            _ => None,
        }
    }

    /// How long this hub waits before it takes over from a leader that has resigned. Nothing if
    /// none has, or if this hub has started cold, and so should let the others go first.
    pub(super) fn wait_for_vacancy_ms(&self) -> Option<Millis> {
        let vacancy = self.vacancy.filter(|_| self.witnessed)?;
        let turn_ms = STAGGER_MS * Millis::from(self.settings.index - 1) + self.handicap_ms();
        Some(match vacancy.successor {
            Some(successor) if successor == self.settings.index => self.reach.handicap_ms(),
            Some(_) => SUCCESSORS_START_MS + turn_ms,
            None => turn_ms,
        })
    }
}
