//! Nodes that are killed or frozen, and the disks that they come back with.

use std::fs;

use anyhow::Result;
use tamsin_client::shapes::State;
use tamsin_testbed::eventually;

use super::operator::name;
use super::{Fault, Operator};
use crate::record::*;
use crate::run::lock;

impl Operator<'_> {
    /// Takes nodes down for a while, and brings them back.
    pub(super) async fn outage(&mut self) -> Result<()> {
        let (cluster, fault) = (self.cluster, self.fault);
        let nodes = self.victims().await?;
        let first = &nodes[0];
        let mut backup = None;
        if matches!(
            fault,
            Fault::RestoreSite | Fault::RestoreHub | Fault::RollBackHub
        ) {
            cluster.pause(first);
            backup = Some(cluster.backup(first)?);
            cluster.resume(first);
            self.linger(0.3, 1.0).await;
        }
        let pauses = matches!(
            fault,
            Fault::PauseSite | Fault::PauseLeader | Fault::PauseQuorum
        );
        match fault {
            Fault::KillAll | Fault::TooFewApprove => cluster.kill_all(),
            _ if pauses => nodes.iter().for_each(|node| cluster.pause(node)),
            _ => nodes.iter().for_each(|node| cluster.kill(node)),
        }
        let began = self.recorder.now();
        self.linger(0.05, 2.0).await;
        let disk = match (fault, &backup) {
            (Fault::RollBackHub, Some(backup)) => {
                cluster.roll_back(first, backup).map(|()| Disk::OldCopy)
            }
            (_, Some(backup)) => cluster.restore(first, backup).map(|()| Disk::OldCopy),
            (Fault::WipeSite | Fault::WipeHub, _) => cluster.wipe(first).map(|()| Disk::Emptied),
            (Fault::DamageCheckpoints, _) => self.damage_checkpoints(first).map(|()| Disk::Intact),
            (Fault::RotRecords, _) => self.rot_records(first).map(|()| Disk::Rotten),
            (Fault::RotLedger, _) => self.rot_ledger().map(|()| Disk::Rotten),
            _ => Ok(Disk::Intact),
        }?;
        backup.map(fs::remove_dir_all).transpose()?;
        self.record_outage(
            began,
            nodes.iter().filter_map(|node| site_number(node)).collect(),
            disk,
        );
        for node in nodes.iter().rev() {
            if pauses {
                cluster.resume(node)
            } else {
                cluster.start(node)?
            }
        }
        if fault == Fault::RotLedger {
            self.erase(self.forgetful_site(), State::Complete).await?;
        }
        Ok(())
    }

    async fn victims(&mut self) -> Result<Vec<String>> {
        let site = name(1 + self.dice.below(self.recorder.site_count()));
        let mut hubs = self.hubs();
        self.dice.shuffle(&mut hubs);
        if matches!(
            self.fault,
            Fault::WipeHub | Fault::RestoreHub | Fault::RollBackHub | Fault::RotLedger
        ) {
            self.until_every_hub_votes().await?;
        }
        Ok(match self.fault {
            Fault::WipeSite | Fault::RotRecords => vec![name(self.forgetful_site())],
            Fault::KillLeader | Fault::PauseLeader => vec![self.cluster.leader().await?],
            Fault::KillLeaderAndSite => vec![site, self.cluster.leader().await?],
            Fault::KillAll | Fault::TooFewApprove => {
                [self.cluster.nodes(), self.cluster.newcomers()].concat()
            }
            Fault::WipeHub | Fault::RestoreHub | Fault::RollBackHub => hubs[..1].to_vec(),
            Fault::PauseQuorum => hubs[..=hubs.len() / 2].to_vec(),
            Fault::RotLedger => hubs,
            _ => vec![site],
        })
    }

    /// Always the same one, because the judge can infer less about a site once it has lost its
    /// first records.
    fn forgetful_site(&self) -> Site {
        self.cluster.spec().sites.min(2)
    }

    /// The backup has all that was lost with the disk, but not what the feed brought while it was
    /// being fetched.
    pub(super) async fn wipe_then_restore(&mut self) -> Result<()> {
        let (cluster, site) = (self.cluster, self.forgetful_site());
        let node = &name(site);
        self.until_sound().await?;
        lock(&self.clients.memory).awaiting_backup = Some(site);
        cluster.kill(node);
        let (began, backup) = (self.recorder.now(), cluster.backup(node)?);
        cluster.wipe(node)?;
        self.record_outage(began, vec![site], Disk::Emptied);
        cluster.start(node)?;
        eventually(
            "the emptied site to say so",
            self.settings.patience,
            || async {
                let status = self.recorder.site(site).status().await?;
                anyhow::ensure!(status.records_missing, "{status:?}");
                Ok(())
            },
        )
        .await?;
        self.linger(1.0, 2.0).await;

        cluster.kill(node);
        let began = self.recorder.now();
        cluster.restore(node, &backup)?;
        fs::remove_dir_all(backup)?;
        self.linger(0.4, 0.6).await;
        self.record_outage(began, vec![site], Disk::OldCopy);
        lock(&self.clients.memory).awaiting_backup = None;
        cluster.start(node)
    }

    /// Loads may be refused meanwhile, but erasures must go on.
    pub(super) async fn fill_disk(&mut self) -> Result<()> {
        self.until_sound().await?;
        let (cluster, site) = (self.cluster, self.any_of(&self.clients.members()));
        let node = &name(site);
        cluster.kill(node);
        let (began, disk) = (self.recorder.now(), cluster.small_disk(node)?);
        self.record_outage(began, vec![site], Disk::Intact);
        cluster.start(node)?;
        let Some(disk) = disk else {
            (self.say)("      skipped: only root may mount the small disk that it would fill");
            return Ok(());
        };
        self.until_sound().await?;
        for _ in 0..3 {
            disk.fill()?;
            self.erase(site, State::Complete).await?;
            self.linger(0.1, 0.5).await;
        }
        disk.free()?;
        self.erase(site, State::Complete).await?;
        cluster.kill(node);
        cluster.leave_small_disk(node, disk)?;
        cluster.start(node)
    }

    /// The site must refuse to start, since it would attest erasures that its disk has not seen.
    pub(super) async fn unmount_disk(&mut self) -> Result<()> {
        self.until_sound().await?;
        let (cluster, site) = (self.cluster, self.any_of(&self.clients.members()));
        let node = &name(site);
        cluster.kill(node);
        let (began, disk) = (self.recorder.now(), cluster.small_disk(node)?);
        self.record_outage(began, vec![site], Disk::Intact);
        cluster.start(node)?;
        let Some(disk) = disk else {
            (self.say)("      skipped: only root may mount the disk that it would unmount");
            return Ok(());
        };
        self.until_sound().await?;
        cluster.kill(node);
        let (began, backup) = (self.recorder.now(), cluster.backup(node)?);
        drop(disk);
        cluster.wipe(node)?;
        let patience = tokio::time::sleep(self.settings.patience);
        let refusal = cluster.try_out(node, patience).await?;
        anyhow::ensure!(
            refusal.is_some_and(|said| said.contains("not mounted")),
            "{node} did not refuse to start without its disk"
        );
        cluster.forget_mounts(node);
        cluster.restore(node, &backup)?;
        fs::remove_dir_all(backup)?;
        self.record_outage(began, vec![site], Disk::Intact);
        cluster.start(node)
    }

    /// The site must go on taking erasures, each of which it tries to log.
    pub(super) async fn fill_log(&mut self) -> Result<()> {
        self.until_sound().await?;
        let (cluster, site) = (self.cluster, self.any_of(&self.clients.members()));
        let node = &name(site);
        cluster.kill(node);
        self.record_outage(self.recorder.now(), vec![site], Disk::Intact);
        cluster.start_with_full_log(node)?;
        self.until_sound().await?;
        self.erase(site, State::Complete).await?;
        cluster.kill(node);
        self.record_outage(self.recorder.now(), vec![site], Disk::Intact);
        cluster.start(node)
    }
}
