//! Fetching old entries straight from another hub's archive, on a [line](super::member::Line).
//!
//! The caller names a target, which is a tip that it has seen in etcd. The other hub sends entries
//! only if its own archive passes through that tip. So each entry is as well proved on arrival as it is
//! at that hub, and may be [handed out](super::View::vouched) while the rest is still on its way.

mod sending;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::member::Signals;
use super::{Replica, Vouched};
use crate::archive::{Archive, Tip};
use crate::{Conversation, locked};
pub(super) use sending::answer_calls;

/// So many messages may wait between the line and the disk, at either end.
const MESSAGES_QUEUED: usize = 16;
const CALL_PATIENCE: Duration = Duration::from_secs(3);
const TELL_LIMIT: Duration = Duration::from_secs(1);
/// A hub that had nothing to give is not called again for this long.
const REST: Duration = Duration::from_secs(30);

/// What a caller says first.
#[derive(Serialize, Deserialize)]
enum Opening {
    Archive(Request),
    /// See [`Ledger::call_others`](crate::Ledger::call_others).
    OtherMatter,
    /// The syncs of the hub with this number take so long.
    SlowSyncs(u8, Duration),
}

/// Asks for the entries from one tip to another. A hub whose archive does not pass through `target`
/// hangs up.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request {
    after: Tip,
    target: Tip,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// The next entries, and the tip that they lead to in the sender's archive.
    Entries(Vec<Bytes>, Tip),
    /// The log that leads to the target never had the caller's tip.
    Diverged,
}

/// The fetch that is under way, if any, and what came of the earlier ones.
#[derive(Default)]
pub(super) struct Fetcher {
    running: JoinSet<Ending>,
    failed_at: BTreeMap<u8, Instant>,
}

enum Ending {
    /// Some entries came, or all.
    Progress,
    /// The log never had this tip.
    Diverged(Tip),
    /// Nothing came from this hub.
    Failed(u8),
}

impl Fetcher {
    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Takes the outcome of a fetch that has ended. Returns a tip that the log never had, if it found one.
    pub fn collect(&mut self) -> Option<Tip> {
        match self.running.try_join_next()?.ok()? {
            Ending::Progress => {}
            Ending::Diverged(tip) => return Some(tip),
            Ending::Failed(hub) => _ = self.failed_at.insert(hub, Instant::now()),
        }
        None
    }

    pub async fn stop(&mut self) {
        self.running.shutdown().await;
    }

    /// Begins to fetch up to `target` from one of `peers`, and says whether any can be called.
    /// `is_head` says that etcd vouches for the target.
    pub async fn begin(
        &mut self,
        replica: &Arc<Replica>,
        peers: &[u8],
        target: Tip,
        is_head: bool,
    ) -> bool {
        self.failed_at.retain(|_, at| at.elapsed() < REST);
        let mut peers = peers.to_vec();
        peers.retain(|hub| !self.failed_at.contains_key(hub));
        let Some(member) = replica.member.clone().filter(|_| !peers.is_empty()) else {
            return false;
        };
        rank(replica, &member, &mut peers).await;
        let (replica, hub, after) = (replica.clone(), peers[0], replica.archive.tip());
        self.running.spawn(async move {
            let request = Request { after, target };
            let fetched = fetch(&replica, &member, hub, request, is_head).await;
            replica.hurry.notify_one();
            fetched.unwrap_or_else(|error| {
                tracing::info!(%error, hub, "cannot fetch all of the ledger straight from that hub");
                match replica.archive.tip() == after {
                    true => Ending::Failed(hub),
                    false => Ending::Progress,
                }
            })
        });
        true
    }
}

/// Puts the best hub to call first. One that is down should not be waited for, and the leader's line
/// is the busiest.
async fn rank(replica: &Replica, member: &Signals, hubs: &mut [u8]) {
    let leader = member.leading_hub().await;
    let present = BTreeMap::from_iter(locked(&replica.roll).present());
    hubs.sort_by_key(|hub| (!present.contains_key(hub), Some(*hub) == leader));
}

async fn call(member: &Signals, hub: u8, opening: Opening) -> io::Result<Conversation> {
    let calling = async {
        let mut call = Conversation::new(member.lines.call(hub).await?);
        call.say(&opening).await.map(|()| call)
    };
    timeout(CALL_PATIENCE, calling).await?
}

/// See [`Ledger::call_others`](crate::Ledger::call_others).
pub(super) async fn call_others(replica: &Replica, member: &Signals) -> Vec<Conversation> {
    let mut hubs = Vec::from_iter((1..=replica.hubs).filter(|&hub| hub != replica.hub));
    rank(replica, member, &mut hubs).await;
    let calls = (hubs.into_iter()).map(|hub| call(member, hub, Opening::OtherMatter));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Tells every hub's supervisor while this hub's disk is slow, until dropped. etcd may be unable to carry that.
pub(super) async fn tell_of_slow_syncs(replica: Arc<Replica>, member: Arc<Signals>) {
    loop {
        sleep(TELL_LIMIT / 2).await;
        if let Some(sync) = replica.delay.slow_sync() {
            member.slow_syncs.note(replica.hub, sync);
            let others = (1..=replica.hubs).filter(|&hub| hub != replica.hub);
            let tell = async |hub| {
                let told = call(&member, hub, Opening::SlowSyncs(replica.hub, sync));
                _ = timeout(TELL_LIMIT, async { told.await?.finish().await }).await;
            };
            join_all(others.map(tell)).await;
        }
    }
}

async fn fetch(
    replica: &Replica,
    member: &Signals,
    hub: u8,
    request: Request,
    is_head: bool,
) -> io::Result<Ending> {
    let mut messages = call(member, hub, Opening::Archive(request)).await?;
    let (received, mut unarchived) = mpsc::channel(MESSAGES_QUEUED);
    let receiving = async move {
        while let Reply::Entries(entries, to) = messages.receive().await? {
            if received.send((entries, to)).await.is_err() || to == request.target {
                return Ok(Ending::Progress);
            }
        }
        Ok(Ending::Diverged(request.after))
    };
    let archiving = async move {
        let mut from = request.after;
        while let Some((entries, to)) = unarchived.recv().await {
            let extend = move |archive: &Archive| archive.extend_to(from, &entries, to);
            if !replica.on_disk(extend).await.map_err(io::Error::other)? {
                return Err(io::Error::other("its entries do not continue this archive"));
            }
            if is_head {
                replica.view().vouched = Vouched::up_to(to, request.target);
            }
            from = to;
        }
        Ok(())
    };
    // What has arrived is archived even if the line breaks.
    let (ending, archived) = tokio::join!(receiving, archiving);
    archived.and(ending)
}
