//! Hospitals that join and leave, and models that take each other's place.

use anyhow::{Context, Result, bail};
use tamsin_client::retry;
use tamsin_client::shapes::{Decision, State, TrainingPlan};
use tokio::time::timeout;

use super::Operator;
use super::operator::{HOME, name};
use crate::record::*;
use crate::run::lock;
use crate::run::recorder::NEWCOMERS_MAX;

/// One decision.
#[derive(Clone, Copy, Debug)]
pub(super) enum Change {
    Join,
    Remove(Site),
    Propose,
    Switch,
    Abandon,
}

impl Operator<'_> {
    /// Makes the change, and waits until no site can be serving without having heard of it.
    pub(super) async fn change(&mut self, change: Change) -> Result<()> {
        // An operator would not begin while the hubs are still getting over the last fault.
        retry(self.settings.patience, || self.recorder.site(HOME).model()).await?;
        let began = self.recorder.now();
        let outcome = async {
            timeout(self.settings.patience, self.decide(change))
                .await
                .with_context(|| format!("{change:?} hangs"))??;
            self.erase(HOME, State::Fenced).await
        };
        let outcome = outcome.await;
        let ended = if outcome.is_ok() {
            self.recorder.now()
        } else {
            NEVER
        };
        self.recorder
            .write(&Event::Change(Span(began, ended), self.arrangement.clone()));
        outcome
    }

    async fn decide(&mut self, change: Change) -> Result<()> {
        let (cluster, home, patience) = (
            self.cluster,
            self.recorder.site(HOME),
            self.settings.patience,
        );
        let Arrangement { models, sites } = &mut self.arrangement;
        match change {
            Change::Join if cluster.newcomers().len() == NEWCOMERS_MAX => {
                (self.say)("      enough have joined")
            }
            Change::Join => {
                let newcomer = cluster.admit(home.name()).await?;
                if let Some(python) = self.python {
                    python
                        .install(cluster, self.recorder.site_count() + 1)
                        .await?;
                }
                cluster.start(newcomer.name())?;
                self.recorder.welcome(&newcomer);
                let site = self.recorder.site_count();
                sites.members.push(site);
                self.recorder.write(&Event::Census(Census {
                    site,
                    patients: 0,
                    placed: Vec::new(),
                }));
            }
            Change::Remove(site) => {
                sites.members.retain(|&member| member != site);
                sites.removed.push(site);
                sites.removed.sort_unstable();
                lock(&self.clients.memory).removed.push(site);
                cluster
                    .decide(&format!("remove {} {} --yes", home.name(), name(site)))
                    .await?;
            }
            Change::Propose => {
                let serving = retry(patience, || home.model()).await?.serving.plan;
                let plan = TrainingPlan {
                    seed: self.dice.bits() >> 32,
                    ..serving
                };
                if let Decision::Pending(proposal) = retry(patience, || home.propose(&plan)).await?
                {
                    cluster.carry(proposal.id).await?;
                }
                let candidate = retry(patience, || home.model()).await?.candidate;
                models.candidate = Some(candidate.context("the proposal left no candidate")?.spec);
                self.candidate_seed = Some(plan.seed);
            }
            Change::Switch => {
                cluster
                    .decide(&format!("model switch {} --wait", home.name()))
                    .await?;
                models.serving = models.candidate.take().context("nothing was proposed")?;
                self.serving_seed = self.candidate_seed.take();
            }
            Change::Abandon => {
                cluster
                    .operate(&format!("model abandon {}", home.name()))
                    .await?;
                models.candidate = None;
            }
        }
        Ok(())
    }

    /// Proposes a model, which one hospital fewer than a majority approves, before a crash and again
    /// after it. No change is recorded, so the judge holds every site to the old arrangement.
    pub(super) async fn fall_short(&mut self) -> Result<()> {
        let (recorder, patience) = (self.recorder, self.settings.patience);
        let (home, members) = (recorder.site(HOME), self.clients.members());
        let too_few = &members[..members.len() / 2];
        if too_few.is_empty() {
            return Ok(());
        }
        let plan = TrainingPlan {
            seed: self.dice.bits() >> 32,
            ..retry(patience, || home.model()).await?.serving.plan
        };
        let decision = retry(patience, || home.propose(&plan)).await?;
        recorder.models(HOME).await;
        let Decision::Pending(proposal) = decision else {
            bail!("one hospital's proposal was carried out");
        };
        let approve = async || {
            for &site in too_few {
                retry(patience, || recorder.site(site).approve(proposal.id)).await?;
                recorder.models(site).await;
            }
            anyhow::Ok(())
        };
        approve().await?;
        self.outage().await?;
        approve().await?;
        Ok(retry(patience, || home.withdraw_proposal(proposal.id)).await?)
    }

    /// Removes any hospital but the first two. If there is none, one joins for the purpose.
    pub(super) async fn remove(&mut self, is_down: bool, loses_ledger: bool) -> Result<()> {
        let removable = |operator: &Self| -> Vec<_> {
            operator
                .clients
                .members()
                .into_iter()
                .filter(|&site| site > 2)
                .collect()
        };
        if removable(self).is_empty() {
            self.change(Change::Join).await?;
            self.linger(1.0, 2.0).await;
        }
        let Some(&site) = removable(self).last() else {
            return Ok(());
        };
        self.until_sound().await?;
        // Only the site itself tells what its contributions were made of.
        self.tracer.catch_up(self.clients).await;
        let began = is_down.then(|| {
            self.cluster.kill(&name(site));
            self.recorder.now()
        });
        let outcome = match loses_ledger {
            true => self.change_then_lose_ledger(&[Change::Remove(site)]).await,
            false => self.change(Change::Remove(site)).await,
        };
        if let Some(began) = began {
            self.linger(0.5, 2.0).await;
            self.record_outage(began, vec![site], Disk::Intact);
            self.cluster.start(&name(site))?;
        }
        outcome?;
        self.erase(site, State::Complete).await
    }
}
