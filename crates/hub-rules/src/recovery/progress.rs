//! Tells the sites how far a halt has come, so that their operators can tell a long recovery from a stuck one.

use std::collections::BTreeMap;

use tamsin_protocol::{Call, Millis, RecoveryProgress, SiteId};
use tamsin_state::State;

/// Sites log each report, so there is one at most this often.
const REPORT_MS: Millis = 5_000;
/// A ledger with fewer erasures and patients is back within a second.
const ROWS_MIN: usize = 10_000;

/// What a site is giving back. It goes through these in order.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Erasures,
    Roster,
    Trail,
}

#[derive(Default)]
pub(crate) struct Progress {
    next_at: Millis,
    stages: BTreeMap<SiteId, Stage>,
    calls: u64,
}

impl Progress {
    pub(crate) fn hear_call(&mut self, site: SiteId, call: &Call) {
        let stage = match call {
            Call::RestoreRequests(_) | Call::RestoreCopies(_) | Call::RestoreLists(_) => {
                Stage::Erasures
            }
            Call::RestoreRoster { .. } | Call::RestoreSeals(_) => Stage::Roster,
            Call::Endorse(_) | Call::CheckTrail(_) => Stage::Trail,
            _ => return,
        };
        self.stages.insert(site, stage);
        self.calls += 1;
    }

    /// What to tell every welcomed site now, if anything.
    pub(crate) fn take_report(&mut self, state: &State, now: Millis) -> Option<RecoveryProgress> {
        if !state.is_halted() || now < self.next_at {
            return None;
        }
        let erasures = state.erasures();
        let patients: usize = state.members().map(|(_, it)| it.roster.len()).sum();
        if erasures.all().len() + patients < ROWS_MIN {
            return None;
        }
        self.next_at = now + REPORT_MS;
        let at = |stage| {
            let awaited = state.awaited();
            (awaited.filter(|site| self.stages.get(site) == stage)).count() as u64
        };
        Some(RecoveryProgress {
            erasures: erasures.all().len() as u64,
            unassigned: erasures.unassigned() as u64,
            patients: patients as u64,
            calls: self.calls,
            unbegun: at(None),
            giving_erasures: at(Some(&Stage::Erasures)),
            giving_rosters: at(Some(&Stage::Roster)),
            checking: at(Some(&Stage::Trail)),
        })
    }
}
