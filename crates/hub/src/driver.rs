//! The loop that feeds the rules and carries out what they decide.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tamsin_ledger::Ledger;
use tamsin_node::{HubConfig, clock};
use tamsin_protocol::hub::{Hub, LinkId, Output, Settings};
use tamsin_protocol::{Genesis, Query, State, ToSite};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::answers::Question;
use crate::changeover::Reports;
use crate::input::{INPUTS_MAX, Input};
use crate::peer::Peer;
use crate::prover::ProofQueue;
use crate::snapshots::{self, SnapshotWriter};
use crate::{Error, Health, ledger_io};

/// The rules hear of the passing of time at least this often.
const TICK: Duration = Duration::from_millis(20);

pub(crate) struct Driver {
    rules: Hub,
    /// The federation that `trust.json` names.
    origin: String,
    ledger: Arc<dyn Ledger>,
    inputs: mpsc::Sender<Input>,
    peers: HashMap<LinkId, Peer>,
    reports: Reports,
    proofs: ProofQueue,
    snapshot_writer: SnapshotWriter,
    data_dir: PathBuf,
    /// Stamps that folder, from when a restart need no longer take it for a copy.
    stamping: JoinSet<()>,
    reading: bool,
    caught_up: bool,
    leading: bool,
}

impl Driver {
    pub(crate) async fn open(
        config: &HubConfig,
        inputs: &mpsc::Sender<Input>,
        rewound: bool,
    ) -> Result<Self, Error> {
        let genesis = Genesis {
            origin: config.trust.origin.clone(),
            sites: config.trust.sites.clone(),
            plan: config.plan.clone(),
            lease_ms: config.lease.as_millis() as u64,
            approvals: config.trust.terms.approvals,
        };
        let state = State::new(&genesis);
        let settings = Settings {
            index: config.index,
            hubs: config.trust.hubs.len() as u8,
            run: getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?,
            genesis,
            restored: rewound || !tamsin_ledger::is_stamped_current(&config.data_dir),
            receipt_key: config.receipt_key,
            quota_bytes: config.quota_bytes,
            signer: Box::new(config.signing_key.clone()),
        };
        let ledger = tamsin_ledger::open(config.ledger.clone()).await?;
        let snapshot = snapshots::path(&config.data_dir);
        let restoring = ledger_io::restore(Arc::clone(&ledger), snapshot.clone());
        let driver = Self {
            snapshot_writer: SnapshotWriter::new(snapshot, Arc::clone(&ledger)),
            rules: Hub::new(settings, state, clock::now()),
            origin: config.trust.origin.clone(),
            proofs: ProofQueue::open(
                Arc::clone(&ledger),
                config.signing_key.clone(),
                inputs.clone(),
            )?,
            ledger,
            inputs: inputs.clone(),
            peers: HashMap::new(),
            reports: Reports::default(),
            data_dir: config.data_dir.clone(),
            stamping: JoinSet::new(),
            reading: true,
            caught_up: false,
            leading: false,
        };
        driver.spawn(async { Ok(Input::Restored(restoring.await?.map(Box::new))) });
        Ok(driver)
    }

    pub(crate) async fn run(mut self, inbox: &mut mpsc::Receiver<Input>) -> Error {
        let mut batch = Vec::new();
        loop {
            self.advance();
            _ = timeout(TICK, inbox.recv_many(&mut batch, INPUTS_MAX)).await;
            for input in batch.drain(..) {
                if let Err(error) = self.handle(input).and_then(|()| self.check_origin()) {
                    return error;
                }
            }
        }
    }

    fn handle(&mut self, input: Input) -> Result<(), Error> {
        let (now, start, log_index) = (
            clock::now(),
            Instant::now(),
            self.rules.state().last_index(),
        );
        match input {
            Input::Connected(link, key, outbox) => {
                self.peers.insert(link, Peer::new(outbox));
                self.rules.connect(link, *key);
            }
            Input::Disconnected(link) => self.close(link),
            Input::Message(link, message, _room) => self.rules.receive(now, link, *message),
            Input::Restored(state) => {
                state
                    .into_iter()
                    .for_each(|state| self.rules.restore(*state));
                self.reading = false;
                return Ok(());
            }
            Input::Read {
                entries,
                length,
                heartbeat,
            } => {
                self.rules.observe(now, &entries, heartbeat);
                (self.reading, self.caught_up) = (false, self.rules.state().last_index() >= length);
            }
            Input::Written => {
                self.rules.set_hubs_voting(self.ledger.voting());
                self.rules.written(now);
                self.carry_out();
            }
            Input::Overtaken => {
                self.rules.overtaken(now);
                self.caught_up = false;
            }
            Input::Proven((link, call), reply) => self.send(link, ToSite::Reply(call, *reply)),
            Input::Inspect(look) => look(&self.rules),
            Input::Health(reply) => _ = reply.send(self.health()),
            Input::Failed(error) => return Err(error),
        }
        if self.rules.state().last_index() > log_index {
            self.snapshot_writer.applied_since(start);
        }
        Ok(())
    }

    /// The name is a hash of the founding keys and terms, so this compares them all with the
    /// ledger's.
    fn check_origin(&self) -> Result<(), Error> {
        match self.rules.state().origin() {
            found if found == self.origin => Ok(()),
            found => Err(Error::ForeignLedger {
                found: found.into(),
                own: self.origin.clone(),
            }),
        }
    }

    fn health(&self) -> Health {
        Health {
            leading: self.rules.is_leading(),
            caught_up: self.caught_up,
            halted: self.rules.state().is_halted(),
            hubs_voting: self.ledger.voting(),
            integrity: self.ledger.integrity(),
            log_index: self.rules.state().last_index(),
            backlog: self
                .rules
                .overview(clock::now(), clock::wall_ms())
                .backlog(),
        }
    }

    fn advance(&mut self) {
        if self.caught_up
            && !self.reading
            && let Some(write) = self.rules.next_write(clock::now(), clock::wall_ms())
        {
            self.spawn(ledger_io::write(Arc::clone(&self.ledger), write));
        }
        if self.rules.is_following() && !self.reading {
            self.reading = true;
            self.spawn(ledger_io::read(
                Arc::clone(&self.ledger),
                self.rules.state().last_index() + 1,
                self.caught_up,
            ));
        }
        if self.caught_up {
            self.snapshot_writer.advance(self.rules.state());
        }
        if self.rules.has_witnessed() && self.stamping.is_empty() {
            self.stamping
                .spawn(ledger_io::keep_stamping(self.data_dir.clone()));
        }
        if self.leading != self.rules.is_leading() {
            self.leading = !self.leading;
            tracing::info!(
                log_index = self.rules.state().last_index(),
                leading = self.leading,
                "changed role"
            );
        }
        for ((link, call), refusal) in self.proofs.advance(&mut self.rules, clock::now()) {
            self.send(link, ToSite::Reply(call, refusal));
        }
        self.carry_out();
    }

    fn carry_out(&mut self) {
        let now = clock::now();
        for output in self.rules.take_outputs() {
            match output {
                Output::Send(link, message) => self.send(link, message),
                Output::Close(link) => self.close(link),
                Output::Answer(link, site, call, Query::Proof(wanted)) => {
                    let reply = self
                        .proofs
                        .take(&self.rules, now, (link, call), site, wanted);
                    reply
                        .into_iter()
                        .for_each(|reply| self.send(link, ToSite::Reply(call, reply)));
                }
                Output::Answer(link, site, call, query) => {
                    if let Some(peer) = self.peers.get_mut(&link) {
                        peer.hold(Question::new(site, call, query, now));
                    }
                }
            }
        }
        let mut behind = Vec::new();
        for (&link, peer) in &mut self.peers {
            let keeps_up = peer
                .take_due(self.rules.state(), now)
                .into_iter()
                .all(|question| {
                    let reply = question.answer(&self.rules, &*self.ledger, &mut self.reports);
                    peer.send(ToSite::Reply(question.call, reply))
                });
            behind.extend((!keeps_up).then_some(link));
        }
        behind.into_iter().for_each(|link| self.close(link));
    }

    fn send(&mut self, link: LinkId, message: ToSite) {
        if self
            .peers
            .get_mut(&link)
            .is_some_and(|peer| !peer.send(message))
        {
            self.close(link);
        }
    }

    fn close(&mut self, link: LinkId) {
        self.peers.remove(&link);
        self.rules.disconnect(link);
    }

    fn spawn(&self, work: impl Future<Output = Result<Input, Error>> + Send + 'static) {
        let inputs = self.inputs.clone();
        tokio::spawn(
            async move { _ = inputs.send(work.await.unwrap_or_else(Input::Failed)).await },
        );
    }
}
