//! What one call to the site has added to the audit trail, so that its answer can wait for just that.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use crate::writer::Task;
use crate::{Action, Error, Office};

/// How much an answer depends on its event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// The event says who looked or acted. Some such calls are needed while no hub answers.
    Account,
    /// The answer confirms the event itself: a request, a decision or a declaration.
    Commitment,
}

impl Weight {
    /// Nothing for the events that no answer waits for.
    pub(crate) fn of(action: Action) -> Option<Self> {
        match action {
            Action::SignedIn
            | Action::SignedOut
            | Action::Refused
            | Action::CertificateIssued
            | Action::RequestOpened
            | Action::RequestUnconfirmed
            | Action::PatientsErased
            | Action::LinkedIdentifiersErased
            | Action::RequestRecovered => None,
            Action::ErasureRequested
            | Action::DraftOpened
            | Action::DraftApproved
            | Action::DraftCancelled
            | Action::RegistryErasureKept
            | Action::SystemDeclared => Some(Self::Commitment),
            _ => Some(Self::Account),
        }
    }
}

/// The events of one call.
pub struct Footprint {
    /// That of the weightiest.
    pub weight: Weight,
    /// The writer sets this as it numbers them.
    last_id: Arc<AtomicI64>,
}

tokio::task_local! {
    static FOOTPRINT: Cell<Option<Footprint>>;
}

impl Footprint {
    /// Runs `call`, and gives the events that it has added, but not those of tasks that it spawned.
    pub async fn of<T>(call: impl Future<Output = T>) -> (T, Option<Self>) {
        let traced = async { (call.await, FOOTPRINT.with(Cell::take)) };
        FOOTPRINT.scope(Cell::new(None), traced).await
    }

    /// Counts these as the latest events of the running call. Work in the background answers nobody,
    /// and has no footprint.
    pub fn add_to_current(self) {
        _ = FOOTPRINT.try_with(|current| {
            let weight = current
                .take()
                .map_or(self.weight, |earlier| earlier.weight.max(self.weight));
            current.set(Some(Self { weight, ..self }));
        });
    }
}

impl Office {
    /// Writes those events, and gives the id of the last. Those that were only noted still wait in
    /// memory if the disk is full.
    pub async fn write(&self, footprint: &Footprint) -> Result<i64, Error> {
        self.sync().await?;
        Ok(footprint.last_id.load(Ordering::SeqCst))
    }

    /// Call this before confirming what an earlier call has recorded. That call may have got 503, so
    /// this one's answer waits for the whole trail so far.
    pub fn confirm_again(&self) {
        self.rest_on_last_event(Weight::Commitment);
    }

    /// Call this right after an event is queued.
    pub(crate) fn add_to_footprint(&self, action: Action) {
        if let Some(weight) = Weight::of(action) {
            self.rest_on_last_event(weight);
        }
    }

    fn rest_on_last_event(&self, weight: Weight) {
        let last_id = Arc::<AtomicI64>::default();
        let numbered = last_id.clone();
        _ = self.tasks.send(Task::With(Box::new(move |replicas| {
            let id = replicas.originals.last();
            numbered.store(id.unwrap_or_default(), Ordering::SeqCst);
        })));
        Footprint { weight, last_id }.add_to_current();
    }
}
