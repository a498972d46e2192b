//! What clients ask of the ledger through a site. A client request outlives sessions, so that a
//! change of leader costs a client time and nothing else.

use std::collections::BTreeSet;

use tamsin_protocol::{
    CALL_PATIENTS_MAX, Call, CallId, Holding, Millis, Pseudonym, Query, Reply, ToHub,
};

use super::core::{Core, DEADLINE_MS, Pending};
use super::interface::{ClientRequest, Outcome, Output};
use super::memory::Memory;
use super::session::{Enrolment, Session};

/// How long a session goes on after a refusal that calls for a new one. A site that is over its
/// quota is refused in every session, and must have time to attest in each.
const LINGER_MS: Millis = 2_000;

impl Session {
    /// Sends every client request that this session has not sent yet. The hub first hears which ones were given
    /// up, since the new calls might pass those in its queue.
    pub(super) fn send_requests(&mut self, core: &mut Core, now: Millis) {
        let is_given_up = |id: &CallId| !core.requests.contains_key(id);
        for id in Vec::from_iter(self.unanswered.extract_if(.., is_given_up)) {
            core.send(ToHub::GiveUp(id));
        }
        let (mut calls, mut overtaken) = (Vec::new(), Vec::new());
        let known_size = core.memory.head.map_or(0, |signed| signed.head.size);
        for (&id, pending) in core.requests.range_mut(self.requests_sent + 1..) {
            calls.push(match &mut pending.request {
                ClientRequest::Enrol(_) => continue,
                ClientRequest::Confirm(holdings) | ClientRequest::ConfirmHere(holdings) => {
                    if forget_written_off_losses(&mut core.memory, holdings) {
                        let losses = core.memory.losses.clone();
                        core.outputs.push(Output::RememberLosses(losses));
                    }
                    let seals = core.holdings.confirm(holdings);
                    overtaken.extend((!core.holdings.covers(holdings)).then_some(id));
                    (id, Call::Confirm(seals))
                }
                ClientRequest::Erase(orders) => (id, Call::Erase(orders.clone())),
                ClientRequest::Link(change) => {
                    let call = Call::Link(change.clone());
                    change.first_sent_at.get_or_insert(known_size);
                    (id, call)
                }
                ClientRequest::Query(query) => {
                    // A query that an earlier session has sent waits only for the time that is left.
                    if let Query::Erasures {
                        wait: Some((_, wait_ms)),
                        ..
                    } = query
                    {
                        *wait_ms = pending.deadline.saturating_sub(now + DEADLINE_MS);
                    }
                    (id, Call::Query(query.clone()))
                }
                ClientRequest::ReconfigureIf(seen, change) => {
                    (id, Call::ReconfigureIf(*seen, change.clone()))
                }
                ClientRequest::Reconfigure(change) => (id, Call::Reconfigure(change.clone())),
                ClientRequest::MarkTrail(mark) => (id, Call::MarkTrail(*mark)),
                ClientRequest::NoteRuns(news) => (id, Call::NoteRuns(news.clone())),
                ClientRequest::NoteUnsearched => (id, Call::NoteUnsearched),
                ClientRequest::Deposit(deposit) => (id, Call::Deposit(deposit.clone())),
                ClientRequest::WriteOffUnknownLoss => (id, Call::NoteUnknownLoss(false)),
            });
        }
        self.requests_sent = core.last_call;
        for (id, call) in calls {
            let request = core.requests.get(&id).map(|pending| &pending.request);
            if matches!(request, Some(ClientRequest::ConfirmHere(_))) {
                core.finish_once_saved(id, Outcome::Reply(Reply::Done));
            } else {
                // The other patients' checksums still go to the ledger.
                if overtaken.contains(&id) {
                    let reason = "another machine has run as this site meanwhile, and stored other records \
                                  of these patients; see that only one runs, and send the load again";
                    core.finish(id, Outcome::Reply(Reply::Unavailable(reason.into())));
                }
                self.unanswered.extend(call.may_be_given_up().then_some(id));
                core.send(ToHub::Call(id, call));
            }
        }
    }

    /// Enrols the patients of all waiting loads together.
    pub(super) fn send_enrolment(&mut self, core: &mut Core, now: Millis) {
        if self.enrolment.is_some() || self.ends_at.is_some() {
            return;
        }
        core.send_unenrolment(now);
        if core.unenrolling.call.is_some() {
            return;
        }
        let (mut named, mut requests) = (Vec::<Pseudonym>::new(), Vec::new());
        for (&id, pending) in &core.requests {
            if let ClientRequest::Enrol(wanted) = &pending.request
                && named.len() + wanted.len() <= CALL_PATIENTS_MAX
            {
                named.extend(wanted);
                requests.push(id);
            }
        }
        if requests.is_empty() {
            return;
        }
        named.sort_unstable();
        named.dedup();
        let (pseudonyms, known): (Vec<_>, Vec<_>) =
            (named.into_iter()).partition(|&pseudonym| core.holdings.is_unknown(pseudonym));
        let growth = (!pseudonyms.is_empty()).then(|| core.holdings.growth(&pseudonyms));
        let call = growth.as_ref().map(|growth| {
            let commitment = core.commit_to(growth.root());
            core.note_unwritten(&pseudonyms);
            let pseudonyms = pseudonyms.clone();
            self.call(
                core,
                Call::Enrol {
                    pseudonyms,
                    commitment,
                },
            )
        });
        // With nobody new there is still a round trip, which brings every pending erasure accepted
        // before the load. An earlier try may also have enrolled patients of whom no keeper knows.
        self.enrolment = Some(Enrolment {
            call,
            check: self.call(core, Call::CheckLoad(known)),
            pseudonyms,
            _growth: growth,
            requests,
        });
    }

    pub(super) fn replied(&mut self, core: &mut Core, now: Millis, id: CallId, reply: Reply) {
        self.unanswered.remove(&id);
        if core.take_unenrolment_reply(now, id, &reply) {
            return;
        }
        if let Some(enrolment) = &mut self.enrolment
            && enrolment.call.take_if(|call| *call == id).is_some()
        {
            return enrolment.answered(core, reply);
        }
        if let Some(enrolment) = self.enrolment.take_if(|enrolment| enrolment.check == id) {
            // Only an overloaded hub refuses the check first. A new welcome then shows the roster.
            if enrolment.call.is_some() {
                self.ends_at = Some(now);
            }
            return enrolment.checked(core, reply);
        }
        match (
            core.requests.get(&id).map(|pending| &pending.request),
            &reply,
        ) {
            // It may rest on holdings that were refused. The next session sends it again.
            (Some(ClientRequest::Confirm(_)), _) if self.ends_at.is_some() => return,
            (Some(ClientRequest::Erase(_)), Reply::Accepted(_))
            | (Some(ClientRequest::Link(_)), Reply::Linked(_))
            | (Some(ClientRequest::Confirm(_) | ClientRequest::Reconfigure(_)), Reply::Done)
            | (Some(ClientRequest::ReconfigureIf(..)), Reply::Done)
            | (Some(ClientRequest::MarkTrail(_) | ClientRequest::NoteRuns(_)), Reply::Done)
            | (Some(ClientRequest::NoteUnsearched), Reply::Done)
            | (Some(ClientRequest::Deposit(_)), Reply::Answer(_)) => {}
            (Some(ClientRequest::WriteOffUnknownLoss), Reply::Done) => {
                // Whatever the disk lacked is given up, so no later recovery need doubt it again.
                core.memory.may_be_old &= !core.memory.has_unknown_loss;
                core.set_unknown_loss(false);
            }
            (Some(ClientRequest::Confirm(_)) | None, Reply::Unavailable(_)) => {
                self.ends_at.get_or_insert(now + LINGER_MS);
                return;
            }
            _ => return core.finish(id, Outcome::Reply(reply)),
        }
        // The head goes to disk before the client hears, so a ledger that loses this write is
        // noticed. The receipts, which came just before the reply, go with it.
        core.finish_once_saved(id, Outcome::Reply(reply));
    }
}

/// A patient who is wholly written off has no frame, so nothing else would show after a restart that the
/// saved loss has ended. Returns whether any was dropped.
fn forget_written_off_losses(memory: &mut Memory, holdings: &[(Pseudonym, Holding)]) -> bool {
    let is_written_off = |held: &Holding| held.has_rows_of(&Holding::default()) && !held.has_lost();
    let written_off = holdings.iter().filter(|(_, held)| is_written_off(held));
    let written_off = BTreeSet::from_iter(written_off.map(|&(pseudonym, _)| pseudonym));
    let (count, losses) = (memory.losses.len(), &mut memory.losses);
    if !written_off.is_empty() {
        losses.retain(|(pseudonym, _)| !written_off.contains(pseudonym));
    }
    losses.len() < count
}

impl Enrolment {
    /// The hub has answered the call that enrols the new patients.
    fn answered(&mut self, core: &mut Core, reply: Reply) {
        match reply {
            Reply::Done => return core.holdings.enrol(&self.pseudonyms),
            // The client requests stay, and the next enrolment goes without these patients.
            Reply::Erased(pseudonyms) => core.holdings.refuse(&pseudonyms),
            refusal => refuse_loads(core, &self.requests, refusal),
        }
        self.requests.clear();
    }

    /// Saves that the site may hold these loads' patients. A load that is refused never gets here, so
    /// a ledger that loses its enrolment is not told later that the site held them.
    fn remember_patients(&self, core: &mut Core) {
        let mut enrolled = Vec::new();
        for pending in self.requests.iter().filter_map(|id| core.requests.get(id)) {
            if let ClientRequest::Enrol(pseudonyms) = &pending.request {
                enrolled.extend(core.holdings.enrolled(pseudonyms));
            }
        }
        core.note_written(enrolled.iter().map(|&(pseudonym, _)| pseudonym));
        let notes = core.enrol(enrolled.into_iter().map(|(pseudonym, _)| pseudonym));
        if !notes.is_empty() {
            core.save(notes);
        }
    }

    /// The hub has said whether the records may be written.
    fn checked(self, core: &mut Core, reply: Reply) {
        match reply {
            Reply::Done if self.call.is_none() => {
                self.remember_patients(core);
                for id in self.requests {
                    if let Some(Pending {
                        request: ClientRequest::Enrol(pseudonyms),
                        ..
                    }) = core.requests.get(&id)
                    {
                        let enrolled = core.holdings.enrolled(pseudonyms);
                        let is_listed = |(pseudonym, _): &(Pseudonym, _)| {
                            core.memory.roster.contains(pseudonym)
                        };
                        assert!(
                            enrolled.iter().all(is_listed),
                            "invariant 4: nothing is written of a patient who is not on the roster"
                        );
                        // Records must not outlive the site's memory of the head that enrolled them,
                        // or a ledger that loses this write would go unnoticed.
                        core.finish_once_saved(id, Outcome::Enrolled(enrolled));
                    }
                }
            }
            refusal => refuse_loads(core, &self.requests, refusal),
        }
    }
}

/// Ends those of the loads that `reply` stands in the way of.
fn refuse_loads(core: &mut Core, loads: &[CallId], reply: Reply) {
    let (refused, refusal) = match reply {
        Reply::Done => return,
        Reply::HeldBack(pseudonyms) => (Some(BTreeSet::from_iter(pseudonyms)), Reply::held_back()),
        Reply::Unclaimed(ref numbers) => (Some(numbers.iter().copied().collect()), reply),
        refusal => (None, refusal),
    };
    for &id in loads {
        if let Some(ClientRequest::Enrol(named)) = core.requests.get(&id).map(|it| &it.request)
            && (refused.as_ref()).is_none_or(|ids| named.iter().any(|id| ids.contains(id)))
        {
            core.finish(id, Outcome::Reply(refusal.clone()));
        }
    }
}
