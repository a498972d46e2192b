//! Gives the ledger the seals that a recovery has [put off](tamsin_protocol::Welcome::lacks_seals), as the
//! leader asks for them.
//!
//! A site that loses its disk takes the ledger's seals for complete once this has said so. Therefore it makes
//! one call at a time, and repeats each until that is done.

use tamsin_protocol::{CALL_PATIENTS_MAX, Call, CallId, Millis, Pseudonym, Reply, ToHub};

use crate::core::Core;

/// How long a site waits after a refusal, as for want of quota.
const RETRY_MS: Millis = 30_000;

#[derive(Clone, Copy, Default)]
enum Step {
    /// The next step is taken at this time.
    Resting(Millis),
    /// It waits for the leader to ask.
    Ready,
    NotingLoss(CallId),
    /// The call has so many of the last of the patients.
    Giving(CallId, usize),
    Ending(CallId),
    #[default]
    Over,
}

#[derive(Default)]
pub(crate) struct DueSeals {
    /// A patient stays here even if a load sends a seal, since the leader may refuse that.
    patients: Vec<Pseudonym>,
    /// Whether the site cannot tell what it has lost. The ledger must know that before it takes its seals for complete.
    must_note_loss: bool,
    step: Step,
}

impl DueSeals {
    /// This goes ahead of the session's client requests, so that a write-off comes after the note of the loss.
    pub(crate) fn begin(core: &mut Core) -> Self {
        let mut this = Self {
            patients: core.holdings.unsealed().collect(),
            must_note_loss: true,
            step: Step::Resting(0),
        };
        this.advance(core, 0);
        this
    }

    pub(crate) fn is_over(&self) -> bool {
        matches!(self.step, Step::Over)
    }

    pub(crate) fn advance(&mut self, core: &mut Core, now: Millis) {
        if !matches!(self.step, Step::Resting(until) if now >= until) {
            return;
        }
        self.step = if self.must_note_loss && core.memory.has_unknown_loss {
            Step::NotingLoss(call(core, Call::NoteUnknownLoss(true)))
        } else if self.patients.is_empty() {
            Step::Ending(call(core, Call::NoteSealsDue(false)))
        } else {
            core.send(ToHub::HasSeals);
            Step::Ready
        };
    }

    /// The leader has asked for so many.
    pub(crate) fn give(&mut self, core: &mut Core, count: usize) {
        if matches!(self.step, Step::Ready) {
            let count = count.min(self.patients.len()).min(CALL_PATIENTS_MAX);
            let batch = &self.patients[self.patients.len() - count..];
            let seals = core.holdings.take_seals(batch);
            self.step = Step::Giving(call(core, Call::RestoreSeals(seals)), count);
        }
    }

    pub(crate) fn awaits(&self, id: CallId) -> bool {
        matches!(self.step, Step::NotingLoss(own) | Step::Giving(own, _) | Step::Ending(own) if own == id)
    }

    /// Takes the reply that it awaits.
    pub(crate) fn replied(&mut self, now: Millis, reply: &Reply) {
        match std::mem::replace(&mut self.step, Step::Resting(now)) {
            _ if *reply != Reply::Done => self.step = Step::Resting(now + RETRY_MS),
            Step::NotingLoss(_) => self.must_note_loss = false,
            Step::Giving(_, count) => self.patients.truncate(self.patients.len() - count),
            _ => *self = Self::default(),
        }
    }
}

fn call(core: &mut Core, call: Call) -> CallId {
    let id = core.next_call();
    core.send(ToHub::Call(id, call));
    id
}
