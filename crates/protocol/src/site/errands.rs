//! What clients ask of the ledger through a site. An errand outlives sessions, so that a change of
//! leader costs a client time and nothing else.

use super::session::Session;
use super::{Core, Output, Trouble};
use crate::hub::CALL_TOKENS_MAX;
use crate::{Call, CallId, Commitment, Decree, Holding, Millis, Query, Reply, ToHub, Token};

/// How long an errand waits for a quorum.
const DEADLINE_MS: Millis = 8_000;
/// How long a session goes on after a refusal that calls for a new one. A site that is over its quota is refused
/// in every session, and must have time to attest in each.
const LINGER_MS: Millis = 2_000;
/// Errands beyond this many are turned away.
const ERRANDS_MAX: usize = 4_096;

/// Something to do for a client. Each names at most [`CALL_TOKENS_MAX`] patients.
#[derive(Clone, Debug)]
pub enum Errand {
    /// Before a load: puts patients on the roster, and finds out who is erased.
    Enrol(Vec<Token>),
    /// After a load: records what the disk now holds.
    Confirm(Vec<(Token, Holding)>),
    /// Erases patients.
    Erase(Vec<Token>),
    /// Asks a question.
    Query(Query),
    /// Gives an operator's order.
    Govern(Decree),
}

/// How an errand ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The patients whose records may be written, each with what was last confirmed. The rest are erased.
    Enrolled(Vec<(Token, Option<Holding>)>),
    /// What the hub replied, or why it did not.
    Reply(Reply),
}

pub(super) struct Pending {
    errand: Errand,
    deadline: Millis,
}

/// The one enrolment in flight. There is only one, because each commits to the roster after the last.
pub(super) struct Enrolment {
    call: CallId,
    tokens: Vec<Token>,
    errands: Vec<CallId>,
}

impl Core {
    pub(super) fn submit(&mut self, now: Millis, errand: Errand) -> CallId {
        let id = self.next_call();
        let wait_ms = match errand {
            Errand::Query(Query::Erasures { wait: Some((_, wait_ms)), .. }) => wait_ms,
            _ => 0,
        };
        self.errands.insert(id, Pending { errand, deadline: now + DEADLINE_MS + wait_ms });
        if self.errands.len() > ERRANDS_MAX {
            self.give_up(id, "too many requests are waiting for the ledger".into());
        }
        id
    }

    pub(super) fn expire_errands(&mut self, now: Millis) {
        let blocker = self
            .trouble
            .clone()
            .filter(|trouble| !matches!(trouble, Trouble::Rejected(_) | Trouble::Removed));
        let expired = self.errands.iter().filter(|(_, pending)| blocker.is_some() || now >= pending.deadline);
        for id in expired.map(|(&id, _)| id).collect::<Vec<_>>() {
            let reason =
                blocker.as_ref().map_or("no quorum of hubs answered in time".into(), Trouble::to_string);
            self.give_up(id, reason);
        }
    }

    fn give_up(&mut self, id: CallId, reason: String) {
        self.finish(id, Outcome::Reply(Reply::Unavailable(reason)));
    }

    fn finish(&mut self, id: CallId, outcome: Outcome) {
        if self.errands.remove(&id).is_some() {
            self.outputs.push(Output::Finish(id, outcome));
        }
    }
}

impl Session {
    /// Sends every errand that this session has not sent yet.
    pub(super) fn send_errands(&mut self, core: &mut Core) {
        let mut calls = Vec::new();
        for (&id, pending) in core.errands.range(self.errands_sent + 1..) {
            calls.push(match &pending.errand {
                Errand::Enrol(_) => continue,
                Errand::Confirm(holdings) => (id, Call::Confirm(self.holdings.confirm(holdings))),
                Errand::Erase(tokens) => (id, Call::Erase(tokens.clone())),
                Errand::Query(query) => (id, Call::Query(query.clone())),
                Errand::Govern(decree) => (id, Call::Govern(decree.clone())),
            });
        }
        self.errands_sent = core.last_call;
        calls.into_iter().for_each(|(id, call)| core.send(ToHub::Call(id, call)));
    }

    /// Enrols the patients of all waiting loads together.
    pub(super) fn send_enrolment(&mut self, core: &mut Core) {
        if self.enrolment.is_some() || self.ends_at.is_some() {
            return;
        }
        let (mut tokens, mut errands) = (Vec::<Token>::new(), Vec::new());
        for (&id, pending) in &core.errands {
            if let Errand::Enrol(wanted) = &pending.errand
                && tokens.len() + wanted.len() <= CALL_TOKENS_MAX
            {
                tokens.extend(wanted.iter().filter(|&&token| self.holdings.is_unknown(token)));
                errands.push(id);
            }
        }
        if errands.is_empty() {
            return;
        }
        tokens.sort_unstable();
        tokens.dedup();
        // With nobody new there is still a round trip, which brings every duty accepted before the load.
        let call = if tokens.is_empty() {
            Call::Confirm(Vec::new())
        } else {
            let (root, settings) = (self.holdings.root_with(&tokens), &core.settings);
            let commitment = Commitment::sign(root, settings.lessee.site, &settings.origin, &settings.signer);
            Call::Enrol { tokens: tokens.clone(), commitment }
        };
        self.enrolment = Some(Enrolment { call: self.call(core, call), tokens, errands });
    }

    pub(super) fn replied(&mut self, core: &mut Core, now: Millis, id: CallId, reply: Reply) {
        if let Some(enrolment) = self.enrolment.take_if(|enrolment| enrolment.call == id) {
            return self.enrolled(core, enrolment, reply);
        }
        match (core.errands.get(&id).map(|pending| &pending.errand), &reply) {
            // It may rest on holdings that were refused. The next session sends it again.
            (Some(Errand::Confirm(_)), _) if self.ends_at.is_some() => return,
            (Some(Errand::Erase(_)), Reply::Accepted(_))
            | (Some(Errand::Confirm(_) | Errand::Govern(_)), Reply::Done) => {}
            (Some(Errand::Confirm(_)) | None, Reply::Unavailable(_)) => {
                self.ends_at.get_or_insert(now + LINGER_MS);
                return;
            }
            _ => return core.finish(id, Outcome::Reply(reply)),
        }
        // The head goes to disk before the client hears, so a ledger that loses this write is noticed. The
        // receipts, which came just before the reply, go with it.
        core.errands.remove(&id);
        let head = core.memory.head.expect("a welcome leaves a site with a head");
        core.outputs.push(Output::Save { head, notes: Vec::new(), then: Some((id, Outcome::Reply(reply))) });
    }

    fn enrolled(&mut self, core: &mut Core, enrolment: Enrolment, reply: Reply) {
        match reply {
            Reply::Done => {
                self.holdings.enrol(&enrolment.tokens);
                let notes = core.enrol(enrolment.tokens.into_iter());
                if !notes.is_empty() {
                    core.save(notes);
                }
                for id in enrolment.errands {
                    if let Some(Pending { errand: Errand::Enrol(tokens), .. }) = core.errands.get(&id) {
                        let enrolled = self.holdings.enrolled(tokens);
                        core.finish(id, Outcome::Enrolled(enrolled));
                    }
                }
            }
            // The errands stay, and the next enrolment goes without these patients.
            Reply::Erased(tokens) => self.holdings.refuse(&tokens),
            refusal => {
                enrolment.errands.into_iter().for_each(|id| core.finish(id, Outcome::Reply(refusal.clone())))
            }
        }
    }
}
