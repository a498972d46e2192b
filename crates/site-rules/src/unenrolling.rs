//! Taking back the enrolments of loads that were refused before they could write.
//!
//! An erasure says that every hospital whose roster has the patient held them. A site takes back only what
//! it knows that no load has written. If the erasure comes first, the patient stays on the roster, and the site
//! attests that it stored nothing.
//!
//! That knowledge never lies on the site's disk, which may go back in time. The machine's memory has it until
//! a reboot, and the ledger and its keepers have it from the attestation on. Without either, the site is a holder.

use std::collections::BTreeSet;

use tamsin_protocol::{
    Attested, CALL_PATIENTS_MAX, Call, CallId, Millis, Pseudonym, Purge, Reply, RosterStatus,
    ToHub, Welcome, Work,
};

use super::core::{Core, Unenrolling};
use super::interface::{ClientRequest, Output};
use super::memory::Unwritten;

/// How long a site waits after a refusal, as for want of quota or while some hub is of an earlier release.
const RETRY_MS: Millis = 30_000;
/// After each call, it rests this many times as long as the call took. A load that a slow ledger has made
/// time out then finds its patients still enrolled when it is sent again.
const REST_FACTOR: Millis = 8;

impl Core {
    pub(super) fn has_never_stored(&self, id: Pseudonym) -> bool {
        self.unenrolling.unwritten.contains(&id) || self.unenrolling.overtaken.contains(&id)
    }

    /// The ledger is about to be asked to enrol these patients.
    pub(super) fn note_unwritten(&mut self, pseudonyms: &[Pseudonym]) {
        let is_new = |id: &&Pseudonym| !self.memory.roster.contains(id);
        (self.unenrolling.unwritten).extend(pseudonyms.iter().filter(is_new));
        self.witness_unwritten();
    }

    /// These patients may have records here from now on.
    pub(super) fn note_written(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        let mut is_news = false;
        for id in pseudonyms {
            is_news |= self.unenrolling.unwritten.remove(&id);
            is_news |= self.unenrolling.overtaken.remove(&id);
        }
        if is_news {
            self.witness_unwritten();
        }
    }

    /// The site may have written in a past that it does not remember.
    pub(super) fn forget_unwritten(&mut self) {
        let inherited = std::mem::take(&mut self.memory.unwritten.patients);
        let Unenrolling {
            unwritten,
            overtaken,
            ..
        } = &mut self.unenrolling;
        if !(inherited.is_empty() && unwritten.is_empty() && overtaken.is_empty()) {
            unwritten.clear();
            overtaken.clear();
            self.witness_unwritten();
        }
    }

    /// Takes in what the last process and the ledger know of patients who were never stored. Any sign of
    /// records overrules both. The disk has those of the `stored` patients.
    pub(super) fn review_unwritten(&mut self, welcome: &Welcome, stored: &BTreeSet<Pseudonym>) {
        if self.unenrolling.runs.is_empty() {
            let own = self.settings.incarnation.run;
            self.unenrolling.runs = Vec::from_iter(welcome.last_run.into_iter().chain([own]));
            let Unwritten { runs, patients } = std::mem::take(&mut self.memory.unwritten);
            if !patients.is_empty() {
                if welcome.last_run.is_some_and(|run| runs.contains(&run)) {
                    self.unenrolling.unwritten.extend(patients);
                }
                self.witness_unwritten();
            }
        }
        self.unenrolling.overtaken.extend(&welcome.stored_nothing);
        let sealed = welcome.roster.iter().filter_map(|&(id, status)| {
            matches!(status, RosterStatus::Held(Some(_))).then_some(id)
        });
        let mut remembered = welcome.stored_nothing.clone();
        remembered.retain(|id| self.memory.confirmed.contains_key(id));
        self.note_written(sealed.chain(remembered).chain(stored.iter().copied()));
    }

    pub(super) fn never_stored(&self) -> Vec<Pseudonym> {
        let patients = (self.unenrolling.unwritten).union(&self.unenrolling.overtaken);
        patients.copied().collect()
    }

    fn witness_unwritten(&mut self) {
        self.outputs.push(Output::WitnessUnwritten(Unwritten {
            runs: self.unenrolling.runs.clone(),
            patients: self.never_stored(),
        }));
    }

    /// Takes back the enrolments that no load waits for. No enrolment may be in flight.
    pub(super) fn send_unenrolment(&mut self, now: Millis) {
        let Unenrolling {
            unwritten,
            overtaken,
            call,
            rests_until,
            ..
        } = &mut self.unenrolling;
        let may_call = call.is_none() && now >= *rests_until;
        if unwritten.is_empty() || !may_call {
            return;
        }
        let count = unwritten.len();
        overtaken.extend(unwritten.extract_if(.., |&id| {
            let is_attested = self.holdings.expected(id) == Some((id, RosterStatus::Attested));
            is_attested || self.holdings.is_owed(id)
        }));
        unwritten
            .retain(|id| self.holdings.is_only_enrolled(*id) && !self.memory.roster.contains(id));
        let mut unwanted = unwritten.clone();
        if unwanted.len() < count {
            self.witness_unwritten();
        }
        for pending in self.requests.values() {
            if let ClientRequest::Enrol(wanted) = &pending.request {
                wanted.iter().for_each(|id| _ = unwanted.remove(id));
            }
        }
        let pseudonyms = Vec::from_iter(unwanted.into_iter().take(CALL_PATIENTS_MAX));
        if !pseudonyms.is_empty() {
            let id = self.next_call();
            let commitment = self.commit_to(self.holdings.root_without(&pseudonyms));
            self.unenrolling.call = Some((id, now, pseudonyms.clone()));
            self.send(ToHub::Call(
                id,
                Call::Unenrol {
                    pseudonyms,
                    commitment,
                },
            ));
        }
    }

    /// Moves the patients of whom this site never stored a record out of `purges`, and into batches
    /// that say so.
    pub(super) fn take_never_stored(&self, purges: &mut [Purge]) -> Vec<Vec<Attested>> {
        let is_unstored = |id: &mut Pseudonym| self.has_never_stored(*id);
        let mut patients = Vec::new();
        for purge in purges {
            patients.extend(purge.pseudonyms.extract_if(.., is_unstored));
        }
        let batch = |some: &[Pseudonym]| {
            let (pseudonyms, work) = (some.to_vec(), Work::nothing_stored());
            vec![Attested { pseudonyms, work }]
        };
        patients.chunks(CALL_PATIENTS_MAX).map(batch).collect()
    }

    /// Takes `reply` if it answers that call, and says whether it did.
    pub(super) fn take_unenrolment_reply(
        &mut self,
        now: Millis,
        id: CallId,
        reply: &Reply,
    ) -> bool {
        let Unenrolling {
            unwritten,
            overtaken,
            call,
            rests_until,
            ..
        } = &mut self.unenrolling;
        let Some((_, sent_at, pseudonyms)) = call.take_if(|(call, ..)| *call == id) else {
            return false;
        };
        match reply {
            Reply::Done => {
                self.holdings.unenrol(&pseudonyms);
                *rests_until = now + RETRY_MS.min(REST_FACTOR * now.saturating_sub(sent_at));
            }
            Reply::Erased(erased) => {
                overtaken.extend(erased.iter().filter_map(|id| unwritten.take(id)))
            }
            _ => *rests_until = now + RETRY_MS,
        }
        true
    }
}
