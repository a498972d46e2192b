//! Notices that another process has run as this site, as a copy does that stands in for a frozen machine.
//!
//! A process takes much on trust that it checked at its start: that its trail is the newest, that a load which
//! was allowed may be stored, and that its holdings follow the confirmed ones. None of that holds once another
//! process has acted for the site, so this one must start again.

use tamsin_protocol::Welcome;

use super::core::Core;
use super::recovery::extends;

impl Core {
    /// Whether another process has joined since the last welcome. A ledger that has lost entries may name an
    /// earlier one, so only a ledger that extends this site's head counts.
    pub(super) fn learns_of_replacement(&mut self, welcome: &Welcome) -> bool {
        let known = [
            self.replacement.last_seen,
            Some(self.settings.incarnation.run),
            None,
        ];
        let own_head = self.memory.head.map(|signed| signed.head);
        let is_replaced = self.replacement.has_joined
            && !known.contains(&welcome.last_run)
            && extends(own_head, welcome.head, &welcome.proof);
        if !is_replaced {
            self.replacement.last_seen = welcome.last_run;
        }
        is_replaced
    }
}
