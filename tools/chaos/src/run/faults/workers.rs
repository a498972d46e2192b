//! Python workers and Ray's nodes that are killed or frozen.

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::State;
use tamsin_testbed::{Ray, Signal, eventually, signal_all};

use super::{Fault, Operator};
use crate::record::*;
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
