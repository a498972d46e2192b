//! Taking back the enrolments of loads that were refused before they could write.
//!
//! An erasure says that every hospital whose roster has the patient held them. A site takes back only what
//! its own process has enrolled and never let a load write. After a restart it cannot tell, and stays a holder.
//! If the erasure comes first, the patient stays on the roster, and the site attests that it stored nothing.

use tamsin_protocol::{
    Attested, CALL_PATIENTS_MAX, Call, CallId, Millis, Pseudonym, Purge, Reply, ToHub, Work,
};

use super::core::{Core, Unenrolling};
use super::interface::ClientRequest;

/// How long a site waits after a refusal, as for want of quota or while some hub is of an earlier release.
const RETRY_MS: Millis = 30_000;
/// After each call, it rests this many times as long as the call took. A load that a slow ledger has made
/// time out then finds its patients still enrolled when it is sent again.
const REST_FACTOR: Millis = 8;

impl Core {
    /// Takes back the enrolments that no load waits for. No enrolment may be in flight.
    pub(super) fn send_unenrolment(&mut self, now: Millis) {
        let Unenrolling {
            unwritten,
            overtaken,
            call,
            rests_until,
        } = &mut self.unenrolling;
        let may_call = call.is_none() && now >= *rests_until;
        if unwritten.is_empty() || !may_call {
            return;
        }
        overtaken.extend(unwritten.extract_if(.., |id| self.holdings.is_owed(*id)));
        unwritten
            .retain(|id| self.holdings.is_only_enrolled(*id) && !self.memory.roster.contains(id));
        let mut unwanted = unwritten.clone();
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
        let Unenrolling {
            unwritten,
            overtaken,
            ..
        } = &self.unenrolling;
        let is_unstored = |id: &mut Pseudonym| unwritten.contains(id) || overtaken.contains(id);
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
