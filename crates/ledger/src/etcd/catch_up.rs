//! Bringing an archive into line with etcd, whatever state it is in.
//!
//! Entries that etcd has trimmed come [straight](super::direct) from a peer's archive. Hubs that
//! cannot call each other, as with an external etcd, *relay* them through etcd instead, a page at a
//! time. Those count only once the chain reaches a tip in etcd. Raft brings each page to this hub's own
//! member, so the hub waits for that, and reads the page there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::direct::Fetcher;
use super::owner::Guarded;
use super::store::{HubStatus, Relay, RelayRequest, Store, Survey};
use super::{Pulled, Replica, Vouched};
use crate::Error;
use crate::archive::{Archive, Tip};

/// A relayed page ends with the first entry that takes it to this many bytes.
const RELAY_BYTES: usize = 2 << 20;
/// How long a peer has to answer before the next is asked.
const RELAY_PATIENCE: Duration = Duration::from_secs(3);
/// How long nobody must have offered the next entry before this hub says so. That leaves time for a
/// member whose copy of it is damaged to be found out.
const STRANDED_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct CatchUp {
    fetcher: Fetcher,
    /// The head towards which this hub has nobody to ask, and since when.
    stranded: Option<(Tip, Instant)>,
    /// The request that this hub's status carries, and since when.
    asking: Option<(RelayRequest, Instant)>,
    /// The revision at which this hub found that it needs entries from a peer.
    behind_since: Option<i64>,
    attempts: u64,
    /// How many peers have been passed over for not answering.
    silences: usize,
    /// The last request of each peer that this hub has answered.
    answered: BTreeMap<u8, RelayRequest>,
    /// How many entries the last cut took. It doubles until the archive fits the ledger again.
    step_back: u64,
}

impl CatchUp {
    pub fn request(&self) -> Option<RelayRequest> {
        self.asking.map(|(request, _)| request)
    }

    /// Whether entries are coming that need no further step.
    pub fn is_fetching(&self) -> bool {
        self.fetcher.is_running()
    }

    pub fn stranded_below(&self) -> Option<Tip> {
        let (head, since) = self.stranded?;
        (since.elapsed() >= STRANDED_AFTER).then_some(head)
    }

    /// Takes one step towards `target`, and says whether the archive has reached it.
    ///
    /// `before` is the archive's tip from before the survey, so it is ahead of the head only if the
    /// ledger has lost entries.
    pub async fn step(
        &mut self,
        replica: &Arc<Replica>,
        before: Tip,
        target: Tip,
        survey: &mut Survey,
    ) -> Result<bool, Error> {
        let stranded = self.stranded.take().filter(|&(head, _)| head == target);
        if before.length > target.length {
            self.abandon(replica, target.length).await?;
        }
        if self.fetcher.collect() == Some(replica.archive.tip()) {
            self.cut_further(replica).await?;
        }
        if replica.archive.tip().length < target.length {
            if self.is_fetching() {
                return Ok(false);
            }
            let pulled = if survey.head.is_some() {
                replica.pull().await?
            } else {
                Pulled::Trimmed
            };
            match pulled {
                Pulled::Progress => self.asking = None,
                Pulled::Diverged => self.cut_further(replica).await?,
                Pulled::Trimmed if self.awaits_member(replica, survey).await => {}
                Pulled::Trimmed => {
                    self.fetch(replica, target, survey).await?;
                    if self.asking.is_none() && !self.is_fetching() && survey.head.is_some() {
                        self.stranded = stranded.or(Some((target, Instant::now())));
                    }
                }
            }
            if replica.archive.tip().length < target.length {
                return Ok(false);
            }
        }
        let reached = replica.tip_at(target.length).await? == target;
        if reached {
            (self.asking, self.step_back, self.behind_since) = (None, 0, None);
        } else {
            self.cut_further(replica).await?;
        }
        Ok(reached)
    }

    /// Answers the peers that want entries from this hub, and says whether there are any.
    pub async fn serve(&mut self, replica: &Replica, survey: &Survey) -> Result<bool, Error> {
        // Before the ledger is founded nothing can be verified, and the best archive is the
        // truth.
        let length = if survey.head.is_some() {
            replica.view().verified
        } else {
            replica.archive.tip().length
        };
        let mut any = false;
        for (&hub, (status, _)) in &survey.statuses {
            let Some(request) = status
                .request
                .filter(|request| request.from_hub == replica.hub)
            else {
                continue;
            };
            if request.after.length >= length || self.answered.insert(hub, request) == Some(request)
            {
                continue;
            }
            let page = if replica.tip_at(request.after.length).await? == request.after {
                let read = move |archive: &Archive| archive.page(request.after.length + 1, length);
                let (mut page, mut bytes) = (replica.on_disk(read).await?, 0);
                page.retain(|entry| {
                    let has_room = bytes < RELAY_BYTES;
                    bytes += entry.len();
                    has_room
                });
                Some(page)
            } else {
                None
            };
            replica.store.send_relay(hub, request.after, page).await?;
            any = true;
        }
        Ok(any)
    }

    /// Whether this hub's member has yet to catch up, or to receive the page that a peer has sent.
    async fn awaits_member(&mut self, replica: &Replica, survey: &Survey) -> bool {
        let Some(member) = &replica.member else {
            return false;
        };
        // A new cluster counts its revisions from the start.
        let behind_since = survey.revision.min(self.behind_since.unwrap_or(i64::MAX));
        self.behind_since = Some(behind_since);
        let sent_at = survey.relay.as_ref().map_or(0, |&(_, revision)| revision);
        member.is_approaching(behind_since.max(sent_at)).await
    }

    /// Takes the page that a peer has relayed, if any, and asks for more.
    async fn fetch(
        &mut self,
        replica: &Arc<Replica>,
        target: Tip,
        survey: &mut Survey,
    ) -> Result<(), Error> {
        let tip = replica.archive.tip();
        let relay = survey.relay.take().map(|(relay, _)| relay);
        match relay.filter(|relay| relay.after == tip) {
            Some(Relay {
                page: Some(page), ..
            }) => {
                let store = match &replica.member {
                    Some(member) => Store::new(Guarded::new(member.local_client(), None), 1),
                    None => replica.store.clone(),
                };
                let entries = store.open(page).await;
                replica.store.clear_relay(replica.hub).await?;
                replica.extend(tip, entries?).await?;
            }
            Some(Relay { page: None, .. }) => {
                replica.store.clear_relay(replica.hub).await?;
                self.cut_further(replica).await?;
            }
            None => match self.asking {
                Some((_, since)) if since.elapsed() < RELAY_PATIENCE => return Ok(()),
                Some(_) => self.silences += 1,
                None => tracing::info!(
                    after = tip.length,
                    "fetching ledger entries from another hub"
                ),
            },
        }
        let after = replica.archive.tip();
        let best = survey.best_archive().filter(|_| survey.head.is_none());
        let has_more =
            |status: &HubStatus| best.map_or(status.safe > after.length, |best| status.tip == best);
        let peers: Vec<u8> = peers(replica, survey, has_more).collect();
        let is_head = survey.head.is_some();
        if self.fetcher.begin(replica, &peers, target, is_head).await {
            self.asking = None;
            return Ok(());
        }
        self.attempts += 1;
        self.asking = self.silences.checked_rem(peers.len()).map(|turn| {
            let request = RelayRequest {
                from_hub: peers[turn],
                after,
                attempt: self.attempts,
            };
            (request, Instant::now())
        });
        Ok(())
    }

    /// Drops entries from the end of an archive that has left the ledger's history somewhere.
    async fn cut_further(&mut self, replica: &Replica) -> Result<(), Error> {
        self.step_back = self.step_back.saturating_mul(2).max(1);
        let length = replica.archive.tip().length.saturating_sub(self.step_back);
        self.abandon(replica, length).await
    }

    /// Drops the entries after `length`, which the ledger does not have.
    async fn abandon(&mut self, replica: &Replica, length: u64) -> Result<(), Error> {
        tracing::warn!(
            length,
            "this hub's archive goes beyond or against the ledger; setting its end aside"
        );
        self.fetcher.stop().await;
        {
            let mut view = replica.view();
            view.rewound |= view.handed_out > length;
            // The chain has just been shown wrong, and nobody knows yet from where.
            (view.caught_up, view.verified, view.vouched) = (false, 0, Vouched::default());
        }
        if let Some(member) = &replica.member {
            member.was_cut.store(true, Ordering::SeqCst);
            member.is_compared.send_replace(true);
        }
        replica.losses.note_cut().await?;
        replica.on_disk(move |archive| archive.cut(length)).await?;
        replica.view().verified = 0;
        Ok(())
    }
}

/// The other hubs whose statuses pass `test`.
fn peers(
    replica: &Replica,
    survey: &Survey,
    test: impl Fn(&HubStatus) -> bool,
) -> impl Iterator<Item = u8> {
    let passing = survey
        .statuses
        .iter()
        .filter(move |(_, (status, _))| test(status));
    passing
        .map(|(&hub, _)| hub)
        .filter(|&hub| hub != replica.hub)
}
