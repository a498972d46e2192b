//! The worker that keeps a hub's archive current and durable, tells the other hubs so, and keeps
//! etcd small.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use super::catch_up::CatchUp;
use super::lag::Lag;
use super::loss::{archived_epoch, mark_cut};
use super::roll::{Heard, SILENCE};
use super::store::{Epoch, HubStatus, Survey};
use super::{Replica, absence, quota};
use crate::archive::{Archive, Tip};
use crate::witness::Standing;
use crate::{Error, locked, majority};

/// Each round is also a write that shows the other hubs that this one is up.
const ROUND: Duration = Duration::from_millis(250);
/// The pace while this hub is behind, or relays old entries.
const BUSY_ROUND: Duration = Duration::from_millis(10);
const TRIM_EVERY: Duration = Duration::from_secs(3);
/// For how many trims etcd keeps what only a minority lacks, to spare a restarted hub the relay.
const GRACE_TRIMS: usize = 3;
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

struct Upkeep {
    replica: Arc<Replica>,
    catch_up: CatchUp,
    /// The archive's tip at its last sync.
    synced: Tip,
    /// Whether the archive reached the head in the last round.
    at_head: bool,
    /// That of the archive, as it was when etcd was found without a head.
    epoch: Option<Epoch>,
    lag: Lag,
    served_at: Option<Instant>,
    trimmed_at: Instant,
    trimming: JoinSet<Result<(), Error>>,
    /// How many entries were safe on a majority at each of the last few trims, oldest first.
    safe_history: VecDeque<u64>,
}

pub(super) async fn run(replica: Arc<Replica>) {
    let mut upkeep = Upkeep {
        replica,
        catch_up: CatchUp::default(),
        synced: Tip::default(),
        at_head: false,
        epoch: None,
        lag: Lag::default(),
        served_at: None,
        trimmed_at: Instant::now(),
        trimming: JoinSet::new(),
        safe_history: VecDeque::from([0; GRACE_TRIMS]),
    };
    let (mut complained_at, mut made_room_at) = (Instant::now(), None::<Instant>);
    loop {
        let round = upkeep.round().await;
        locked(&upkeep.replica.roll).count_voters(&upkeep.replica);
        let needs_step = !upkeep.at_head && !upkeep.catch_up.is_fetching();
        let busy = needs_step || upkeep.served_at.is_some_and(|at| at.elapsed() < SILENCE);
        if let Err(error) = &round {
            // A hub that cannot write its archive is falling behind, whatever the last good round
            // found.
            upkeep.at_head &= !matches!(error, Error::Io { .. });
            if complained_at.elapsed() > COMPLAIN_EVERY {
                tracing::warn!(%error, "cannot keep up with the ledger");
                complained_at = Instant::now();
            }
            // An etcd that stays full would otherwise be defragmented without a pause.
            if quota::is_full(error) && made_room_at.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY)
            {
                tracing::warn!("etcd has reached its quota, so this hub makes room in it");
                if let Err(error) = upkeep.replica.store.0.make_room().await {
                    tracing::warn!(%error, "cannot make room in etcd");
                }
                made_room_at = Some(Instant::now());
            }
            // A lone member still knows what was committed, and the archive may soon be the only
            // copy.
            let _ = upkeep.replica.pull().await;
        }
        let pause = if round.is_ok() && busy {
            BUSY_ROUND
        } else {
            ROUND
        };
        _ = tokio::time::timeout(pause, upkeep.replica.hurry.notified()).await;
    }
}

impl Upkeep {
    async fn round(&mut self) -> Result<(), Error> {
        let replica = &self.replica.clone();
        let status = self.status().await?;
        let began_at = absence::now();
        let delay = replica.delay.get().filter(|_| !replica.view().is_resting);
        let delay_ms = delay.map(|delay| delay.end().as_millis() as u64);
        let Some(mut survey) = replica.store.survey(replica.hub, status, delay_ms).await? else {
            self.at_head = false;
            return super::owner::claim(replica).await;
        };
        self.lag.note_survey(Instant::now(), survey.revision);
        let statuses = survey.statuses.iter();
        replica.view().statuses = statuses.map(|(&hub, &(it, _))| (hub, it)).collect();
        locked(&replica.roll).listen(&survey);
        // Trouble with a peer's request must not hold up this hub's own repair.
        let served = self.catch_up.serve(replica, &survey).await;
        if matches!(served, Ok(true)) {
            self.served_at = Some(Instant::now());
        }
        if let Some(member) = &replica.member
            && (self.at_head || survey.head.is_none())
        {
            member.is_compared.send_replace(true);
        }
        match survey.head {
            Some(head) => {
                self.epoch = None;
                self.at_head = self
                    .catch_up
                    .step(replica, status.tip, head.tip, &mut survey)
                    .await?;
                if self.at_head && replica.verify(head.tip).await? {
                    mark_cut(replica, head.tip).await?;
                    replica.view().absence.level(began_at);
                    replica.view().caught_up = true;
                    self.explain_absence(head.tip);
                }
                self.dissolve_if_unreachable(head.tip).await?;
                self.trim(&survey);
            }
            None => self.found(status.tip, survey).await?,
        }
        served.map(drop)
    }

    async fn status(&mut self) -> Result<HubStatus, Error> {
        let voting = self.votes();
        let (replica, tip) = (&self.replica, self.replica.archive.tip());
        if tip != self.synced {
            replica.on_disk(Archive::sync).await?;
            self.synced = tip;
        }
        let safe = replica.view().verified.min(tip.length);
        let report = replica.view().sites_linked;
        let report = report.filter(|(_, made_at)| made_at.elapsed() < SILENCE / 2);
        Ok(HubStatus {
            tip,
            safe,
            voting,
            request: self.catch_up.request(),
            stranded_below: self.catch_up.stranded_below(),
            sites_linked: report.map_or(0, |(sites, _)| sites),
            epoch: self.epoch,
            standing: replica.archive.witness.standing(),
        })
    }

    /// Whether this hub could lead, and has no member that [lags](Lag). If not, it stops saying that it
    /// votes at once, before the other hubs hear of it.
    fn votes(&mut self) -> bool {
        let member = self.replica.member.as_ref();
        // No hub can read a ledger that has yet to be founded.
        let could_lead = !self.replica.view().is_reader_behind || self.epoch.is_some();
        let revision = (self.lag).revision_to_reach(Instant::now(), self.at_head && could_lead);
        let votes = revision.is_some_and(|it| member.is_none_or(|member| member.votes_at(it)));
        self.replica.view().has_withdrawn = !votes;
        votes
    }

    /// If every hub is intact and none is ahead of the `head`, the ledger has lost nothing.
    fn explain_absence(&self, head: Tip) {
        let roll = locked(&self.replica.roll);
        let said_at = |hub| {
            let Heard {
                status, changed_at, ..
            } = roll.heard.get(&hub)?;
            changed_at.filter(|_| status.is_intact() && status.tip.length <= head.length)
        };
        if let Some(since) = (1..=self.replica.hubs).map(said_at).min().flatten() {
            self.replica.view().absence.explain(since);
        }
    }

    /// If every hub is up and none can reach the head, the entries between are lost, and waiting
    /// cannot bring them back. The ledger is then [founded](Self::found) anew, and the sites notice
    /// what it lacks.
    async fn dissolve_if_unreachable(&self, head: Tip) -> Result<(), Error> {
        let is_stranded = |(_, status): &(u8, HubStatus)| status.stranded_below == Some(head);
        let stranded = locked(&self.replica.roll)
            .present()
            .filter(is_stranded)
            .count();
        if stranded < self.replica.hubs.into() {
            return Ok(());
        }
        tracing::error!(
            length = head.length,
            "no hub has the entries that lead to etcd's head: going back to the longest archive. \
             Run `tamsin recover` to put back what the sites remember"
        );
        self.replica.store.dissolve(head).await
    }

    /// Starts the ledger in an etcd that has none, from the best of *all* the hubs' archives. At
    /// the first start they are all empty; after a loss of etcd, an absent hub might be the one
    /// with the most.
    async fn found(&mut self, before: Tip, mut survey: Survey) -> Result<(), Error> {
        let replica = &self.replica.clone();
        // Whole archives may pass through etcd here, and it keeps each deleted page until a compaction.
        if survey.relay.is_some() || self.trimmed_at.elapsed() >= TRIM_EVERY {
            self.trimmed_at = Instant::now();
            // This fails if another hub has compacted further.
            _ = replica.store.compact(survey.revision).await;
        }
        let statuses: Vec<HubStatus> = self.statuses(&survey).flatten().collect();
        if self.epoch.is_none() {
            self.at_head = false;
            self.epoch = archived_epoch(replica, statuses.clone()).await?;
        }
        if statuses.len() < replica.hubs.into() {
            let (here, hubs) = (statuses.len(), replica.hubs);
            return Err(Error::Unavailable(format!(
                "founding it takes all {hubs} hubs, and {here} are here"
            )));
        }
        let Some(best) = survey.best_archive() else {
            return Ok(());
        };
        // One hub that remembers an entry shows them all that this is no first start.
        if best.length == 0 && statuses.iter().all(|it| it.standing != Standing::Broken) {
            replica.archive.witness.begin();
        }
        self.at_head = self
            .catch_up
            .step(replica, before, best, &mut survey)
            .await?;
        if statuses
            .iter()
            .all(|status| status.voting && status.tip == best)
        {
            tracing::info!(length = best.length, "founding the ledger in etcd");
            let mark = replica.losses.mark_after(best);
            replica.store.found(best, mark).await?;
            self.at_head = false;
        }
        Ok(())
    }

    fn statuses(&self, survey: &Survey) -> impl Iterator<Item = Option<HubStatus>> {
        (1..=self.replica.hubs).map(|hub| survey.statuses.get(&hub).map(|&(status, _)| status))
    }

    /// Deletes from etcd what every archive has, or what a majority of them has had for a while.
    ///
    /// The rounds go on meanwhile. A compaction that a dying leader has dropped is not repeated, and a new
    /// leader cannot act until this hub's next status is in.
    fn trim(&mut self, survey: &Survey) {
        if let Some(Ok(Err(error))) = self.trimming.try_join_next() {
            tracing::debug!(%error, "cannot trim etcd this time");
        }
        if self.trimmed_at.elapsed() < TRIM_EVERY || !self.trimming.is_empty() {
            return;
        }
        self.trimmed_at = Instant::now();
        let mut safe: Vec<u64> = self
            .statuses(survey)
            .map(|status| status.map_or(0, |status| status.safe))
            .collect();
        safe.sort_unstable();
        let (on_all, on_majority) = (safe[0], safe[safe.len() - majority(safe.len())]);
        self.safe_history.push_back(on_majority);
        let long_on_majority = self.safe_history.pop_front().unwrap_or(0).min(on_majority);
        let first_voter = locked(&self.replica.roll).voters().next();
        if first_voter.map(|(hub, _)| hub) == Some(self.replica.hub) {
            let (store, revision) = (self.replica.store.clone(), survey.revision);
            self.trimming.spawn(async move {
                store.trim(on_all.max(long_on_majority)).await?;
                store.compact(revision).await
            });
        }
    }
}
