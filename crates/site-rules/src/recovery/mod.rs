//! A session in which a site gives the ledger all that it remembers, and does nothing else.
//!
//! Every site begins with one, because a new ledger may be one that was lost whole. It has another
//! after a halt, and whenever it knows of a patient whom its roster in the ledger lacks. A crash at
//! any step costs only time.

mod due_seals;
mod fetching;
mod history;
mod restoring;

use tamsin_protocol::{
    CALL_PATIENTS_MAX, Call, CallId, Endorsement, Pseudonym, Reply, Seal, SiteId, ToHub, ToSite,
    Welcome,
};

pub(super) use self::due_seals::DueSeals;
pub(super) use self::fetching::{Fetched, Fetching};
pub(super) use self::history::{History, extends};
pub(super) use self::restoring::Restoring;
use super::core::Core;
use super::interface::{ClientRequest, Outcome, Recalled, Trouble, Verdict};

enum Step {
    /// Giving back the saved requests and links.
    Requests(Restoring),
    /// Waiting for the reply to a call that restores something else.
    Restoring(CallId),
    /// Waiting until the ledger has all that the audit trail shows.
    Checking,
    Vouching(CallId),
    /// Waiting for the halt to end.
    Vouched,
}

pub(super) struct Recovery {
    history: History,
    halted: bool,
    /// What is yet to be restored.
    endorsement: Option<Endorsement>,
    has_unknown_loss: Option<bool>,
    /// The sites that its operator does without. A quota may keep the vouch from naming them.
    excused: Option<Vec<SiteId>>,
    patients: Vec<Pseudonym>,
    seals: Vec<(Pseudonym, Seal)>,
    /// Whether the ledger has yet to hear that other seals will follow the halt.
    puts_off_seals: bool,
    unwritten: Vec<Pseudonym>,
    step: Step,
    /// The newest client request that this session has looked at.
    requests_sent: CallId,
}

impl Recovery {
    /// `strays` are the patients whom the site knows of, and the welcome does not list. `seals` are
    /// what it has confirmed, and the ledger lacks.
    pub(super) fn open(
        core: &mut Core,
        history: History,
        welcome: &Welcome,
        strays: Vec<Pseudonym>,
        seals: Vec<(Pseudonym, Seal)>,
        puts_off_seals: bool,
    ) -> Self {
        core.serving.withdraw(&mut core.outputs);
        core.trouble = welcome.halted.then_some(Trouble::Halted);
        let halted = welcome.halted;
        if !welcome.vouched && !welcome.unheard && !core.is_removed() {
            core.trail.note_recovery(welcome.head.head.epoch);
        }
        let gives_copies = halted || welcome.lacks_added || !history.is_consistent();
        let restoring = Restoring::begin(core, gives_copies);
        let stands = core.memory.has_unknown_loss;
        let has_unknown_loss = (stands || history.may_lack_write_off(core)).then_some(stands);
        Self {
            endorsement: history.endorsement(core),
            history,
            halted,
            has_unknown_loss,
            excused: (core.recovery.clone())
                .filter(|excused| halted && !excused.is_empty() && !core.is_removed()),
            patients: strays,
            seals,
            puts_off_seals,
            unwritten: match welcome.vouched || core.is_removed() {
                true => Vec::new(),
                false => core.never_stored(),
            },
            step: Step::Requests(restoring),
            requests_sent: 0,
        }
    }

    /// Whether it has given back everything, and only the check of the audit trail is left.
    pub(super) fn awaits_trail(&self) -> bool {
        matches!(self.step, Step::Checking)
    }

    pub(super) fn advance(&mut self, core: &mut Core) {
        match self.step {
            Step::Checking if !must_check_trail(core) => self.call_next(core),
            Step::Vouched => self.send_removals(core),
            _ => {}
        }
    }

    /// Sends the client requests by which operators remove a hospital that the halt cannot do without.
    fn send_removals(&mut self, core: &mut Core) {
        let unsent = core.requests.range(self.requests_sent + 1..);
        let removals = unsent.filter(|(_, pending)| pending.request.may_remove());
        let calls = removals.filter_map(|(&id, pending)| match pending.request.clone() {
            ClientRequest::Reconfigure(change) => Some(ToHub::Call(id, Call::Reconfigure(change))),
            ClientRequest::Query(query) => Some(ToHub::Call(id, Call::Query(query))),
            _ => None,
        });
        for call in Vec::from_iter(calls) {
            core.send(call);
        }
        self.requests_sent = core.last_call;
    }

    /// An operator has consented, or consented anew. Returns whether this session can carry that
    /// out, which it can only in a halt, and not while its vouch is on its way.
    pub(super) fn take_consent(&mut self, core: &mut Core) -> bool {
        if !self.halted || matches!(self.step, Step::Vouching(_)) {
            return false;
        }
        if core.is_removed() {
            self.endorsement = self.history.endorsement(core);
        }
        if self.awaits_trail() {
            self.excused = core.recovery.clone().filter(|it| !it.is_empty());
        }
        if matches!(self.step, Step::Checking | Step::Vouched) {
            self.call_next(core);
        }
        true
    }

    pub(super) fn recalled(&mut self, core: &mut Core, recalled: Recalled) {
        self.restore(core, |restoring, core| restoring.recalled(core, recalled));
    }

    fn restore(&mut self, core: &mut Core, step: impl FnOnce(&mut Restoring, &mut Core)) {
        if let Step::Requests(restoring) = &mut self.step {
            step(restoring, core);
            if restoring.is_over() {
                self.call_next(core);
            }
        }
    }

    pub(super) fn receive(&mut self, core: &mut Core, message: ToSite) -> Verdict {
        match (message, &self.step) {
            (ToSite::Head { head, proof }, _) => return self.history.extend(core, head, &proof),
            (ToSite::Awaiting(sites), _) => core.trouble = Some(Trouble::LacksCopies(sites)),
            (ToSite::Recovering(progress), _) => {
                if let Some(Trouble::Halted | Trouble::Recovering(_)) = core.trouble {
                    core.trouble = Some(Trouble::Recovering(progress));
                }
            }
            (ToSite::UnknownLoss, _) if self.history.may_lack_write_off(core) => {}
            (ToSite::UnknownLoss, _) => core.set_unknown_loss(true),
            (ToSite::QuotasUsedUp(quotas), _) => core.quotas_used_up = quotas,
            (ToSite::Configured(signed), _) => core.configure(signed)?,
            (ToSite::Erase { requests, .. } | ToSite::Receipts(requests), _) => {
                let has_loss = self.history.take_receipts(core, requests);
                // The next session tells the ledger of the loss, ahead of its vouch.
                return if has_loss { Err(None) } else { Ok(()) };
            }
            (ToSite::Reply(id, Reply::Done), Step::Requests(restoring)) if restoring.awaits(id) => {
                self.restore(core, Restoring::go_on)
            }
            (ToSite::Reply(id, Reply::Done), &Step::Restoring(call)) if id == call => {
                self.call_next(core)
            }
            (ToSite::Reply(id, Reply::Done), &Step::Vouching(call)) if id == call => {
                self.history.adopt(core);
                core.forget_added_logs();
                self.step = Step::Vouched;
                // The next welcome says what the site owes now.
                return if self.halted { Ok(()) } else { Err(None) };
            }
            (ToSite::Reply(id, Reply::Done), Step::Vouched) => {
                core.finish_once_saved(id, Outcome::Reply(Reply::Done))
            }
            (ToSite::Reply(id, reply), Step::Vouched) => core.finish(id, Outcome::Reply(reply)),
            (ToSite::Reply(_, Reply::Erased(pseudonyms)), _) => {
                core.erased_strays.extend(pseudonyms);
                core.strays_refused_in = Some(self.history.head.head.epoch);
                return Err(None);
            }
            (ToSite::Reply(_, Reply::Unavailable(reason)), _) => {
                return Err(Some(Trouble::Unrestored(reason)));
            }
            (ToSite::Reply(..), _) => return Err(None),
            _ => {}
        }
        Ok(())
    }

    /// One call at a time, so that the endorsement and the vouch follow all else. A site that has
    /// lost its disk takes either to mean that the ledger can tell it what it lacks, unless seals are due.
    fn call_next(&mut self, core: &mut Core) {
        let id = core.next_call();
        self.step = Step::Restoring(id);
        let call = if let Some(excused) = self.excused.take() {
            Call::Excuse(excused)
        } else if let Some(stands) = self.has_unknown_loss.take() {
            Call::NoteUnknownLoss(stands)
        } else if !self.patients.is_empty() {
            let pseudonyms = take_some(&mut self.patients);
            // The next hello then expects these patients, and the leader need not list them.
            core.holdings.enrol(&pseudonyms);
            let commitment = core.commit_to(core.holdings.root());
            Call::RestoreRoster {
                pseudonyms,
                commitment,
            }
        } else if !self.seals.is_empty() {
            Call::RestoreSeals(take_some(&mut self.seals))
        } else if std::mem::take(&mut self.puts_off_seals) {
            Call::NoteSealsDue(true)
        } else if !self.unwritten.is_empty() {
            self.unwritten.retain(|&id| core.has_never_stored(id));
            Call::NoteUnwritten(take_some(&mut self.unwritten))
        } else if let Some(endorsement) = self.endorsement.take() {
            Call::Endorse(endorsement)
        } else if must_check_trail(core) {
            self.step = Step::Checking;
            return;
        } else {
            self.step = Step::Vouching(id);
            Call::Vouch {
                excused: core.recovery.clone().unwrap_or_default(),
            }
        };
        core.send(ToHub::Call(id, call));
    }
}

/// A check that cannot run keeps this site from serving and the hubs from following links, but holds no halt.
fn must_check_trail(core: &Core) -> bool {
    core.trail.is_due() && !core.trail.has_failed() && !core.is_removed()
}

fn take_some<T>(items: &mut Vec<T>) -> Vec<T> {
    items.drain(..items.len().min(CALL_PATIENTS_MAX)).collect()
}
