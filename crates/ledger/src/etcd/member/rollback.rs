//! Asking the other hubs whether this hub's disk was rolled back, and giving them the means to
//! tell. [`Generations`] has the rule.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::generations::Generations;
use super::lobby::Presence;
use super::{ASK_LIMIT, MAJORITY_LOST, POLL_EVERY, Supervisor};
use crate::etcd::absence::ABSENCE;
use crate::etcd::store::{encode, sound, under};
use crate::etcd::wire::{Op, Status, Txn};
use crate::stamp::{self, Stamp};
use crate::{Error, blocking, majority};

const ADVANCE_EVERY: Duration = Duration::from_secs(1);
/// How long the rest of the hubs have to answer once a majority has.
const GRACE: Duration = Duration::from_secs(1);
/// Each knock is a TLS handshake, and ten a second would fill a narrow link that the member needs in
/// order to catch up. This is still well within the grace.
const KNOCK_AT_MEMBER_EVERY: Duration = Duration::from_millis(500);
/// How long a member waits for an archive that cannot reach the ledger's head yet.
const COMPARISON: Duration = Duration::from_secs(10);

impl Supervisor {
    /// Holds a member back until the other hubs have said what they remember of it. Fails with a
    /// reason to give it up.
    pub(super) async fn consult(&self) -> Result<(), &'static str> {
        tokio::select! {
            verdict = self.await_quorum() => verdict?,
            () = self.await_gossip() => {}
        }
        self.generations.send_modify(|it| it.set_warning(false));
        self.generations.borrow().check()
    }

    /// If the others can commit a write without this member, they have all that it ever
    /// acknowledged, and etcd has its last generation.
    async fn await_quorum(&self) -> Result<(), &'static str> {
        loop {
            let seen = self.lobby.look(&self.settings.members).await;
            if self.is_majority(&seen, Presence::Waiting) {
                return Err(MAJORITY_LOST);
            }
            for via in (0..seen.len()).filter(|&hub| seen[hub] == Presence::Serving) {
                if self.read_generations(via).await.is_ok() {
                    return self.check_history().await;
                }
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// A quorum that was rolled back has given the same Raft terms and indexes to other writes, so
    /// etcd cannot tell that this member has another history. Its vote could stop the cluster.
    async fn check_history(&self) -> Result<(), &'static str> {
        let mut is_compared = self.signals.is_compared.subscribe();
        _ = timeout(COMPARISON, is_compared.wait_for(|&it| it)).await;
        match self.signals.was_cut.load(Ordering::SeqCst) {
            true => Err("it has entries that the others have lost"),
            false => Ok(()),
        }
    }

    /// With no quorum, the hubs tell each other directly. Waiting for a majority costs nothing,
    /// since the member could do nothing without one.
    async fn await_gossip(&self) {
        let hubs = self.settings.members.len();
        let until = async |counted: fn(&Generations) -> usize, count| {
            let enough = |known: &Generations| counted(known) >= count || known.check().is_err();
            _ = self.generations.subscribe().wait_for(enough).await;
        };
        until(Generations::heard, majority(hubs)).await;
        if (timeout(GRACE, until(Generations::heard, hubs)).await).is_err() {
            self.generations.send_modify(|it| it.set_warning(true));
            until(Generations::warned, majority(hubs)).await;
        }
        // A hub that has run on, warned or not, then knows by the time that has passed.
        let may_go_unnoticed = |it: &Generations| it.check().is_ok() && !it.are_others_cold();
        if may_go_unnoticed(&self.generations.borrow()) {
            sleep(ABSENCE).await;
        }
    }

    /// While this hub's member is not voting, keeps offering what it remembers to any hub that is
    /// about to resume.
    pub(super) async fn keep_gossiping(&self) -> Infallible {
        // One task for each, so that a hub that does not answer keeps no other waiting.
        let mut tasks = JoinSet::new();
        for peer in (0..self.settings.members.len()).filter(|&hub| hub != self.own) {
            let (lobby, mut voting) = (self.lobby.clone(), self.signals.voting.subscribe());
            let address = self.settings.members[peer].clone();
            tasks.spawn(async move {
                while voting.wait_for(|voting| !voting).await.is_ok() {
                    sleep(match lobby.knock(&address).await {
                        Presence::Serving => KNOCK_AT_MEMBER_EVERY,
                        _ => POLL_EVERY,
                    })
                    .await;
                }
            });
        }
        std::future::pending().await
    }

    /// Raises the generation while the member votes. Returns only with a reason to give it up.
    pub(super) async fn keep_advancing(&self) -> &'static str {
        loop {
            let status = self.client.ask(self.own, Status {}, ASK_LIMIT).await;
            // Only a voter that has a leader takes a write. Once it has applied one, all that it
            // had committed before is in its write-ahead log.
            let (Ok(status), Ok(())) = (status, self.read_generations(self.own).await) else {
                sleep(POLL_EVERY).await;
                continue;
            };
            if let Err(reason) = self.generations.borrow().check() {
                return reason;
            }
            let cluster = Some(status.header.cluster_id);
            self.generations.send_modify(|it| it.cluster = cluster);
            if let Err(error) = self.advance(status.raft_index).await {
                tracing::warn!(%error, "cannot stamp this hub's etcd member");
            }
            sleep(ADVANCE_EVERY).await;
        }
    }

    /// Notes the published generations. The write keeps them from being stale.
    async fn read_generations(&self, via: usize) -> Result<(), Error> {
        let probe = Op::put("tamsin/probe".into(), Bytes::new());
        let read = Txn::of([probe, Op::range(under("tamsin/beat/"))]);
        let reply = self.client.ask(via, read, ASK_LIMIT).await?;
        self.generations.send_modify(|known| {
            for (hub, generation) in sound(reply.found(1)) {
                known.note(hub, generation);
            }
        });
        Ok(())
    }

    /// Saves the next generation, and only then publishes it.
    async fn advance(&self, raft_index: u64) -> Result<(), Error> {
        let mut generations = self.generations.borrow().latest();
        let mut generation = generations[self.own] + 1;
        if !self.generations.borrow().is_stamped() {
            generation = generation.max(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        }
        generations[self.own] = generation;
        let dir = self.dir.clone();
        let stamp = Stamp {
            generations,
            raft_index,
        };
        blocking(move || stamp::renew(&dir, stamp)).await?;
        self.generations
            .send_modify(|known| known.note_saved(generation));
        // If this fails, the member has stopped voting, and gossip spreads the generation instead.
        let key = format!("tamsin/beat/{}", self.settings.hub);
        let publish = Txn::of([Op::put(key, encode(&(self.own, generation)))]);
        _ = self.client.ask(self.own, publish, ASK_LIMIT).await;
        Ok(())
    }
}
