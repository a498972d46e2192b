//! The patients of the loads that were still waiting for the keepers when their sites lost the connection.
//!
//! A site that has rebooted cannot tell whether it [stored such a patient](tamsin_protocol::Welcome::stored_nothing).
//! The leader can, since a site writes nothing until it has the reply to a [`Call::CheckLoad`].

use std::collections::BTreeMap;

use tamsin_protocol::{Call, CallId, Pseudonym, SiteId};
use tamsin_state::State;
use tamsin_transparency::Hash;

enum Stage {
    /// The site has asked for the enrolment.
    Enrolling,
    /// It has also made this call, whose reply would let it write.
    Checking(CallId),
    /// That reply was never sent.
    CutOff,
}

struct Load {
    stage: Stage,
    /// A ledger that has lost entries since may have lost a load that was let through.
    epoch: u32,
    patients: Vec<Pseudonym>,
    /// The length and the root that the site's roster has if it has taken them, and they were all new.
    grown: (usize, Hash),
}

/// Each site's last enrolment, until the site may have been let through.
#[derive(Default)]
pub(super) struct CutOffLoads(BTreeMap<SiteId, Load>);

impl CutOffLoads {
    pub(super) fn note_call(&mut self, state: &State, site: SiteId, id: CallId, call: &Call) {
        match (call, self.0.get_mut(&site)) {
            (
                Call::Enrol {
                    pseudonyms,
                    commitment,
                },
                _,
            ) => {
                let listed = state.member(site).map_or(0, |member| member.roster.len());
                let load = Load {
                    stage: Stage::Enrolling,
                    epoch: state.epoch(),
                    patients: pseudonyms.clone(),
                    grown: (listed + pseudonyms.len(), commitment.root),
                };
                self.0.insert(site, load);
            }
            (Call::CheckLoad(_), Some(load)) if matches!(load.stage, Stage::Enrolling) => {
                load.stage = Stage::Checking(id);
            }
            (Call::CheckLoad(_) | Call::Confirm(_), _) => _ = self.0.remove(&site),
            _ => {}
        }
    }

    /// The session of `site` has ended. `is_withheld` says whether a reply was still waiting for the keepers.
    pub(super) fn end_session(&mut self, site: SiteId, is_withheld: impl Fn(CallId) -> bool) {
        let Some(load) = self.0.get_mut(&site) else {
            return;
        };
        match load.stage {
            Stage::Checking(id) if is_withheld(id) => load.stage = Stage::CutOff,
            Stage::CutOff => {}
            _ => _ = self.0.remove(&site),
        }
    }

    /// The patients on the roster of `site` of whom it can have written nothing.
    pub(super) fn unwritten(&self, state: &State, site: SiteId) -> &[Pseudonym] {
        let roster = state
            .member(site)
            .map(|it| (it.roster.len(), it.roster.root()));
        let stands = |load: &&Load| {
            matches!(load.stage, Stage::CutOff)
                && (load.epoch, Some(load.grown)) == (state.epoch(), roster)
        };
        self.0
            .get(&site)
            .filter(stands)
            .map_or(&[], |load| &load.patients)
    }
}
