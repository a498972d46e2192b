//! Which hubs are up and vote, going by the statuses that they publish in etcd.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use super::store::{HubStatus, Survey};
use super::{Replica, absence};
use crate::{OtherHub, locked};

/// A hub whose status has not changed for this long is taken to be down.
pub(super) const SILENCE: Duration = Duration::from_secs(2);
/// The statuses are read apart from upkeep once that has brought none for this long.
const OVERDUE: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Roll {
    pub heard: BTreeMap<u8, Heard>,
    delays_ms: BTreeMap<u8, u64>,
    /// When the last survey came, and its revision.
    last: Option<(Instant, i64)>,
}

/// A hub's latest status.
pub(super) struct Heard {
    pub status: HubStatus,
    revision: i64,
    /// When the revision was last seen to change. A status found at the start may be of any age.
    pub changed_at: Option<Instant>,
    /// How long the ledger was when the hub last returned.
    length_at_return: u64,
}

/// Keeps the count of voters true while upkeep hangs, as it does on a disk that finishes no sync.
pub(super) async fn watch(replica: Arc<Replica>) {
    loop {
        sleep(OVERDUE / 2).await;
        let last = locked(&replica.roll).last;
        if last.is_none_or(|(heard_at, _)| heard_at.elapsed() < OVERDUE) {
            continue;
        }
        let glance = timeout(SILENCE, replica.store.glance()).await;
        let mut roll = locked(&replica.roll);
        if let Ok(Ok(survey)) = glance
            && roll.last.is_some_and(|(_, seen)| survey.revision > seen)
        {
            roll.listen(&survey);
        }
        roll.count_voters(&replica);
    }
}

impl Roll {
    pub fn listen(&mut self, survey: &Survey) {
        self.last = Some((Instant::now(), survey.revision));
        self.delays_ms.clone_from(&survey.delays_ms);
        for (&hub, &(status, revision)) in &survey.statuses {
            let before = self.heard.get(&hub).map(|heard| heard.revision);
            if before != Some(revision) {
                // The first few statuses after a pause or a cut may have been made before it.
                let changed_at = self.heard.get(&hub).and_then(|heard| heard.changed_at);
                let was_present = changed_at.is_some_and(|at| at.elapsed() < absence::ABSENCE);
                let length = survey.head.map_or(0, |head| head.tip.length);
                let earlier = self.heard.get(&hub).filter(|_| was_present);
                let length_at_return =
                    earlier.map_or(length, |heard| length.min(heard.length_at_return));
                let has_returned = was_present && status.tip.length >= length_at_return;
                let voting = status.voting && survey.head.is_some() && has_returned;
                let heard = Heard {
                    status: HubStatus { voting, ..status },
                    revision,
                    length_at_return,
                    changed_at: before.map(|_| Instant::now()),
                };
                self.heard.insert(hub, heard);
            }
        }
    }

    /// The hubs that are up, in order.
    pub fn present(&self) -> impl Iterator<Item = (u8, HubStatus)> {
        let recent = |at: Instant| at.elapsed() < SILENCE;
        self.heard
            .iter()
            .filter(move |(_, heard)| heard.changed_at.is_some_and(recent))
            .map(|(&hub, heard)| (hub, heard.status))
    }

    pub fn voters(&self) -> impl Iterator<Item = (u8, HubStatus)> {
        self.present().filter(|(_, status)| status.voting)
    }

    pub fn count_voters(&self, replica: &Replica) {
        let others = self.voters().filter(|&(hub, _)| hub != replica.hub);
        let successor = others.max_by_key(|&(hub, status)| (status.sites_linked, Reverse(hub)));
        let most_sites = successor.map(|(_, status)| status.sites_linked);
        let own = self.heard.get(&replica.hub).filter(|own| own.status.voting);
        let rivals = self.voters().filter_map(|(hub, status)| {
            Some(OtherHub {
                hub,
                delay_ms: *self.delays_ms.get(&hub).filter(|_| hub != replica.hub)?,
                sites_linked: status.sites_linked,
            })
        });
        let mut view = replica.view();
        view.rivals = rivals.collect();
        view.successor = successor.map(|(hub, _)| hub);
        view.votes_until = own.and_then(|own| Some(own.changed_at? + SILENCE));
        view.voting = self.voters().count() as u32;
        view.sites_linked_elsewhere = most_sites.unwrap_or(0);
    }
}
