//! Bits that flip: in checkpoints, in records, in the ledger, and in the files that a node trusts.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_client::{Client, Method};
use tamsin_testbed::{Dice, eventually};
use tokio::time::sleep;

use super::operator::name;
use super::{Fault, Operator};
use crate::record::*;

/// How long a node gets to become ready or to refuse. A damaged one may do neither.
const LEASES_TO_START: u32 = 2;

impl Operator<'_> {
    /// In order of name.
    fn files_in(&self, node: &str, folder: &str) -> Vec<PathBuf> {
        let folder = self.cluster.data(node).join(folder);
        let mut files: Vec<_> = self
            .cluster
            .files()
            .into_iter()
            .filter(|it| it.starts_with(&folder))
            .collect();
        files.sort();
        files
    }

    pub(super) fn damage_checkpoints(&mut self, site: &str) -> Result<()> {
        for path in self.files_in(site, "checkpoints") {
            let bytes = fs::read(&path)?;
            let at = self.dice.below(bytes.len());
            match self.dice.below(6) {
                0 => fs::remove_file(path)?,
                1 => fs::write(path, &bytes[..at])?,
                2 => flip(&path, at..at + 1, &mut self.dice)?,
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn rot_records(&mut self, site: &str) -> Result<()> {
        let files = self.files_in(site, "records");
        for _ in 0..files.len().min(1) * (1 + self.dice.below(8)) {
            let path = &files[self.dice.below(files.len())];
            flip(path, 0..path.metadata()?.len() as usize, &mut self.dice)?;
        }
        Ok(())
    }

    /// Each hub has its own stretch of the first segment, so that every entry keeps a sound copy
    /// somewhere.
    pub(super) fn rot_ledger(&mut self) -> Result<()> {
        let (mut segments, mut shortest) = (Vec::new(), usize::MAX);
        for hub in self.hubs() {
            let mut files = self.files_in(&hub, "ledger/archive").into_iter();
            let segment = files
                .find(|it| has_extension(it, "log"))
                .with_context(|| format!("{hub} has no archive"))?;
            shortest = shortest.min(segment.metadata()?.len() as usize);
            segments.push(segment);
        }
        let stretch = shortest / segments.len();
        for (index, segment) in segments.iter().enumerate() {
            flip(
                segment,
                index * stretch..(index + 1) * stretch,
                &mut self.dice,
            )?;
        }
        Ok(())
    }

    /// Starts a node under load with each of its files damaged in turn. Either it refuses, or the
    /// judge sees what it does.
    pub(super) async fn damage_files(&mut self) -> Result<()> {
        let (cluster, fault) = (self.cluster, self.fault);
        let site = self.any_of(&self.clients.members());
        let (node, client) = match fault {
            Fault::DamageHub => {
                self.until_every_hub_votes().await?;
                let hub = cluster.leader().await?;
                (hub.clone(), Client::named(cluster.dir(), &hub)?)
            }
            _ => (name(site), self.recorder.site(site).clone()),
        };
        let folder = cluster.dir().join(&node);
        let mut files: Vec<_> = cluster
            .files()
            .into_iter()
            .filter(|it| it.parent() == Some(&folder))
            .collect();
        files.sort();
        // A token is the client's file, not the node's.
        files.retain(|file| !has_extension(file, "token"));
        if fault != Fault::DamageHub {
            files.retain(|file| has_extension(file, "key") == (fault == Fault::DamageKeys));
        }
        cluster.kill(&node);
        self.record_outage(
            self.recorder.now(),
            site_number(&node).into_iter().collect(),
            Disk::Intact,
        );
        for path in files {
            let sound = fs::read(&path)?;
            let Some(damaged) = mistype(&sound, &mut self.dice) else {
                continue;
            };
            fs::write(&path, damaged)?;
            let began = self.recorder.now();
            let refusal = cluster
                .try_out(&node, trial(&client, cluster.spec().lease))
                .await?;
            fs::write(&path, sound)?;
            let file = path.strip_prefix(&folder)?.display().to_string();
            (self.say)(&format!(
                "      {node} {} {file}",
                if refusal.is_some() {
                    "refused"
                } else {
                    "ran with"
                }
            ));
            let span = Span(began, self.recorder.now());
            self.recorder.write(&Event::Damaged(Damaged {
                node: node.clone(),
                file,
                span,
                refusal,
            }));
        }
        cluster.start(&node)
    }
}

/// Long enough for a node that does run to take requests.
async fn trial(node: &Client, lease: Duration) {
    let node = node.with_timeout(lease);
    let ready = eventually("it to be ready", LEASES_TO_START * lease, || async {
        ensure!(
            node.send(node.request(Method::GET, "/readyz"))
                .await
                .is_ok()
        );
        Ok(())
    });
    if ready.await.is_ok() {
        sleep(lease / 2).await;
    }
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

fn flip(path: &Path, within: Range<usize>, dice: &mut Dice) -> Result<()> {
    let mut bytes = fs::read(path)?;
    if let Some(byte) = bytes.get_mut(within.start + dice.below(within.len())) {
        *byte ^= 1 << dice.below(8);
    }
    Ok(fs::write(path, bytes)?)
}

/// Flips one bit of a text: mostly one that turns a digit into another, since a parser would catch
/// the rest. Comments are spared, and so are addresses, lest the node call on or listen in place of
/// a stranger.
fn mistype(text: &[u8], dice: &mut Dice) -> Option<Vec<u8>> {
    let (mut places, mut start) = (Vec::new(), 0);
    for line in text.split_inclusive(|&byte| byte == b'\n') {
        let words = String::from_utf8_lossy(line);
        if !words.trim_start().starts_with('#') && !words.contains("127.0.0.1") {
            places.extend((start..start + line.len()).filter(|&at| text[at].is_ascii_graphic()));
        }
        start += line.len();
    }
    let digits: Vec<_> = places
        .iter()
        .copied()
        .filter(|&at| text[at].is_ascii_digit())
        .collect();
    let (places, bit) = if !digits.is_empty() && dice.chance(0.8) {
        (digits, 0)
    } else {
        (places, dice.below(8))
    };
    let mut damaged = text.to_vec();
    damaged[*places.get(dice.below(places.len()))?] ^= 1 << bit;
    Some(damaged)
}
