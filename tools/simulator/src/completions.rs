//! That a purge or a completion never changes, and what it still claims while it has addenda.

use std::collections::BTreeMap;

use tamsin_protocol::{Addendum, ErasureStatus, Pseudonym, RosterStatus, Stage, Vocabulary};
use tamsin_state::State;

use crate::Patients;
use crate::oracle::Told;

#[derive(Default)]
pub(crate) struct Completions {
    /// What this history of the ledger last said of each purged erasure.
    said: BTreeMap<Pseudonym, ErasureStatus>,
    /// The same of each lost history.
    lost: Vec<BTreeMap<Pseudonym, ErasureStatus>>,
    /// While the ledger is halted, what it had said before that. Clients may have heard it.
    said_before_halt: Option<BTreeMap<Pseudonym, ErasureStatus>>,
    /// The erasures that the last entry left unpurged, although their own holders had purged.
    waiting: Patients,
}

impl Completions {
    pub fn roll_back(&mut self) {
        self.lost.push(std::mem::take(&mut self.said));
        self.said_before_halt = None;
        self.waiting = Patients::default();
    }

    /// The erasures whose wait the last entry has ended, and whose purge an earlier entry dates.
    pub fn dated_early(&mut self, ledger: &State, statuses: &[ErasureStatus]) -> Patients {
        let erasures = ledger.erasures();
        let purged = |id| erasures.get(id).map_or(0, |erasure| erasure.purged);
        let ids = statuses.iter().map(|status| status.pseudonym);
        let early = ids.filter(|&id| {
            ledger.vocabulary() >= Vocabulary::THIRD
                && self.waiting.has(id)
                && (1..ledger.last_index()).contains(&purged(id))
        });
        let early = early.collect();
        let has_purged = |id| {
            let is_clean = |site| erasures.listing(site, id) == RosterStatus::Purged;
            erasures.waiting_for(id).all(is_clean)
                && ledger.status(id).is_some_and(|it| it.unknown.is_empty())
        };
        let waiting = statuses.iter().filter(|status| {
            let mut members = erasures.members(status.pseudonym);
            status.purged_ms.is_none()
                && status.stage == Stage::Fenced
                && !erasures.has_unjudged()
                && members.all(|(member, _)| has_purged(member))
        });
        self.waiting = waiting.map(|status| status.pseudonym).collect();
        early
    }

    pub fn was_complete_in_lost_history(&self, erasure: Pseudonym) -> bool {
        let mut statuses = self.lost.iter().filter_map(|said| said.get(&erasure));
        statuses.any(|status| status.stage == Stage::Complete)
    }

    /// Whether the ledger is halted, and has been ever since it got `old`. No client has then seen that.
    fn is_unreported(&self, erasure: Pseudonym, old: &Addendum) -> bool {
        self.said_before_halt.as_ref().is_some_and(|said| {
            let before = said.get(&erasure);
            before.is_none_or(|status| !status.addenda.contains(old))
        })
    }

    /// Whether `now` has `old` exactly as the last lost history to complete it had it. A halted ledger
    /// may get an earlier history's time back first.
    fn is_as_last_completed(&self, now: &ErasureStatus, old: &Addendum) -> bool {
        let histories = self.lost.iter().rev();
        let statuses = histories.filter_map(|said| said.get(&now.pseudonym));
        let last = statuses.flat_map(|status| &status.addenda).find(|other| {
            (other.site, other.accepted_ms) == (old.site, old.accepted_ms)
                && other.completed_ms.is_some()
        });
        last.is_some_and(|last| now.addenda.contains(last))
    }

    /// The erasures of which `statuses` take back something that was final, or report a new purge
    /// although a roster is unknown.
    pub fn changed(&mut self, statuses: &[ErasureStatus], is_halted: bool) -> Patients {
        if is_halted {
            self.said_before_halt
                .get_or_insert_with(|| self.said.clone());
        } else {
            self.said_before_halt = None;
        }
        let has_changed = |now: &&ErasureStatus| {
            let before = self.said.get(&now.pseudonym);
            let is_early = now.purged_ms.is_some() && !now.unknown.is_empty();
            let is_kept = |old: &Addendum| {
                old.completed_ms.is_none()
                    || now.addenda.contains(old)
                    || self.is_unreported(now.pseudonym, old) && self.is_as_last_completed(now, old)
            };
            before.map_or(is_early, |before| {
                !upholds(now, before) || !before.addenda.iter().all(is_kept)
            })
        };
        let changed = statuses.iter().filter(has_changed);
        let changed = changed.map(|status| status.pseudonym).collect();
        for status in statuses {
            if status.purged_ms.is_some() && self.said.get(&status.pseudonym) != Some(status) {
                self.said.insert(status.pseudonym, status.clone());
            }
        }
        changed
    }
}

fn upholds(now: &ErasureStatus, before: &ErasureStatus) -> bool {
    let verdict = |status: &ErasureStatus| {
        let times = [status.fenced_ms, status.purged_ms, status.completed_ms];
        (status.stage, status.outcome, status.accepted_ms, times)
    };
    let is_same_ending = verdict(now) == verdict(before) && now.unsure == before.unsure;
    (before.stage < Stage::Complete || is_same_ending)
        && now.as_reported().purged_ms == before.as_reported().purged_ms
}

/// The erasures that have an addendum for an identifier which its hospital's roster lacks. Only a
/// lost ledger can excuse that, and only until the hospital has given its roster back.
pub(crate) fn with_false_addenda(ledger: &State, statuses: &[ErasureStatus]) -> Patients {
    let is_false = |addendum: &Addendum| {
        let roster = ledger.member(addendum.site).map(|member| &member.roster);
        let mut identifiers = addendum.identifiers.iter();
        let is_listed = identifiers.any(|id| roster.is_some_and(|roster| roster.contains(&id.0)));
        let may_be_restored = addendum.completed_ms.is_some()
            || ledger.is_halted()
            || !ledger.knows_roster(addendum.site);
        !is_listed && !may_be_restored
    };
    let wrong = statuses
        .iter()
        .filter(|status| status.addenda.iter().any(is_false));
    wrong.map(|status| status.pseudonym).collect()
}

/// Takes out of `told` what a purged erasure's own status says is still being done, for a holder
/// or an identifier that it has gained. The rest is held to the same promises as any completion.
pub(crate) fn qualify(told: &mut Told, ledger: &State, statuses: &[ErasureStatus]) {
    let erasures = ledger.erasures();
    for status in statuses.iter().filter(|status| status.purged_ms.is_some()) {
        let patient: Patients = [status.pseudonym].into_iter().collect();
        let members = || erasures.members(status.pseudonym);
        let is_member = |id: &Pseudonym| members().any(|(member, _)| member == *id);
        let has_open_addendum = status.addenda.iter().any(|addendum| {
            // It may be open only for an identifier that another request is erasing.
            let is_done = |id: &Pseudonym| {
                let mut proven = ledger.proven_late_holdings(status.pseudonym).into_iter();
                proven.any(|(late, _)| (late.site, late.identifier) == (addendum.site, *id))
            };
            let mut identifiers = addendum.identifiers.iter();
            addendum.completed_ms.is_none() && identifiers.any(|id| is_member(id) && !is_done(id))
        });
        if status.stage < Stage::Complete {
            // An addendum for what another request is erasing excuses nothing of this one.
            let is_purging = status.addenda.iter().any(|addendum| {
                addendum.purged_ms.is_none() && addendum.identifiers.iter().any(is_member)
            });
            if is_purging || !status.unknown.is_empty() || !erasures.is_resolved(status.pseudonym) {
                told.purged -= patient;
            }
            continue;
        }
        let has_grown = !erasures.is_resolved(status.pseudonym)
            || members().count() > status.identifiers as usize;
        // `unfinished` also names what later requests are erasing, which is no part of this person.
        let has_open_member = !erasures.is_resolved(status.pseudonym)
            || members().any(|(_, erasure)| erasure.completed == 0);
        let is_growing = has_grown && has_open_member && !status.unfinished.is_empty();
        if has_open_addendum || is_growing {
            told.purged -= patient;
            told.complete -= patient;
        }
        let is_fenced = erasures.is_resolved(status.pseudonym)
            && members().all(|(member, _)| erasures.stage(member) >= Some(Stage::Fenced));
        if is_growing && !is_fenced {
            told.fenced -= patient;
        }
    }
}
