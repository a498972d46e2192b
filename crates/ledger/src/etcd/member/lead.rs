//! Keeping etcd's leader at the hub that writes, so that an append crosses the network once and not
//! twice.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::{ASK_LIMIT, POLL_EVERY, Signals, Supervisor};
use crate::etcd::wire::{Member, MemberList, MoveLeader, Status};
use crate::locked;

const CLAIM_EVERY: Duration = Duration::from_secs(3);
/// A write that began longer ago than this may be from before the hub was deposed.
const WRITE_AGE_MAX: Duration = Duration::from_millis(900);
/// A hub that still writes this long after it has handed over has taken the lead again.
const HANDOVER_MAX: Duration = Duration::from_secs(8);

impl Signals {
    /// Whether this hub's member is etcd's leader.
    pub fn leads(&self) -> bool {
        self.leads.load(Ordering::Relaxed)
    }

    /// Notes that a write of this hub, which began at `began_at`, has succeeded as `revision`.
    pub fn note_write(&self, began_at: Instant, revision: i64) {
        *locked(&self.last_write) = Some((began_at, revision));
    }

    /// If this hub's member leads etcd, passes the lead to the member of hub number `successor`.
    /// Returns the number of the hub whose member leads afterwards.
    pub async fn hand_over(&self, successor: Option<u8>) -> Option<u8> {
        *locked(&self.handed_over_at) = Some(Instant::now());
        let (client, successor) = (&self.client, successor?);
        let leader = self.leading_hub().await?;
        if usize::from(leader) != self.own + 1 {
            return Some(leader);
        }
        if !self.slow_syncs.allow_an_election() {
            return None;
        }
        let list = client.ask(self.own, MemberList {}, ASK_LIMIT).await.ok()?;
        let mut members = list.members.iter();
        let target = members.find(|member| self.hub_of(member) == Some(successor))?;
        let request = MoveLeader {
            target_id: target.id,
        };
        client.ask(self.own, request, ASK_LIMIT).await.ok()?;
        Some(successor)
    }

    /// The number of the hub whose member leads etcd, as far as this hub's member knows.
    pub async fn leading_hub(&self) -> Option<u8> {
        let client = &self.client;
        let status = client.ask(self.own, Status {}, ASK_LIMIT).await.ok()?;
        let list = client.ask(self.own, MemberList {}, ASK_LIMIT).await.ok()?;
        self.hub_of((list.members.iter()).find(|member| member.id == status.leader)?)
    }

    fn hub_of(&self, member: &Member) -> Option<u8> {
        let mut hubs = (1..).zip(&self.addresses);
        let (hub, _) = hubs.find(|(_, address)| member.peer_urls == [address.peer_url()])?;
        Some(hub)
    }
}

impl Supervisor {
    /// Asks for etcd's lead whenever this hub writes and another's member has it.
    ///
    /// etcd drops every write while it passes the lead on, and waits for the new leader to catch up
    /// first. So a member that lacks this hub's own last write does not ask.
    pub(super) async fn keep_claiming(&self) -> Infallible {
        let signals = &self.signals;
        loop {
            let last_write = locked(&signals.last_write).take();
            sleep(POLL_EVERY).await;
            if let Some((began_at, revision)) = last_write
                && !signals.leads()
                && signals.slow_syncs.allow_an_election()
                && let Ok(status) = self.client.ask(self.own, Status {}, ASK_LIMIT).await
                && ![0, status.header.member_id].contains(&status.leader)
                && !status.is_learner
                && status.header.revision >= revision
                && began_at.elapsed() < WRITE_AGE_MAX
                && locked(&signals.handed_over_at).is_none_or(|at| at.elapsed() > HANDOVER_MAX)
            {
                let target_id = status.header.member_id;
                self.ask_any_peer(MoveLeader { target_id }).await;
                sleep(CLAIM_EVERY).await;
            }
        }
    }
}
