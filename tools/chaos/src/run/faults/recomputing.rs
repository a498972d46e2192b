//! Has a site work out a version's model a second time, from nothing.
//!
//! Hospitals weigh the members differently, so one's answers say nothing of another's, and a site
//! that served stale members under a new version's name would agree with itself. A restart empties
//! all that it has kept of earlier versions. If it then serves the same version, `one-function`
//! holds it to the same bits.

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::State;
use tamsin_protocol::Digest;
use tamsin_testbed::{eventually, settle};

use super::operator::{HOME, name};
use super::{Fault, Operator};
use crate::record::*;
use crate::run::patients::QUESTIONS;

impl Operator<'_> {
    /// The version is one that only a fault makes. Either it goes without a holder, or it has the
    /// contribution with which that holder fenced an erasure, and perhaps lacks tainted members.
    pub(super) async fn recompute(&mut self) -> Result<()> {
        self.until_sound().await?;
        let mut others = self.clients.members();
        let Some(&last) = others.last().filter(|&&site| site != HOME) else {
            return Ok(());
        };
        // A newcomer has no patient that the operator could erase.
        let founders = self.recorder.founders().len();
        let holder = *(others[1..].iter().rfind(|&&it| it <= founders)).unwrap_or(&last);
        others.retain(|&site| site != holder);

        // An erasure that the holder had yet to fence would cost it its whole contribution.
        self.recorder.hold_writes(true);
        self.linger(0.3, 0.6).await;
        let is_mid_replay = self.fault == Fault::RecomputeMidReplay;
        if is_mid_replay {
            self.erase(holder, State::Fenced).await?;
        }
        self.cluster.kill(&name(holder));
        let began = self.recorder.now();
        if !is_mid_replay {
            self.erase(holder, State::Fenced).await?;
        }
        let bystander = self.any_of(&others);
        let compared = self.ask_across_a_restart(bystander, &others).await;
        self.recorder.hold_writes(false);
        self.record_outage(began, vec![holder], Disk::Intact);
        self.cluster.start(&name(holder))?;
        compared
    }

    /// A write that was under way can still move the version, so it may take another restart.
    async fn ask_across_a_restart(&self, site: Site, awake: &[Site]) -> Result<()> {
        let mut before = self.ask_when_settled(site, awake).await?;
        for _ in 0..3 {
            self.cluster.kill(&name(site));
            self.record_outage(self.recorder.now(), vec![site], Disk::Intact);
            self.cluster.start(&name(site))?;
            let after = self.ask_when_settled(site, awake).await?;
            if std::mem::replace(&mut before, after) == after {
                return Ok(());
            }
        }
        anyhow::bail!("site-{site} came back with another version each time, of the same records")
    }

    /// Returns the version that answered every question.
    async fn ask_when_settled(&self, site: Site, awake: &[Site]) -> Result<Digest> {
        let (recorder, patience) = (self.recorder, self.settings.patience);
        let awake = Vec::from_iter(awake.iter().map(|&site| recorder.site(site).clone()));
        eventually("one version to answer everything", patience, || async {
            let version = settle(&awake, patience).await?;
            for question in 0..QUESTIONS {
                let answer = recorder.predict(site, question, true).await;
                ensure!(answer.context("no answer")?.version == version, "it moved");
            }
            Ok(version)
        })
        .await
    }
}
