//! Whether a halt may end without the hospitals that operators have left out.
//!
//! Whatever was reported is on the disks of at least half the hospitals, or of four among more than
//! seven. If that many are away or cannot vouch for their disks, those who are away may have the only
//! copy of an acknowledged request. The halt then lasts until they return, or until the other
//! hospitals give them up for good by removing them.

use std::collections::BTreeSet;

use tamsin_protocol::governance::Change;
use tamsin_protocol::{Call, ConfigChange, SiteId};
use tamsin_state::{KEEPERS_MAX, State};

use super::progress::Progress;

/// What a leader has heard in the present halt.
#[derive(Default)]
pub(crate) struct LeftOut {
    /// The hospitals that have no further copies to give back, though they may not have vouched.
    have_given_back: BTreeSet<SiteId>,
    pub(crate) progress: Progress,
}

impl LeftOut {
    /// A site gives back its copies before it makes any of these calls, which a quota may refuse.
    pub(crate) fn hear_call(&mut self, site: SiteId, call: &Call) {
        self.progress.hear_call(site, call);
        if matches!(
            call,
            Call::RestoreRoster { .. }
                | Call::RestoreSeals(_)
                | Call::NoteSealsDue(_)
                | Call::Endorse(_)
                | Call::CheckTrail(_)
                | Call::Vouch { .. }
        ) {
            self.have_given_back.insert(site);
        }
    }

    /// Whether no site that the halt waits for has further copies to give back.
    pub(crate) fn has_all_back(&self, state: &State) -> bool {
        (state.awaited()).all(|site| self.have_given_back.contains(&site))
    }

    /// A member applies again, and says that no site has run with its key.
    pub(crate) fn hear_newcomer(&mut self, site: SiteId) {
        self.have_given_back.insert(site);
    }

    /// The members that the halt cannot do without, once it waits for nobody else.
    pub(crate) fn needed(&self, state: &State) -> Vec<SiteId> {
        if !state.is_halted() || state.awaited().next().is_some() {
            return Vec::new();
        }
        let is_away = |site| !state.knows_roster(site) && !self.have_given_back.contains(&site);
        let may_have_every_copy = |group: &[SiteId]| {
            let cannot_tell = |&&site: &&SiteId| is_away(site) || state.has_unknown_loss(site);
            2 * group.iter().filter(cannot_tell).count() >= group.len().min(KEEPERS_MAX)
        };
        let mut members = Vec::from_iter(state.governance().membership().present());
        // Until a quorum has saved a removal, the removed hospital may have been part of one.
        let sites = state.members().map(|(site, _)| site);
        let with_removed = Vec::from_iter(
            sites.filter(|&site| state.belongs(site) || state.is_doubtfully_removed(site)),
        );
        let are_needed = may_have_every_copy(&members) || may_have_every_copy(&with_removed);
        members.retain(|&site| are_needed && is_away(site));
        members
    }
}

/// The hospital whose removal `change` proposes or approves, if any.
pub(crate) fn removed_by(state: &State, change: &ConfigChange) -> Option<SiteId> {
    let open = match change {
        ConfigChange::Propose(open) => open,
        ConfigChange::Approve(id, _) => state.proposal(*id)?,
        _ => return None,
    };
    match open.ballot.proposal.change {
        Change::Remove(site) => Some(site),
        _ => None,
    }
}
