//! Leaves the covers of the site's own offers on the hubs' shelves, and marks one for each round.

use tamsin_protocol::{LogIndex, ShelvedCover, ToHub};

use super::core::Core;

/// One session's shelving.
#[derive(Default)]
pub(super) struct Shelving {
    /// Whether the leader has asked for it.
    is_on: bool,
    /// The last round in which the site was named as a holder.
    round: LogIndex,
    /// Until a cover is marked for that round, the erasure that the cover must have taken in.
    owed: Option<LogIndex>,
    /// The last offer, for as long as no other is due. The leader's word may come after it.
    last: Option<Offered>,
}

struct Offered {
    applied: LogIndex,
    taken_in: LogIndex,
    cover: ShelvedCover,
}

impl Shelving {
    pub(super) fn begin(&mut self, core: &mut Core) {
        self.is_on = true;
        self.shelve_last(core);
    }

    /// The site is a holder in this `round`, which began after its `last_erasure`.
    pub(super) fn join(&mut self, core: &mut Core, round: LogIndex, last_erasure: LogIndex) {
        if std::mem::replace(&mut self.round, round) != round {
            self.owed = Some(last_erasure);
            self.shelve_last(core);
        }
    }

    /// Shelves the cover of `message`, if that is an offer. It `is_final` if it answers the last batch.
    pub(super) fn offer(&mut self, core: &mut Core, message: &ToHub, is_final: bool) {
        let ToHub::Offer {
            applied,
            taken_in,
            contribution,
        } = message
        else {
            return;
        };
        self.last = ShelvedCover::of(&contribution.cover()).map(|cover| Offered {
            applied: *applied,
            taken_in: *taken_in,
            cover,
        });
        self.shelve_last(core);
        self.last.take_if(|_| !is_final);
    }

    /// Leaves the site's keyring with the hubs that may come to lead.
    pub(super) fn leave_keys(&self, core: &mut Core) {
        if let Some(keyring) = core.exchange.keyring().filter(|_| self.is_on) {
            core.shelves.leave_keys(&keyring, &mut core.outputs);
        }
    }

    /// The last offer may have seen a patient who is being erased.
    pub(super) fn forget_cover(&mut self) {
        self.last = None;
    }

    fn shelve_last(&mut self, core: &mut Core) {
        if let Some(last) = self.last.as_ref().filter(|_| self.is_on) {
            let owed = self.owed.take_if(|erased_at| last.taken_in >= *erased_at);
            let message = ToHub::Shelve {
                applied: last.applied,
                round: owed.map(|_| self.round),
                cover: last.cover.clone(),
            };
            core.shelves.tell_all(&message, &mut core.outputs);
        }
    }
}
