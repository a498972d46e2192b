//! The migration of a ledger that was begun by a release without keepers.
//!
//! Such a release handed no removal over, and the copies that its sites kept have no addenda and no times
//! of open erasures. The migration runs once, in the entry that names [`Vocabulary::SECOND`]. So it also
//! mends a ledger on which release d5d8d780 has named keepers meanwhile.

use tamsin_protocol::{Event, Vocabulary};

use crate::State;
use crate::recovery::guards::BeforeKeepers;

impl State {
    /// Call this once each entry has had its other effects. It takes notes until the migration is due, and then runs it.
    pub(crate) fn migrate_to_keepers(&mut self, events: &[Event]) {
        if self.log.vocabulary() >= Vocabulary::SECOND {
            let BeforeKeepers { removed, changes } =
                std::mem::take(&mut self.recovery.guards.before_keepers);
            // A copy of the ledger that lacks one of these removals names no keepers, so no quorum can
            // end its survey. The removed hospitals therefore need not be in the first handover's.
            if let Some(former) = &mut self.recovery.guards.former {
                former
                    .doubtfully_removed
                    .retain(|site| !removed.contains(site));
            }
            self.recovery.guards.kept_removals.extend(removed);
            self.erasures.repeat_changes(changes);
        } else if self.recovery.guards.named_at == 0 && !self.is_halted() {
            self.recovery.guards.before_keepers.changes = self.erasures.changes_counted();
            // A recovery can bring back a removal from a history that had keepers. Such a removal counts
            // here only if the ledger then goes on without naming any.
            let goes_on = |event: &Event| matches!(event, Event::Enact(_) | Event::Publish(_));
            if events.iter().any(goes_on) {
                let sites = self.members().map(|(site, _)| site);
                let removed = sites
                    .filter(|&site| self.is_doubtfully_removed(site))
                    .collect();
                self.recovery.guards.before_keepers.removed = removed;
            }
        }
    }
}
