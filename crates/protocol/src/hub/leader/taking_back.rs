//! Takes a lost history back from the members about once, though each of them has all of it.
//!
//! A member first offers the names of some copies, and then sends those that the leader asks for.
//! A name counts as taken back only once a sound copy of it has arrived, so no member can keep the
//! leader from asking another. Offers wait while [`GIVERS_MAX`] members are sending, because those
//! most likely bring the same copies.

use super::LeaderState;
use crate::hub::entry_builder::DeferredReply;
use crate::hub::session::Session;
use crate::{Millis, Reply};

/// With two, one member that is slow, dead or lying delays nobody.
const GIVERS_MAX: usize = 2;
/// How long a member counts as sending. Its copies are taken later too.
const GIVING_MS: Millis = 2_000;
/// One write answers no more offers once it has looked up this many names.
const WRITE_NAMES_MAX: usize = 400_000;

impl LeaderState {
    /// Answers the oldest offers, until enough members are sending.
    pub(super) fn answer_offers(&mut self, now: Millis) {
        let is_giving = |session: &&Session| now < session.gives_until;
        let mut givers = self.sessions.values().filter(is_giving).count();
        let sessions = self.sessions.values_mut();
        let mut waiting = Vec::from_iter(sessions.filter(|session| session.offered.is_some()));
        waiting.sort_by_key(|session| session.offered.as_ref().map(|offered| offered.at));
        let mut looked_up = 0;
        for session in waiting {
            if givers >= GIVERS_MAX || looked_up >= WRITE_NAMES_MAX {
                break;
            }
            let mut offered = session.offered.take().expect("it is waiting");
            looked_up += offered.names.len();
            offered.names.retain(|name| !self.taken_back.contains(name));
            if !offered.names.is_empty() {
                session.gives_until = now + GIVING_MS;
                givers += 1;
            }
            let reply = DeferredReply::Reply(offered.call, Reply::Wanted(offered.names));
            self.deferred.push((session.link, reply));
        }
    }
}
