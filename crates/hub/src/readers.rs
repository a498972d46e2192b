//! Answers long lookups, previews and lists of drafts on other threads, each from its own snapshot of the state.
//!
//! The rules hand a query over only after a write that followed it, and the snapshot is taken later
//! still, so invariant 5 holds. The reply goes back through the rules, which hold it for the keepers.

use std::sync::Arc;

use tamsin_hub_rules::LinkId;
use tamsin_protocol::Reply;
use tamsin_state::State;
use tokio::sync::{Semaphore, mpsc};

use crate::answers::Question;
use crate::input::Input;

/// Each snapshot may cost a copy of the rows that are not saved. The driver answers any further queries
/// itself, which slows those who ask.
const SNAPSHOTS_MAX: usize = 4;
/// The driver answers for fewer patients than this in under a millisecond.
const NAMED_MIN: usize = 512;

pub(crate) struct Readers {
    turns: Arc<Semaphore>,
    inputs: mpsc::Sender<Input>,
}

impl Readers {
    pub(crate) fn new(inputs: mpsc::Sender<Input>) -> Self {
        let turns = Arc::new(Semaphore::new(SNAPSHOTS_MAX));
        Self { turns, inputs }
    }

    /// Has another thread answer `question`, or gives it back if that would not spare the driver.
    pub(crate) fn take(&self, state: &State, link: LinkId, question: Question) -> Option<Question> {
        if question.patients(state, NAMED_MIN) < NAMED_MIN {
            return Some(question);
        }
        let Ok(turn) = Arc::clone(&self.turns).try_acquire_owned() else {
            return Some(question);
        };
        let (snapshot, inputs) = (state.clone(), self.inputs.clone());
        tokio::task::spawn_blocking(move || {
            let reply = Reply::Answer(question.look_patients_up(&snapshot));
            _ = inputs.blocking_send(Input::Proven((link, question.call), Box::new(reply)));
            drop((snapshot, turn));
        });
        None
    }
}
