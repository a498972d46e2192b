//! Giving etcd more time while the hubs' disks are slow.
//!
//! A member answers nothing during a sync, and a vote takes one too. So with syncs that are longer than the
//! election timeout, etcd elects no leader. That timeout is short because every change of leader costs as much, and
//! etcd takes another only at a start. Hence a hub whose disk is slow tells the others, and one whose member then
//! keeps no leader starts it again with more *patience*. Raft is safe with any timeouts, so the hubs need not agree.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::lobby::Presence;
use super::{POLL_EVERY, Supervisor, WATCH_EVERY};
use crate::{locked, majority};

/// A follower calls an election after one to two of these without a heartbeat. Pre-vote means that
/// it succeeds only if a majority has missed the leader too. The hubs wait a second for
/// their own leader, and etcd's election should be over by then.
pub(super) const ELECTION_TIMEOUT: Duration = Duration::from_millis(500);
/// A disk that is slower than this is taken for dead.
const ELECTION_TIMEOUT_MAX: Duration = Duration::from_secs(20);
/// A vote waits for a sync that is under way, and then for its own.
const SYNCS_PER_TIMEOUT: u32 = 4;
/// A member that has had no leader for this many election timeouts, on balance, will not keep one.
const LEADERLESS_TIMEOUTS: u32 = 4;
/// A hub repeats its word more often than this, for as long as its disk is slow.
const WORD_HOLDS_FOR: Duration = Duration::from_secs(5);
/// The first hub's member goes back to the short timeout once no disk has been slow for this long. Each further
/// hub waits as long again, so that no two members are down together.
const CALM: Duration = Duration::from_secs(15);

/// How long each hub's syncs took when it last said that they are slow.
pub(crate) struct SlowSyncs {
    hubs: usize,
    words: Mutex<BTreeMap<u8, (Duration, Instant)>>,
}

impl SlowSyncs {
    pub(super) fn among(hubs: usize) -> Self {
        let words = Mutex::default();
        Self { hubs, words }
    }

    pub fn note(&self, hub: u8, sync: Duration) {
        locked(&self.words).insert(hub, (sync, Instant::now()));
    }

    pub fn is_slow(&self, hub: u8) -> bool {
        let word = locked(&self.words).get(&hub).copied();
        word.is_some_and(|(_, at)| at.elapsed() < WORD_HOLDS_FOR)
    }

    /// Whether a majority of the hubs would be quick to vote.
    pub(super) fn allow_an_election(&self) -> bool {
        let quick = (1..=self.hubs as u8).filter(|&hub| !self.is_slow(hub));
        quick.count() >= majority(self.hubs)
    }

    /// The election timeout for the slowest disk that was named within `period`. Any of them may be needed for a
    /// quorum.
    fn election_timeout(&self, period: Duration) -> Option<Duration> {
        let all = locked(&self.words);
        let recent = all.values().filter(|(_, at)| at.elapsed() < period);
        let slowest = recent.map(|&(sync, _)| sync).max()?;
        Some((SYNCS_PER_TIMEOUT * slowest).min(ELECTION_TIMEOUT_MAX))
    }
}

impl Supervisor {
    /// Has every call wait for the slowest disk. Returns only with a better election timeout than the `present` one of the running member.
    pub(super) async fn await_other_timeout(&self, present: Duration) -> Duration {
        let (signals, mut leaderless) = (&self.signals, Duration::ZERO);
        let patience = LEADERLESS_TIMEOUTS * present;
        loop {
            sleep(POLL_EVERY).await;
            let has_leader = signals.has_leader.load(Ordering::Relaxed);
            leaderless = match has_leader {
                true => leaderless.saturating_sub(POLL_EVERY / 4),
                false => patience.min(leaderless + POLL_EVERY),
            };
            let longer = signals.slow_syncs.election_timeout(WORD_HOLDS_FOR);
            let needed = longer.unwrap_or_default().max(present);
            self.client.set_slack(2 * (needed - ELECTION_TIMEOUT));
            let longer = longer.filter(|&it| leaderless == patience && 2 * it > 3 * present);
            let calm = CALM * u32::from(self.settings.hub);
            // The timeouts of the followers alone decide how soon a dead leader is replaced.
            let may_hurry = present > ELECTION_TIMEOUT
                && signals.slow_syncs.election_timeout(calm).is_none()
                && has_leader
                && !signals.leads();
            if (longer.is_none() && !may_hurry) || !self.generations.borrow().is_stamped() {
                continue;
            }
            let seen = self.lobby.look(&self.settings.members).await;
            let do_others_write = self.quorum(&seen).await.is_some();
            let are_all_up = seen.iter().all(|&hub| hub == Presence::Serving);
            match longer {
                Some(longer) if !do_others_write => return longer,
                None if do_others_write && are_all_up => return ELECTION_TIMEOUT,
                _ => sleep(WATCH_EVERY).await,
            }
        }
    }
}
