//! What a member's supervisor and the ledger tell each other.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;

use super::lines::Lines;
use super::patience::SlowSyncs;
use super::tls::MutualTls;
use super::{ASK_LIMIT, STUCK_AFTER, Supervisor};
use crate::etcd::client::Client;
use crate::etcd::wire::Status;
use crate::{Address, locked};

/// Every hub's writes wait for the news that etcd has elected a leader, so this is short.
const OBSERVE_EVERY: Duration = Duration::from_millis(50);

/// How a hub's member is doing, and what the hub expects of it.
pub(crate) struct Signals {
    pub(super) client: Client,
    /// This hub's place in `addresses`.
    pub(super) own: usize,
    pub(super) addresses: Vec<Address>,
    pub lines: Lines,
    pub slow_syncs: Arc<SlowSyncs>,
    /// The member is a voter and has a leader.
    pub(super) has_leader: AtomicBool,
    /// The member is a voter, has a leader, and could be started again.
    pub(super) voting: watch::Sender<bool>,
    /// The member is etcd's leader.
    pub(super) leads: AtomicBool,
    /// The last revision that the member was seen to have applied.
    applied: AtomicI64,
    /// When the member was last seen to be joining, or to receive anything.
    advanced_at: Mutex<Option<Instant>>,
    /// When this hub's last successful write began, and its revision.
    pub(super) last_write: Mutex<Option<(Instant, i64)>>,
    /// When this hub last handed over. Its member must not take etcd's lead back for its last writes.
    pub(super) handed_over_at: Mutex<Option<Instant>>,
    /// See [`Ledger::take_warning`](crate::Ledger::take_warning).
    pub is_warned: Arc<AtomicBool>,
    /// The archive has been compared with the ledger, or there is no ledger to compare it with.
    pub is_compared: watch::Sender<bool>,
    /// The archive was cut since the member last started.
    pub was_cut: AtomicBool,
}

impl Signals {
    pub(super) fn new(
        client: Client,
        own: usize,
        addresses: Vec<Address>,
        tls: &MutualTls,
        is_warned: Arc<AtomicBool>,
    ) -> Self {
        Self {
            client,
            own,
            lines: Lines::new(tls, addresses.clone()),
            slow_syncs: SlowSyncs::among(addresses.len()).into(),
            addresses,
            is_warned,
            has_leader: AtomicBool::default(),
            voting: watch::Sender::default(),
            leads: AtomicBool::default(),
            applied: AtomicI64::default(),
            advanced_at: Mutex::default(),
            last_write: Mutex::default(),
            handed_over_at: Mutex::default(),
            is_compared: watch::Sender::default(),
            was_cut: AtomicBool::default(),
        }
    }

    /// Whether the member votes, and has applied every write up to `revision`.
    pub fn votes_at(&self, revision: i64) -> bool {
        *self.voting.borrow() && self.applied.load(Ordering::Relaxed) >= revision
    }

    /// Whether the member lacks `revision` but is getting there. Asking other members for the same
    /// bytes meanwhile would make them cross this hub's link twice.
    pub async fn is_approaching(&self, revision: i64) -> bool {
        let advanced_at = *locked(&self.advanced_at);
        if advanced_at.is_none_or(|at| at.elapsed() > STUCK_AFTER) {
            return false;
        }
        if !self.has_leader.load(Ordering::Relaxed) {
            return true;
        }
        let status = self.client.ask(self.own, Status {}, ASK_LIMIT).await;
        status.is_ok_and(|status| status.header.revision < revision)
    }

    /// A client that asks this hub's own member first.
    pub fn local_client(&self) -> Client {
        self.client.starting_at(self.own)
    }

    pub(super) fn note_advance(&self) {
        *locked(&self.advanced_at) = Some(Instant::now());
    }

    /// Notes that the member has ended, and returns whether it was voting.
    pub(super) fn note_end(&self) -> bool {
        self.has_leader.store(false, Ordering::Relaxed);
        self.leads.store(false, Ordering::Relaxed);
        self.applied.store(0, Ordering::Relaxed);
        self.voting.send_replace(false)
    }
}

impl Supervisor {
    /// Keeps the signals current. It talks to no other hub, so a silent one cannot delay it.
    pub(super) async fn keep_observing(&self) -> std::convert::Infallible {
        let (signals, mut last_leader) = (&self.signals, 0);
        loop {
            sleep(OBSERVE_EVERY).await;
            let status = self.client.ask(self.own, Status {}, ASK_LIMIT).await.ok();
            // A learner never stands for election, so it goes on naming a leader that is long gone.
            let status = status.filter(|status| status.leader != 0 && !status.is_learner);
            let leads = status
                .as_ref()
                .is_some_and(|status| status.leader == status.header.member_id);
            signals.leads.store(leads, Ordering::Relaxed);
            signals
                .has_leader
                .store(status.is_some(), Ordering::Relaxed);
            // The stamp comes before the signal: a member that the ledger counts on must be able to
            // resume.
            let can_resume = self.generations.borrow().is_stamped();
            signals.voting.send_replace(status.is_some() && can_resume);
            let Some(status) = status else {
                continue;
            };
            let revision = status.header.revision;
            if signals.applied.swap(revision, Ordering::Relaxed) != revision {
                signals.note_advance();
            }
            if std::mem::replace(&mut last_leader, status.leader) != status.leader {
                self.client.repeat_pending_calls();
            }
        }
    }
}
