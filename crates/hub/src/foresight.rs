//! The thread that [applies a large entry](Hub::foresee) while the ledger writes it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tamsin_hub_rules::Hub;
use tamsin_ledger::Ledger;
use tamsin_protocol::LogIndex;
use tamsin_state::State;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::pulse::Pulse;

pub(crate) struct Foresight(oneshot::Receiver<(State, Duration)>);

/// The end of a [`Foresight`], which the write waits for.
pub(crate) struct Foreseeing {
    thread: JoinHandle<()>,
    pulse: oneshot::Receiver<Pulse>,
}

impl Foreseeing {
    /// Waits for it once the ledger has this `length`. From a cold disk, that can take longer than the other
    /// hubs would wait for a heartbeat.
    pub(crate) async fn outlast_write(self, length: LogIndex) {
        let pulse = self.pulse.await.ok();
        pulse.iter().for_each(|it| it.begin_step(Some(length)));
        _ = self.thread.await;
    }
}

impl Foresight {
    /// Begins to apply the entry in flight, if it is large.
    pub(crate) fn begin(rules: &Hub, ledger: &Arc<dyn Ledger>) -> Option<(Self, Foreseeing)> {
        let (apply, ledger) = (rules.foresee()?, Arc::clone(ledger));
        let ((give_state, state), (give_pulse, pulse)) = (oneshot::channel(), oneshot::channel());
        let thread = spawn_blocking(move || {
            _ = give_pulse.send(Pulse::start(ledger));
            let start = Instant::now();
            _ = give_state.send((apply(), start.elapsed()));
        });
        Some((Self(state), Foreseeing { thread, pulse }))
    }

    /// The state after the entry, and how long it took to work out.
    pub(crate) fn finish(mut self) -> Option<(State, Duration)> {
        self.0.try_recv().ok()
    }
}
