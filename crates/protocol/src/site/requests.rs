//! What clients ask of the ledger through a site. A client request outlives sessions, so that a
//! change of leader costs a client time and nothing else.

use std::collections::BTreeSet;

use super::core::{Core, Pending};
use super::interface::{ClientRequest, Outcome};
use super::session::{Enrolment, Session};
use crate::hub::CALL_PATIENTS_MAX;
use crate::{Call, CallId, Commitment, Millis, Pseudonym, Reply, ToHub};

/// How long a session goes on after a refusal that calls for a new one. A site that is over its
/// quota is refused in every session, and must have time to attest in each.
const LINGER_MS: Millis = 2_000;

impl Session {
    /// Sends every client request that this session has not sent yet.
    pub(super) fn send_requests(&mut self, core: &mut Core) {
        let mut calls = Vec::new();
        let known_size = core.memory.head.map_or(0, |signed| signed.head.size);
        for (&id, pending) in core.requests.range_mut(self.requests_sent + 1..) {
            calls.push(match &mut pending.request {
                ClientRequest::Enrol(_) => continue,
                ClientRequest::Confirm(holdings) => {
                    (id, Call::Confirm(core.holdings.confirm(holdings)))
                }
                ClientRequest::Erase(orders) => (id, Call::Erase(orders.clone())),
                ClientRequest::Link(change) => {
                    let call = Call::Link(change.clone());
                    change.first_sent_at.get_or_insert(known_size);
                    (id, call)
                }
                ClientRequest::Query(query) => (id, Call::Query(query.clone())),
                ClientRequest::Reconfigure(change) => (id, Call::Reconfigure(change.clone())),
                ClientRequest::MarkTrail(mark) => (id, Call::MarkTrail(*mark)),
                ClientRequest::NoteRuns(news) => (id, Call::NoteRuns(news.clone())),
                ClientRequest::Deposit(deposit) => (id, Call::Deposit(deposit.clone())),
                ClientRequest::WriteOffUnknownLoss => (id, Call::NoteUnknownLoss(false)),
            });
        }
        self.requests_sent = core.last_call;
        calls
            .into_iter()
            .for_each(|(id, call)| core.send(ToHub::Call(id, call)));
    }

    /// Enrols the patients of all waiting loads together.
    pub(super) fn send_enrolment(&mut self, core: &mut Core) {
        if self.enrolment.is_some() || self.ends_at.is_some() {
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
        let mut check = None;
        // With nobody new there is still a round trip, which brings every pending erasure accepted
        // before the load.
        let call = if pseudonyms.is_empty() {
            Call::CheckLoad(known)
        } else {
            check = (!known.is_empty()).then(|| self.call(core, Call::CheckLoad(known)));
            let (root, settings) = (core.holdings.root_with(&pseudonyms), &core.settings);
            let commitment = Commitment::sign(
                root,
                settings.incarnation.site,
                &settings.origin,
                &settings.signer,
            );
            Call::Enrol {
                pseudonyms: pseudonyms.clone(),
                commitment,
            }
        };
        self.enrolment = Some(Enrolment {
            call: self.call(core, call),
            check,
            pseudonyms,
            requests,
        });
    }

    pub(super) fn replied(&mut self, core: &mut Core, now: Millis, id: CallId, reply: Reply) {
        if let Some(enrolment) = self.enrolment.as_mut().filter(|it| it.check == Some(id)) {
            enrolment.check = None;
            return refuse_loads(core, &enrolment.requests, reply);
        }
        if let Some(enrolment) = self.enrolment.take_if(|enrolment| enrolment.call == id) {
            return self.enrolled(core, enrolment, reply);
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
            | (Some(ClientRequest::MarkTrail(_) | ClientRequest::NoteRuns(_)), Reply::Done)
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

    fn enrolled(&mut self, core: &mut Core, enrolment: Enrolment, reply: Reply) {
        match reply {
            Reply::Done => {
                core.holdings.enrol(&enrolment.pseudonyms);
                let notes = core.enrol(enrolment.pseudonyms.into_iter());
                if !notes.is_empty() {
                    core.save(notes);
                }
                for id in enrolment.requests {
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
            // The client requests stay, and the next enrolment goes without these patients.
            Reply::Erased(pseudonyms) => core.holdings.refuse(&pseudonyms),
            refusal => refuse_loads(core, &enrolment.requests, refusal),
        }
    }
}

/// Ends those of the loads that `reply` stands in the way of.
fn refuse_loads(core: &mut Core, loads: &[CallId], reply: Reply) {
    let (held_back, refusal) = match reply {
        Reply::Done => return,
        Reply::HeldBack(pseudonyms) => (Some(BTreeSet::from_iter(pseudonyms)), Reply::held_back()),
        refusal => (None, refusal),
    };
    for &id in loads {
        if let Some(ClientRequest::Enrol(named)) = core.requests.get(&id).map(|it| &it.request)
            && (held_back.as_ref()).is_none_or(|ids| named.iter().any(|id| ids.contains(id)))
        {
            core.finish(id, Outcome::Reply(refusal.clone()));
        }
    }
}
