//! Runs a hub's etcd member, and decides how it may take part.
//!
//! If the member's data is its own, and the other hubs:
//!
//! - have a quorum, or make one with it: it resumes, once those in reach have said what they
//!   remember of it (`rollback`);
//! - remember a later state of it: it was rolled back, and counts as a copy;
//! - have a quorum that lacks entries of this hub's archive: they were, and it joins them anew;
//! - have a majority waiting in the `lobby`, or running members of other `clusters`: no quorum can
//!   return, so it waits in the lobby too.
//!
//! A voter is given up only on evidence that its data is lost or of no use. One that merely has no
//! leader may be cut off from that leader, and its vote is needed as soon as the leader fails.
//!
//! If its data is missing, a copy or damaged (`join`), and the other hubs:
//!
//! - have a quorum: it is replaced by a Raft learner, which votes once it has caught up;
//! - have none: it waits in the lobby;
//! - are *all* waiting in the lobby: hub 1 starts a new cluster, which the others join.
//!
//! The last case is both the first start and the recovery from a lost majority. They need not be
//! told apart, because a new cluster takes the ledger over from the longest archive.

mod clusters;
mod compare;
mod gate;
mod generations;
mod join;
mod lead;
mod lines;
mod lobby;
mod patience;
mod process;
mod repeats;
mod rollback;
mod signals;
mod tls;
mod upgrade;
mod wal;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::archive::Archive;
use crate::etcd::client::Client;
use crate::etcd::wire::{self, MemberList, Op, Txn};
use crate::settings::Pem;
use crate::stamp;
use crate::{Address, Error, Member, blocking, majority};
use gate::Gate;
use generations::Generations;
pub(crate) use lines::Line;
use lobby::{Lobby, Presence};
use patience::ELECTION_TIMEOUT;
use process::{Bootstrap, Exit, Process, Program, listen_ip};
pub(crate) use signals::Signals;
use tls::MutualTls;

/// etcd's status, the other hubs' ports and a port that is still taken offer no signal to wait for.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// How often a hub whose running member has no leader looks at the others, at a handshake for each.
const WATCH_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const ASK_LIMIT: Duration = Duration::from_secs(2);
/// A member that stays out of a working quorum, and saves nothing, for this long is stuck, is cut
/// off from its leader, or belongs to an older cluster.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// A learner that is slow to start, or to receive one message, looks stuck too. So each gets twice the
/// time of the last, up to this.
const JOIN_PATIENCE_MAX: Duration = Duration::from_secs(480);
/// A learner that has begun to receive the log has at least this long for each further message, which
/// may have a megabyte.
const RECEIVING_PATIENCE: Duration = Duration::from_secs(60);
/// A member that fails this often in a row without ever voting has data that etcd cannot use.
const FAILURES_MAX: u32 = 5;
const MAJORITY_LOST: &str = "a majority of the hubs have lost theirs";

pub(crate) struct Supervisor {
    settings: Member,
    /// This hub's place in `settings.members`.
    own: usize,
    dir: PathBuf,
    program: Program,
    client: Client,
    tls: MutualTls,
    lobby: Lobby,
    generations: watch::Sender<Generations>,
    signals: Arc<Signals>,
}

/// A quorum that was seen to commit a write without this hub.
struct Quorum {
    /// The member that answered.
    via: usize,
    members: Vec<wire::Member>,
}

/// Why a running member is stopped.
enum Ending {
    Exited(Exit),
    /// It does not answer, which says nothing against its data.
    Hung,
    GivenUp(&'static str),
    /// It needs this other [election timeout](patience).
    Paced(Duration),
}

impl Supervisor {
    /// Checks that a member could be started.
    pub async fn new(
        ledger_dir: PathBuf,
        settings: Member,
        pem: &Pem,
        client: Client,
        archive: Arc<Archive>,
    ) -> Result<Self, Error> {
        let own = usize::from(settings.hub - 1);
        let generations =
            watch::Sender::new(Generations::new(own, vec![0; settings.members.len()]));
        let tls = MutualTls::new(pem)?;
        tls::require_name(pem, &settings.members[own].host)?;
        let lobby = Lobby::new(&tls, generations.clone(), archive);
        let (addresses, is_warned) = (settings.members.clone(), lobby.is_warned.clone());
        let signals = Signals::new(client.clone(), own, addresses, &tls, is_warned);
        let supervisor = Self {
            own,
            dir: ledger_dir.join("etcd"),
            program: Program::find(&settings.program).await?,
            tls,
            lobby,
            generations,
            signals: signals.into(),
            settings,
            client,
        };
        supervisor.check_upgrade().await?;
        // After a kill -9 of the hub, its last member may take a moment to die.
        let deadline = Instant::now() + ASK_LIMIT;
        while let Err(taken) = supervisor.check_ports().await {
            if Instant::now() > deadline {
                return Err(taken);
            }
            sleep(POLL_EVERY).await;
        }
        Ok(supervisor)
    }

    pub fn signals(&self) -> Arc<Signals> {
        self.signals.clone()
    }

    /// Keeps a member running, until dropped.
    pub async fn run(self) {
        let (mut failures, mut join_patience) = (0, STUCK_AFTER);
        let mut election_timeout = ELECTION_TIMEOUT;
        loop {
            let run = self.run_member(&mut failures, &mut join_patience, &mut election_timeout);
            if let Err(error) = run.await {
                tracing::warn!(%error, "cannot start this hub's etcd member; trying again");
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Starts the member, and returns when it has ended or been given up.
    async fn run_member(
        &self,
        failures: &mut u32,
        join_patience: &mut Duration,
        election_timeout: &mut Duration,
    ) -> Result<(), Error> {
        let hubs = self.settings.members.len();
        // Until it has been compared with the others, this hub's own member is the last to be
        // asked.
        self.client.settle_on((self.own + 1) % hubs);
        let stamp = stamp::read(&self.dir).filter(|stamp| stamp.generations.len() == hubs);
        let generations = stamp
            .as_ref()
            .map_or(vec![0; hubs], |stamp| stamp.generations.clone());
        let mut generations = Generations::new(self.own, generations);
        let dir = self.dir.clone();
        let cluster = blocking(move || Ok(wal::cluster_id(&dir))).await?;
        generations.cluster = cluster.filter(|_| stamp.is_some());
        generations.is_warm = self.generations.borrow().is_warm;
        self.generations.send_replace(generations);
        let is_new = stamp.is_none();
        let bootstrap = match stamp {
            None => self.start_afresh().await?,
            Some(stamp) => match self.resume(stamp.raft_index).await? {
                Ok(bootstrap) => bootstrap,
                Err(reason) => return self.give_up(reason).await,
            },
        };
        self.generations.send_modify(|it| it.is_warm = true);
        self.signals.was_cut.store(false, Ordering::SeqCst);
        self.check_upgrade().await?;
        self.check_ports().await?;
        let listener = self.bind(self.address().peer_port).await?;
        let calls = self.signals.lines.calls.clone();
        let slow_syncs = Arc::clone(&self.signals.slow_syncs);
        let gate = Gate::open(listener, &self.address().host, &self.tls, calls, slow_syncs)
            .map_err(|error| {
                Error::Unavailable(format!("cannot answer at etcd's peer port: {error}"))
            })?;
        let command = self.program.command(
            &self.settings,
            &self.dir,
            &bootstrap,
            gate.inner_address,
            *election_timeout,
        );
        let mut process = Process::spawn(command).await?;
        let ending = tokio::select! {
            exit = process.exited() => Ending::Exited(exit),
            ending = self.watch(is_new, join_patience) => ending,
            timeout = self.await_other_timeout(*election_timeout) => Ending::Paced(timeout),
            never = self.keep_observing() => match never {},
            never = self.note_version() => match never {},
            never = self.keep_claiming() => match never {},
            never = self.promote(bootstrap.learner) => match never {},
            reason = self.keep_advancing() => Ending::GivenUp(reason),
            reason = self.keep_comparing() => Ending::GivenUp(reason),
            never = self.keep_gossiping() => match never {},
        };
        drop((process, gate));
        *failures = if self.signals.note_end() {
            0
        } else {
            *failures + 1
        };
        let reason = match ending {
            Ending::Exited(exit) => self.judge(exit, failures).await,
            Ending::Hung => {
                tracing::warn!("this hub's etcd member does not answer; starting it again");
                None
            }
            Ending::GivenUp(reason) => Some(reason),
            Ending::Paced(timeout) => {
                match timeout > ELECTION_TIMEOUT {
                    true => tracing::warn!(
                        ?timeout,
                        "the hubs' disks are so slow that etcd keeps no leader; starting this hub's member again with a longer election timeout"
                    ),
                    false => tracing::info!(
                        "the hubs' disks are quick again; starting this hub's etcd member with its usual election timeout"
                    ),
                }
                (*election_timeout, *failures) = (timeout, 0);
                None
            }
        };
        match reason {
            Some(reason) => self.give_up(reason).await,
            None => Ok(()),
        }
    }

    async fn give_up(&self, reason: &str) -> Result<(), Error> {
        tracing::warn!("giving up this hub's etcd member: {reason}");
        self.on_disk(stamp::revoke).await
    }

    /// Waits in the lobby until the member may start again, or there is a reason to give it up.
    async fn resume(&self, raft_index: u64) -> Result<Result<Bootstrap, &'static str>, Error> {
        let dir = self.dir.clone();
        if blocking(move || Ok(wal::reach(&dir))).await? < Some(raft_index) {
            return Ok(Err("its write-ahead log has lost entries"));
        }
        let listener = self.bind(self.address().client_port).await?;
        let verdict = tokio::select! {
            never = self.lobby.announce(listener, Presence::Resuming) => match never {},
            never = self.keep_gossiping() => match never {},
            verdict = self.consult() => verdict,
        };
        Ok(verdict.map(|()| Bootstrap {
            members: self.name(self.own),
            new_token: None,
            learner: None,
        }))
    }

    /// Looks after the running member. Returns only with a reason to stop it.
    ///
    /// Hubs enter a cluster one at a time. So until a new member has first answered as a voter, a
    /// majority in the lobby may only be waiting for it.
    async fn watch(&self, mut is_new: bool, join_patience: &mut Duration) -> Ending {
        let (mut stuck, mut last_saved_at) = (Duration::ZERO, None);
        loop {
            let start = Instant::now();
            sleep(WATCH_EVERY).await;
            let can_resume = self.generations.borrow().is_stamped();
            // A new member may have voted for only a moment since the last look.
            if self.signals.has_leader.load(Ordering::Relaxed) || is_new && can_resume {
                (stuck, is_new, *join_patience) = (Duration::ZERO, false, STUCK_AFTER);
                // What it saves as a voter must not later pass for catching up.
                last_saved_at = None;
                continue;
            }
            let seen = self.lobby.look(&self.settings.members).await;
            if !is_new && self.is_majority(&seen, Presence::Waiting) {
                return Ending::GivenUp(MAJORITY_LOST);
            }
            let dir = self.dir.clone();
            let saved_at = blocking(move || Ok(wal::last_saved_at(&dir))).await;
            let saved_at = saved_at.unwrap_or_default();
            let before = std::mem::replace(&mut last_saved_at, saved_at);
            let is_receiving = before.is_some() && before != saved_at;
            if is_receiving {
                *join_patience = RECEIVING_PATIENCE.max(*join_patience);
            }
            if is_receiving || is_new {
                self.signals.note_advance();
            }
            // A voter's data is precious while the others have no quorum, however long that lasts.
            let quorum = match can_resume && !is_receiving {
                true => self.quorum(&seen).await,
                false => None,
            };
            // The count only rests meanwhile, or a probe that fails now and then would keep a hung member.
            if can_resume && !is_receiving && quorum.is_none() {
                if self.is_cluster_abandoned(&seen).await {
                    return Ending::GivenUp("a majority of the hubs have no member of its cluster");
                }
                continue;
            }
            // Time for which the whole hub was paused is not the member's fault.
            stuck = if is_receiving {
                Duration::ZERO
            } else {
                stuck + start.elapsed().min(ASK_LIMIT)
            };
            if stuck <= STUCK_AFTER {
                continue;
            }
            let (ending, may_linger) = match quorum {
                Some(quorum) if self.is_unknown_to(&quorum).await => {
                    return Ending::GivenUp("the other hubs' cluster does not have it as a voter");
                }
                Some(_) if self.answers().await => {
                    tracing::warn!(
                        "this hub's etcd member cannot reach etcd's leader; check the network \
                         between the hubs"
                    );
                    stuck = Duration::ZERO;
                    continue;
                }
                Some(_) => (Ending::Hung, true),
                // A hub in the lobby may need this one there too, or its place as the learner.
                None => (
                    Ending::GivenUp("it is not a voter that has a leader"),
                    is_new && !seen.contains(&Presence::Waiting),
                ),
            };
            if !may_linger {
                return ending;
            } else if stuck > *join_patience {
                *join_patience = JOIN_PATIENCE_MAX.min(2 * *join_patience);
                return ending;
            }
        }
    }

    async fn answers(&self) -> bool {
        let status = self.client.ask(self.own, wire::Status {}, ASK_LIMIT);
        status.await.is_ok()
    }

    /// Whether this hub's member is known to be none of the voters that `quorum` lists.
    async fn is_unknown_to(&self, quorum: &Quorum) -> bool {
        let dir = self.dir.clone();
        let own = blocking(move || Ok(wal::member_id(&dir))).await;
        let mut voters = quorum.members.iter().filter(|member| !member.is_learner);
        matches!(own, Ok(Some(own)) if voters.all(|voter| voter.id != own))
    }

    /// Why a member that has exited should not be resumed, if there is a reason.
    async fn judge(&self, exit: Exit, failures: &mut u32) -> Option<&'static str> {
        if exit.killed {
            tracing::warn!("this hub's etcd member was killed; starting it again");
            return None;
        }
        tracing::warn!("this hub's etcd member stopped, saying:\n{}", exit.log_tail);
        sleep(RETRY_AFTER).await;
        if exit.log_tail.contains("no space left on device") {
            // Its data is sound, and may hold entries that no archive has had room for.
            *failures = 0;
            None
        } else if exit
            .log_tail
            .contains("Was the raft log corrupted, truncated, or lost?")
        {
            Some("it has forgotten entries that it acknowledged")
        } else if *failures >= FAILURES_MAX {
            Some("it keeps failing")
        } else {
            let seen = self.lobby.look(&self.settings.members).await;
            self.quorum(&seen)
                .await
                .map(|_| "it failed, and the others can replace it")
        }
    }

    async fn quorum(&self, seen: &[Presence]) -> Option<Quorum> {
        for via in (0..seen.len()).filter(|&hub| hub != self.own && seen[hub] == Presence::Serving)
        {
            let write = Txn::of([Op::put("tamsin/probe".into(), Bytes::new())]);
            // A member lists the cluster as it knows it, which is current once it has applied the
            // write.
            if self.client.ask(via, write, ASK_LIMIT).await.is_ok()
                && let Ok(list) = self.client.ask(via, MemberList {}, ASK_LIMIT).await
            {
                return Some(Quorum {
                    via,
                    members: list.members,
                });
            }
        }
        None
    }

    /// Makes a request that only the leader grants, of all the peers at once.
    async fn ask_any_peer(&self, request: impl wire::Call) {
        let mut asks = tokio::task::JoinSet::new();
        for peer in (0..self.settings.members.len()).filter(|&hub| hub != self.own) {
            let (client, request) = (self.client.clone(), request.clone());
            asks.spawn(async move { client.ask(peer, request, ASK_LIMIT).await.is_ok() });
        }
        while let Some(Ok(false)) = asks.join_next().await {}
    }

    fn is_majority(&self, seen: &[Presence], presence: Presence) -> bool {
        seen.iter().filter(|&&hub| hub == presence).count() >= majority(seen.len())
    }

    async fn check_ports(&self) -> Result<(), Error> {
        self.bind(self.address().client_port).await?;
        self.bind(self.address().peer_port).await.map(drop)
    }

    async fn bind(&self, port: u16) -> Result<TcpListener, Error> {
        let ip = listen_ip(self.address());
        TcpListener::bind((ip, port)).await.map_err(|error| {
            Error::Settings(format!(
                "etcd cannot listen on port {port} of {ip}: {error}. Stop whatever uses it, or \
                 change the \
                 ledger's members in every hub's settings"
            ))
        })
    }

    async fn on_disk(&self, work: fn(&Path) -> Result<(), Error>) -> Result<(), Error> {
        let dir = self.dir.clone();
        blocking(move || work(&dir)).await
    }

    fn address(&self) -> &Address {
        &self.settings.members[self.own]
    }

    /// A member as etcd's `--initial-cluster` lists it.
    fn name(&self, index: usize) -> String {
        format!(
            "hub-{}={}",
            index + 1,
            self.settings.members[index].peer_url()
        )
    }
}
