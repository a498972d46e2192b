//! A touch that holds up no entry.
//!
//! A touch adds nothing to the ledger, so the next entry need not wait for it. If the touch succeeds
//! first, it came before that entry, and its answers and grants are those of a heartbeat just before
//! the entry. The entry was worked out without those grants, which only a lapse depends on.
//!
//! If the touch fails, the cause may be this leader's own entry, so it proves nothing either way. Its
//! replies then wait for the next write, which began after their asking too.

use tamsin_protocol::{Event, Millis};
use tamsin_state::State;

use super::{LeaderState, SideTouch, Written};
use crate::entry_builder::DeferredReply;
use crate::output::{LinkId, Output};

impl LeaderState {
    /// Moves the replies of the touch that was just built to the side, if it has only routine ones.
    pub(crate) fn begin_side_touch(&mut self, state: &State) -> bool {
        let is_routine = |(_, reply): &(LinkId, DeferredReply)| {
            matches!(reply, DeferredReply::Answer(..) | DeferredReply::Grant(..))
        };
        let is_settled = self.head.is_some() && self.is_trusted(state);
        let may_begin =
            is_settled && self.side_touch.is_none() && self.deferred.iter().all(is_routine);
        if may_begin {
            self.meanwhile = None;
            self.side_touch = Some(SideTouch {
                replies: std::mem::take(&mut self.deferred),
                has_failed: false,
            });
        }
        may_begin
    }

    /// The touch has succeeded. `in_flight` are the events of any entry that began after it.
    pub(crate) fn conclude_side_touch(
        &mut self,
        touch: &Written,
        in_flight: &[Event],
        outputs: &mut Vec<Output>,
    ) {
        let Some(SideTouch { replies, .. }) = self.side_touch.take() else {
            return;
        };
        for (link, reply) in replies {
            match reply {
                DeferredReply::Grant(run, asked_at) if in_flight.contains(&Event::Lapse(run)) => {
                    self.ask_again(link, asked_at);
                }
                reply => self.send_deferred(touch, outputs, link, reply),
            }
        }
        // An idle leader makes no other write.
        self.announce_missing_keepers(touch, outputs);
    }

    pub(crate) fn fail_side_touch(&mut self) {
        if let Some(touch) = &mut self.side_touch {
            touch.has_failed = true;
        }
    }

    /// A later write has succeeded before the touch did, and takes over its answers.
    pub(super) fn supersede_side_touch(&mut self) {
        let Some(SideTouch { replies, .. }) = self.side_touch.take() else {
            return;
        };
        let later_replies = std::mem::take(&mut self.deferred);
        for (link, reply) in replies {
            match reply {
                DeferredReply::Grant(_, asked_at) => self.ask_again(link, asked_at),
                answer => self.deferred.push((link, answer)),
            }
        }
        self.deferred.extend(later_replies);
    }

    /// Leaves a request for a lease to the next write, which judges it afresh.
    fn ask_again(&mut self, link: LinkId, asked_at: Millis) {
        let site = self.site_at(link);
        if let Some(session) = site.and_then(|site| self.sessions.get_mut(&site)) {
            session.asked_at.get_or_insert(asked_at);
        }
    }

    /// Whether a touch is under way at the side. Queries then gather for the next one.
    pub(super) fn is_touching(&self) -> bool {
        matches!(&self.side_touch, Some(touch) if !touch.has_failed)
    }

    /// Whether a write is due at once, to find out if this hub still leads.
    pub(super) fn has_failed_touch(&self) -> bool {
        matches!(&self.side_touch, Some(touch) if touch.has_failed)
    }
}
