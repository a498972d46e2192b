//! Which jobs to hand out, and how the lineages share the threads.

use std::time::Duration;

use super::Scheduler;
use crate::Timestamp;
use crate::erasure::purge::PurgeOutcome;
use crate::job::StagedJob;
use crate::resources::Resources;
use crate::train::lineage::{Lineage, TaskOutcome};
use crate::train::lineages::Lineages;
use crate::train::trainer::Urgency;

/// Nothing tells the scheduler that a cluster has grown, so it looks this often while one trains.
const CLUSTER_GLANCE: Duration = Duration::from_secs(1);

/// Training or disk work, for whoever runs the scheduler to carry out.
pub type Job = StagedJob<Finished>;

/// A job's result, for [`Scheduler::finish`].
pub struct Finished(pub(super) Box<Outcome>);

pub(super) enum Outcome {
    Trained(TaskOutcome),
    Purged(PurgeOutcome),
}

impl Scheduler {
    /// The purge comes first, and then training from the most urgent to the least.
    pub(super) fn hand_out_jobs(&mut self, lineages: &mut Lineages, now: Timestamp) {
        if let Some(job) = self.purger.next_job(&mut self.erasures, now) {
            self.next
                .jobs
                .push(job.map(|outcome| Finished(Box::new(Outcome::Purged(outcome)))));
        }
        for urgency in [Urgency::Subtraction, Urgency::Erasure, Urgency::Load] {
            while let Some(job) = self.next_training(lineages, urgency, now) {
                self.next
                    .jobs
                    .push(job.map(|outcome| Finished(Box::new(Outcome::Trained(outcome)))));
            }
        }
    }

    /// When to look again whether a cluster has room for more jobs.
    pub(super) fn cluster_alarm(lineages: &Lineages, now: Timestamp) -> Option<Timestamp> {
        let uses_cluster = |it: &Lineage| it.jobs() > 0 && it.cluster_capacity().is_some();
        (lineages.active.iter().any(uses_cluster)).then_some(now + CLUSTER_GLANCE)
    }

    /// Asks each lineage in turn, beginning after the one that had the last job.
    fn next_training(
        &mut self,
        lineages: &mut Lineages,
        urgency: Urgency,
        now: Timestamp,
    ) -> Option<StagedJob<TaskOutcome>> {
        let count = lineages.active.len();
        for step in 1..=count {
            let turn = (self.turn + step) % count;
            if self.has_room(lineages, &lineages.active[turn], urgency)
                && let Some(job) = lineages.active[turn].next_job(urgency, now)
            {
                self.turn = turn;
                return Some(job);
            }
        }
        None
    }

    /// Lineages share the threads, but none waits for another's slice, which may never end: an
    /// erasure may use them all, and each lineage may use one. One that trains on a cluster has
    /// that instead.
    fn has_room(&self, lineages: &Lineages, lineage: &Lineage, urgency: Urgency) -> bool {
        let Resources {
            threads,
            checkpoint_store,
            ..
        } = &*self.resources;
        let (jobs, cluster) = (lineages.jobs(), lineage.cluster_capacity());
        // Training waits for old files to be deleted, rather than let the folder grow past 1.2
        // times what the lineages need.
        let capacity: u64 = lineages
            .active
            .iter()
            .map(|lineage| lineage.trainer.capacity())
            .sum();
        let crowded = 5 * (checkpoint_store.usage().0 + jobs as u64 + 1) > 6 * capacity;
        match urgency {
            // Brief, so they do not wait for other shards' jobs to end.
            Urgency::Subtraction => lineage.jobs() < 2 * threads,
            _ if crowded && (self.purger.is_deleting() || checkpoint_store.has_trash()) => false,
            _ if cluster.is_some() => Some(lineage.jobs()) < cluster,
            Urgency::Erasure => lineage.jobs() < *threads,
            // Its work is brief, and predictions depend on it.
            Urgency::Load if lineages.base().is_some_and(|base| base.id == lineage.id) => {
                lineage.jobs() < *threads
            }
            Urgency::Load => jobs < *threads || lineage.jobs() == 0,
        }
    }
}
