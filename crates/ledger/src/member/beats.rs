//! Telling, from what the other hubs remember, that this hub's disk was rolled back.
//!
//! A snapshot of a whole disk brings the [stamp](crate::stamp) back as it was, so nothing on this
//! hub can tell. But a voting member counts beats, one a second: it saves each in its stamp and
//! only then publishes it, and every hub saves the highest beat that it has heard of every other. A
//! hub that hears of a later beat of its own than its disk has must have forgotten something.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::lobby::Presence;
use super::{ASK_LIMIT, LOOK_EVERY, MAJORITY_LOST, Supervisor};
use crate::archive::locked;
use crate::etcd::store::{encode, sound, under};
use crate::etcd::wire::{Op, Status, Txn};
use crate::stamp::{self, Stamp};
use crate::{Error, blocking, majority};

const BEAT_EVERY: Duration = Duration::from_secs(1);
/// How long the rest of the hubs have to speak up once a majority has.
const GRACE: Duration = Duration::from_secs(1);
const ROLLED_BACK: &str = "its disk was rolled back: another hub remembers a later state of it";

/// What one hub tells another.
#[derive(Serialize, Deserialize)]
pub(super) struct Word {
    from: usize,
    /// Whether the speaker has a member that it could start again.
    stamped: bool,
    latest: Vec<u64>,
}

/// What this hub knows of everyone's beats.
pub(super) struct Beats {
    own: usize,
    /// The latest beat heard of each hub.
    latest: Vec<u64>,
    /// This hub's last beat according to its disk; 0 for a member that has none yet.
    saved: u64,
    /// The hubs that have had their say, this one among them.
    heard: BTreeSet<usize>,
}

impl Beats {
    pub fn new(own: usize, latest: Vec<u64>) -> Self {
        Self {
            saved: latest[own],
            heard: [own].into(),
            own,
            latest,
        }
    }

    pub fn word(&self) -> Word {
        Word {
            from: self.own,
            stamped: self.is_stamped(),
            latest: self.latest.clone(),
        }
    }

    pub fn hear(&mut self, word: Word) {
        // A hub whose member has never voted remembers nothing, and cannot help to make a majority.
        if word.stamped {
            self.heard.insert(word.from);
        }
        word.latest
            .into_iter()
            .enumerate()
            .for_each(|(hub, beat)| self.note(hub, beat));
    }

    /// Whether the member has a stamp, and so could be started again.
    pub fn is_stamped(&self) -> bool {
        self.saved > 0
    }

    fn note(&mut self, hub: usize, beat: u64) {
        if let Some(latest) = self.latest.get_mut(hub) {
            *latest = beat.max(*latest);
        }
    }

    fn check(&self) -> Result<(), &'static str> {
        let behind = self.is_stamped() && self.latest[self.own] > self.saved;
        if behind { Err(ROLLED_BACK) } else { Ok(()) }
    }
}

impl Supervisor {
    /// Holds a member back until the other hubs have said what they remember of it. Fails with a
    /// reason to give it up.
    pub(super) async fn consult(&self) -> Result<(), &'static str> {
        tokio::select! {
            verdict = self.await_quorum() => verdict?,
            () = self.await_words() => {}
        }
        locked(&self.beats).check()
    }

    /// If the others can commit a write without this member, they have all that it ever
    /// acknowledged, and etcd has its last beat.
    async fn await_quorum(&self) -> Result<(), &'static str> {
        loop {
            let seen = self.lobby.look(&self.settings.members).await;
            if self.is_majority(&seen, Presence::Waiting) {
                return Err(MAJORITY_LOST);
            }
            for via in (0..seen.len()).filter(|&hub| seen[hub] == Presence::Serving) {
                if self.read_beats(via).await.is_ok() {
                    return Ok(());
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// With no quorum, the hubs tell each other directly. Waiting for a majority costs nothing,
    /// since the member could do nothing without one.
    async fn await_words(&self) {
        let (hubs, mut majority_at) = (self.settings.members.len(), None);
        loop {
            let (heard, behind) = {
                let beats = locked(&self.beats);
                (beats.heard.len(), beats.check().is_err())
            };
            let waited = heard >= majority(hubs)
                && majority_at.get_or_insert_with(Instant::now).elapsed() > GRACE;
            if behind || heard == hubs || waited {
                return;
            }
            sleep(LOOK_EVERY / 4).await;
        }
    }

    /// While this hub's member is not voting, keeps offering its word to any hub that is about to
    /// resume.
    pub(super) async fn spread_word(&self) -> Infallible {
        // One task for each, so that a hub that does not answer keeps no other waiting.
        let mut tasks = JoinSet::new();
        for peer in (0..self.settings.members.len()).filter(|&hub| hub != self.own) {
            let (lobby, signals) = (self.lobby.clone(), self.signals.clone());
            let address = self.settings.members[peer].clone();
            tasks.spawn(async move {
                loop {
                    if !signals.is_voting() {
                        lobby.knock(&address).await;
                    }
                    sleep(LOOK_EVERY).await;
                }
            });
        }
        std::future::pending().await
    }

    /// Beats while the member votes. Returns only with a reason to give it up.
    pub(super) async fn keep_beating(&self) -> &'static str {
        loop {
            let status = self.client.ask(self.own, Status {}, ASK_LIMIT).await;
            // Only a voter that has a leader takes a write. Once it has applied one, all that it
            // had committed before is in its write-ahead log.
            let (Ok(status), Ok(())) = (status, self.read_beats(self.own).await) else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            if let Err(reason) = locked(&self.beats).check() {
                return reason;
            }
            if let Err(error) = self.beat(status.raft_index).await {
                tracing::warn!(%error, "cannot stamp this hub's etcd member");
            }
            sleep(BEAT_EVERY).await;
        }
    }

    /// Notes the published beats. The write keeps them from being stale.
    async fn read_beats(&self, via: usize) -> Result<(), Error> {
        let probe = Op::put("tamsin/probe".into(), Bytes::new());
        let read = Txn::of([probe, Op::range(under("tamsin/beat/"))]);
        let reply = self.client.ask(via, read, ASK_LIMIT).await?;
        let mut beats = locked(&self.beats);
        sound(reply.found(1))
            .into_iter()
            .for_each(|(hub, beat)| beats.note(hub, beat));
        Ok(())
    }

    async fn beat(&self, raft_index: u64) -> Result<(), Error> {
        let (dir, mut latest) = (self.dir.clone(), locked(&self.beats).latest.clone());
        latest[self.own] += 1;
        let beat = latest[self.own];
        blocking(move || {
            stamp::renew(
                &dir,
                Stamp {
                    beats: latest,
                    raft_index,
                },
            )
        })
        .await?;
        {
            let mut beats = locked(&self.beats);
            beats.saved = beat;
            beats.note(self.own, beat);
        }
        // If this fails, so does the member's voting, and then the beat travels by word.
        let publish = Txn::of([Op::put(
            format!("tamsin/beat/{}", self.settings.hub),
            encode(&(self.own, beat)),
        )]);
        _ = self.client.ask(self.own, publish, ASK_LIMIT).await;
        Ok(())
    }
}
