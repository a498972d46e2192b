//! The hub daemon: thin I/O around [`tamsin_hub_rules`].
//!
//! One thread, the `driver`, owns the rules. Around it, `links` checks what sites send, `ledger_io`
//! reads and writes the ledger, `prover` makes proofs and `database` saves
//! the state, so that none holds up another.

mod answers;
mod changeover;
mod database;
mod driver;
mod error;
mod foresight;
mod freshness;
mod health;
mod input;
mod ledger_io;
mod links;
mod long_steps;
mod peer;
mod persisting;
mod place;
mod prover;
mod pulse;
mod readers;
mod samples;
mod shelf;
mod tally;

use std::sync::Arc;
use std::time::Duration;

pub use database::StoredState;
use driver::Driver;
pub use error::Error;
use health::Bulletin;
pub use health::Health;
use input::{INPUTS_MAX, Input};
use shelf::SharedShelf;
use tamsin_hub_rules as rules;
use tamsin_node::HubConfig;
use tamsin_node::link::Listener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// How long a stop waits for its handover. By then the other hubs would have taken over anyway.
/// The process must still have time to end within three seconds of the signal.
const STOP_LIMIT: Duration = Duration::from_millis(2_500);

/// A running hub.
#[derive(Clone)]
pub struct Hub {
    inputs: mpsc::Sender<Input>,
    bulletin: Bulletin,
}

impl Hub {
    /// Starts a hub. The future that comes with it ends only if the hub cannot go on.
    pub async fn start(
        config: &HubConfig,
    ) -> Result<(Self, impl Future<Output = Error> + use<>), Error> {
        let listener = Listener::bind(config.listen, &config.signing_key)
            .await
            .map_err(|error| Error::Listen(config.listen, error))?;
        let (inputs, mut inbox) = mpsc::channel(INPUTS_MAX);
        let bulletin = Bulletin::default();
        let shelf = SharedShelf::default();
        let mut driver = Driver::open(config, &inputs, &bulletin, &shelf).await?;
        let trust = Arc::new(config.trust.clone());
        tokio::spawn(links::accept_all(
            listener,
            trust,
            inputs.clone(),
            shelf.clone(),
        ));

        let (config, hub) = (
            config.clone(),
            Self {
                inputs: inputs.clone(),
                bulletin: bulletin.clone(),
            },
        );
        let life = async move {
            loop {
                match driver.run(&mut inbox).await {
                    Error::Ledger(error @ tamsin_ledger::Error::Rewound) => {
                        tracing::error!(%error, "starting afresh")
                    }
                    error => return error,
                }
                driver = match Driver::open(&config, &inputs, &bulletin, &shelf).await {
                    Ok(driver) => driver,
                    Err(error) => return error,
                };
            }
        };
        let (stop, stopped) = oneshot::channel();
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new()
            .name("driver".into())
            .spawn(move || _ = stop.send(runtime.block_on(life)))?;
        Ok((hub, async {
            stopped.await.expect("a panic ends the process")
        }))
    }

    /// Hands over whatever this hub leads, so that the others need not find it silent first. The
    /// process should then end.
    pub async fn stop(&self) {
        let (signal, stopped) = oneshot::channel();
        let handover = async {
            _ = self.inputs.send(Input::Stop(signal)).await;
            stopped.await
        };
        if timeout(STOP_LIMIT, handover).await.is_err() {
            tracing::info!("the ledger does not answer, so this hub stops without handing over");
        }
    }

    /// How the hub is doing; nothing if it has stopped or hangs.
    pub fn health(&self) -> Option<Health> {
        self.bulletin.read()
    }

    /// Looks at the hub's rules between two of their steps; nothing if the hub has stopped. Be
    /// quick.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&rules::Hub) -> T + Send + 'static,
    ) -> Option<T> {
        input::inspect(&self.inputs, look).await
    }
}
