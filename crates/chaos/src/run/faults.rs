//! The faults that can be injected into a federation on this machine.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use tamsin_testbed::{Cluster, Dice, PATIENCE, eventually};
use tokio::time::sleep;

use super::recorder::Recorder;
use crate::record::{Disk, Event, Outage, Site, Span};

/// One kind of fault. Each is undone after up to two leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// kill -9 of a site
    KillSite,
    /// A site is frozen
    PauseSite,
    /// A site comes back with an older copy of its data
    RestoreSite,
    /// The second site comes back with no data
    WipeSite,
    /// A site comes back with checkpoints that are flipped, cut short or gone
    DamageCheckpoints,
    /// kill -9 of the leading hub
    KillLeader,
    /// The leading hub is frozen
    PauseLeader,
    /// kill -9 of the leading hub and a site together
    KillLeaderAndSite,
    /// kill -9 of every node
    KillAll,
    /// One of several hubs comes back with no data
    WipeHub,
    /// One of several hubs comes back with an older copy of its data
    RestoreHub,
    /// A majority of the hubs is frozen
    PauseQuorum,
}

impl Fault {
    /// A lone hub that loses its disk loses the ledger, and then no promise holds until an operator recovers it.
    pub fn is_survivable_with(self, hubs: usize) -> bool {
        hubs > 1 || !matches!(self, Self::WipeHub | Self::RestoreHub)
    }

    /// Injects the fault, records it and undoes it.
    pub(super) async fn strike(self, cluster: &Cluster, recorder: &Recorder, dice: &mut Dice) -> Result<()> {
        let leases = |count: f32| -> Duration { cluster.spec().lease.mul_f32(count) };
        let nodes = self.victims(cluster, dice).await?;
        let first = &nodes[0];
        let mut backup = None;
        if matches!(self, Self::RestoreSite | Self::RestoreHub) {
            cluster.pause(first);
            backup = Some(cluster.backup(first)?);
            cluster.resume(first);
            sleep(leases(dice.between(0.3, 1.0))).await;
        }
        let pauses = matches!(self, Self::PauseSite | Self::PauseLeader | Self::PauseQuorum);
        match self {
            Self::KillAll => cluster.kill_all(),
            _ if pauses => nodes.iter().for_each(|node| cluster.pause(node)),
            _ => nodes.iter().for_each(|node| cluster.kill(node)),
        }
        let began = recorder.now();
        sleep(leases(dice.between(0.05, 2.0))).await;
        let mut disk = Disk::Intact;
        if let Some(backup) = backup {
            cluster.restore(first, &backup)?;
            fs::remove_dir_all(backup)?;
            disk = Disk::OldCopy;
        } else if matches!(self, Self::WipeSite | Self::WipeHub) {
            cluster.wipe(first)?;
            disk = Disk::Emptied;
        } else if self == Self::DamageCheckpoints {
            damage_checkpoints(cluster, first, dice)?;
        }
        let kind = self.to_possible_value().context("a fault with no name")?.get_name().into();
        let down = nodes.iter().filter_map(|node| site_number(node)).collect();
        recorder.write(&Event::Outage(Outage { kind, span: Span(began, recorder.now()), down, disk }));
        for node in nodes.iter().rev() {
            if pauses { cluster.resume(node) } else { cluster.start(node)? }
        }
        sleep(leases(dice.between(0.2, 1.2))).await;
        Ok(())
    }

    async fn victims(self, cluster: &Cluster, dice: &mut Dice) -> Result<Vec<String>> {
        let mut sites = cluster.nodes();
        let mut hubs = sites.split_off(cluster.spec().sites);
        let site = sites[dice.below(sites.len())].clone();
        dice.shuffle(&mut hubs);
        Ok(match self {
            Self::KillSite | Self::PauseSite | Self::RestoreSite | Self::DamageCheckpoints => vec![site],
            // Always the same one, because the judge can infer less about a site once it has been emptied.
            Self::WipeSite => vec![sites.get(1).unwrap_or(&site).clone()],
            Self::KillLeader | Self::PauseLeader => vec![cluster.leader().await?],
            Self::KillLeaderAndSite => vec![site, cluster.leader().await?],
            Self::KillAll => cluster.nodes(),
            Self::WipeHub | Self::RestoreHub => {
                // The runbook's condition for touching a hub's disk.
                eventually("every hub to vote", PATIENCE, || async {
                    ensure!(
                        cluster.site(1).status().await?.hubs_voting as usize == hubs.len(),
                        "some do not"
                    );
                    Ok(())
                })
                .await?;
                hubs[..1].to_vec()
            }
            Self::PauseQuorum => hubs[..=hubs.len() / 2].to_vec(),
        })
    }
}

pub(super) fn site_number(node: &str) -> Option<Site> {
    node.strip_prefix("site-")?.parse().ok()
}

fn damage_checkpoints(cluster: &Cluster, site: &str, dice: &mut Dice) -> Result<()> {
    let folder = cluster.data(site).join("checkpoints");
    for path in cluster.files().iter().filter(|path| path.starts_with(&folder)) {
        let mut bytes = fs::read(path)?;
        let at = dice.below(bytes.len());
        match dice.below(6) {
            0 => fs::remove_file(path)?,
            1 => fs::write(path, &bytes[..at])?,
            2 if !bytes.is_empty() => {
                bytes[at] ^= 1 << dice.below(8);
                fs::write(path, bytes)?;
            }
            _ => {}
        }
    }
    Ok(())
}
