//! Python workers and Ray's nodes that are killed or frozen.

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::State;
use tamsin_testbed::{Ray, Signal, eventually, settle, signal_all};

use super::operator::{HOME, name};
use super::{Fault, Operator};
use crate::record::*;
use crate::run::lock;
use crate::run::python::{RAY_NODES, SITE_ON_RAY};

impl Operator<'_> {
    /// Strikes all of one site's workers: their supervisors, their trainers, or both. A frozen one
    /// is woken only after an erasure has completed without it.
    pub(super) async fn strike_workers(&mut self) -> Result<()> {
        let founders = self.recorder.founders().len();
        let mut sites = self.clients.members();
        sites.retain(|&site| site <= founders);
        let site = self.any_of(&sites);
        let workers = self.until_training(site).await?;
        let (part, whom) =
            [(0..1, "supervisors"), (1..2, "trainers"), (0..2, "both")][self.dice.below(3)].clone();
        let struck = workers.iter().flat_map(|worker| &worker[part.clone()]);
        let struck: Vec<u32> = struck.copied().collect();
        (self.say)(&format!(
            "      {} workers of site-{site}: {whom}",
            workers.len()
        ));
        let pauses = self.fault == Fault::PauseWorkers;
        signal_all(&struck, if pauses { Signal::STOP } else { Signal::KILL });
        let began = self.recorder.now();
        let outcome = self.erase(site, State::Complete).await;
        self.record_outage(began, Vec::new(), Disk::Intact);
        if pauses {
            signal_all(&struck, Signal::CONT);
        }
        outcome
    }

    /// Under a stream of erasures most members are already dropped when the next one comes, and so
    /// cannot go stale. This stops the writes until all are in service, and only then erases.
    pub(super) async fn probe_at_the_fence(&mut self) -> Result<()> {
        let python = self.python.context("there is no Python learner")?;
        let (recorder, mut sites) = (self.recorder, self.clients.members());
        let is_other_founder = |&&site: &&Site| site != HOME && site <= recorder.founders().len();
        let Some(&holder) = sites.iter().rfind(is_other_founder) else {
            return Ok(());
        };
        self.until_sound().await?;
        recorder.hold_writes(true);
        let clients = Vec::from_iter(sites.iter().map(|&site| recorder.site(site).clone()));
        settle(&clients, self.settings.patience).await?;

        let mut down = Vec::new();
        if self.fault == Fault::ProbeWithoutHolder {
            self.cluster.kill(&name(holder));
            sites.retain(|&site| site != holder);
            down.push(holder);
        } else {
            let workers = python.workers(self.cluster, holder);
            signal_all(workers.as_flattened(), Signal::KILL);
        }
        let (began, erased_before) = (recorder.now(), lock(&self.clients.memory).erased.len());
        self.erase(holder, State::Fenced).await?;
        let erased = lock(&self.clients.memory).erased[erased_before..].to_vec();
        let patients = Vec::from_iter(erased.iter().map(|erased| erased.patient));
        for &site in sites.iter().rev() {
            recorder.probe(site, &patients).await;
        }
        recorder.hold_writes(false);
        self.record_outage(began, down.clone(), Disk::Intact);
        down.iter()
            .try_for_each(|&site| self.cluster.start(&name(site)))
    }

    /// Takes away a node that has a worker, until an erasure has completed on the other.
    pub(super) async fn strike_ray_node(&mut self, ray: &Ray) -> Result<()> {
        let workers = self.until_training(SITE_ON_RAY).await?;
        let [supervisor, _] = workers[self.dice.below(workers.len())];
        let has_it = |node: &&str| ray.processes(node).contains(&supervisor);
        // The worker may have ended meanwhile.
        let node = RAY_NODES.into_iter().find(has_it).unwrap_or(RAY_NODES[0]);
        let pauses = self.fault == Fault::PauseRayNode;
        match pauses {
            true => signal_all(&ray.processes(node), Signal::STOP),
            false => ray.kill(node),
        }
        let began = self.recorder.now();
        let outcome = self.erase(SITE_ON_RAY, State::Complete).await;
        self.record_outage(began, Vec::new(), Disk::Intact);
        if pauses {
            signal_all(&ray.processes(node), Signal::CONT);
            self.linger(1.0, 2.0).await;
            // Ray may have given the node up, and then never uses it again.
            ray.kill(node);
        }
        outcome?;
        ray.start(node).await
    }

    /// Without a cluster, erasures must still be fenced. They complete once there is a new one.
    pub(super) async fn lose_ray(&mut self, ray: &Ray) -> Result<()> {
        self.until_training(SITE_ON_RAY).await?;
        ray.kill_all();
        let began = self.recorder.now();
        self.erase(SITE_ON_RAY, State::Fenced).await?;
        ray.start_all(&RAY_NODES).await?;
        self.record_outage(began, Vec::new(), Disk::Intact);
        self.erase(SITE_ON_RAY, State::Complete).await
    }

    /// Gives the site something to retrain, and returns its workers once it has any.
    async fn until_training(&mut self, site: Site) -> Result<Vec<[u32; 2]>> {
        let python = self.python.context("there is no Python learner")?;
        self.until_sound().await?;
        self.erase(site, State::Accepted).await?;
        eventually("a worker to start", self.settings.patience, || async {
            let workers = python.workers(self.cluster, site);
            ensure!(!workers.is_empty(), "site-{site} has none");
            Ok(workers)
        })
        .await
    }
}
