//! The hub daemon: thin I/O around [`tamsin_protocol::hub`].
//!
//! One thread, the `driver`, owns the rules. Around it, `links` checks what sites send, `ledger_io`
//! reads and writes the ledger, `merging` makes models, `prover` makes proofs and `snapshots` saves
//! the state, so that none holds up another.

mod answers;
mod changeover;
mod driver;
mod learners;
mod ledger_io;
mod links;
mod merging;
mod peer;
mod prover;
mod snapshots;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use driver::{Driver, Input};
use learners::Learners;
use tamsin_node::HubConfig;
use tamsin_node::link::Listener;
use tamsin_protocol::overview::Backlog;
use tamsin_protocol::{LogIndex, UnreadableEntry, hub as rules};
use tokio::sync::{mpsc, oneshot};

/// Inputs beyond this many make links wait.
const INPUTS_MAX: usize = 4_096;

/// Why a hub cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its port is taken.
    #[error("cannot listen on {0}: {1}; stop what uses that port, or change `listen` in hub.toml")]
    Listen(SocketAddr, io::Error),
    /// Its ledger cannot be used.
    #[error(transparent)]
    Ledger(#[from] tamsin_ledger::Error),
    /// Its ledger has an entry that it cannot read.
    #[error(transparent)]
    Entry(#[from] UnreadableEntry),
    /// Its ledger was founded with other keys or terms.
    #[error(
        "the ledger belongs to {found}, and trust.json names {own}; check data/, and [ledger] in hub.toml"
    )]
    #[allow(missing_docs, reason = "the message says it")]
    ForeignLedger { found: String, own: String },
    /// Its model spec is wrong.
    #[error(transparent)]
    ModelSpec(#[from] tamsin_learn::Error),
    /// The system refused it a thread or randomness.
    #[error("cannot start: {0}")]
    System(#[from] io::Error),
}

/// How a hub is doing.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    /// Whether it believes that it leads.
    pub leading: bool,
    /// Whether it has read all of the ledger.
    pub caught_up: bool,
    /// Whether the ledger was found rolled back and is not yet recovered.
    pub halted: bool,
    /// How many hubs are up, caught up and voting, as last heard.
    pub hubs_voting: u32,
    /// What the scrub has found in its copy of the ledger.
    pub integrity: tamsin_ledger::Integrity,
    /// The last entry that it has read.
    pub log_index: LogIndex,
    /// Erasures, counted as far as it has read.
    pub backlog: Backlog,
}

/// A running hub.
#[derive(Clone)]
pub struct Hub {
    inputs: mpsc::Sender<Input>,
}

impl Hub {
    /// Starts a hub. The future that comes with it ends only if the hub cannot go on.
    pub async fn start(
        config: &HubConfig,
    ) -> Result<(Self, impl Future<Output = Error> + use<>), Error> {
        let learners = Arc::new(Learners::default());
        learners.prepare(&config.spec)?;
        let listener = Listener::bind(config.listen, &config.signing_key)
            .await
            .map_err(|error| Error::Listen(config.listen, error))?;
        let (inputs, mut inbox) = mpsc::channel(INPUTS_MAX);
        let mut driver = Driver::open(config, &learners, &inputs, false).await?;
        let trust = Arc::new(config.trust.clone());
        tokio::spawn(links::accept_all(
            listener,
            trust,
            Arc::clone(&learners),
            inputs.clone(),
        ));

        let (config, hub) = (
            config.clone(),
            Self {
                inputs: inputs.clone(),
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
                driver = match Driver::open(&config, &learners, &inputs, true).await {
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

    /// How the hub is doing; nothing if it has stopped.
    pub async fn health(&self) -> Option<Health> {
        let (reply, health) = oneshot::channel();
        self.inputs.send(Input::Health(reply)).await.ok()?;
        health.await.ok()
    }

    /// Looks at the hub's rules between two of their steps; nothing if the hub has stopped. Be
    /// quick.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&rules::Hub) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, seen) = oneshot::channel();
        self.inputs
            .send(Input::Inspect(Box::new(move |rules| {
                _ = reply.send(look(rules))
            })))
            .await
            .ok()?;
        seen.await.ok()
    }
}
