//! Which jobs to hand out, and how the lineages share the threads.

use super::{Scheduler, cluster};
use crate::Timestamp;
use crate::erasure::purge::PurgeOutcome;
use crate::job::StagedJob;
use crate::train::lineage::{Lineage, TaskOutcome};
use crate::train::lineages::Lineages;
use crate::train::scoring::Scored;
use crate::train::trainer::Urgency;

/// Training or disk work, for whoever runs the scheduler to carry out.
pub type Job = StagedJob<Finished>;

/// A job's result, for [`Scheduler::finish`].
pub struct Finished(pub(super) Box<Outcome>);

pub(super) enum Outcome {
    Trained(TaskOutcome),
    Purged(PurgeOutcome),
    Scored(Scored),
}

impl Scheduler {
    /// The purge comes first, then training from the most urgent to the least, and scoring last.
    pub(super) fn hand_out_jobs(&mut self, lineages: &mut Lineages, now: Timestamp) {
        if self.stays.allows_purge()
            && let Some(job) = self.purger.next_job(&mut self.erasures, now)
        {
            self.next
                .jobs
                .push(job.map(|outcome| Finished(Box::new(Outcome::Purged(outcome)))));
        }
        for urgency in [Urgency::Subtraction, Urgency::Erasure, Urgency::Load] {
            while let Some(job) = self.next_training(lineages, urgency, now) {
                self.next.jobs.push(trained(job));
            }
        }
        let has_disk_room = self.has_disk_room(lineages);
        let jobs = cluster::share_the_rest(lineages, has_disk_room, now);
        self.next.jobs.extend(jobs.into_iter().map(trained));
        let scored = |outcome| Finished(Box::new(Outcome::Scored(outcome)));
        let scoring = lineages.next_scoring(now);
        self.next.jobs.extend(scoring.map(|job| job.map(scored)));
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
    /// erasure may use them all, and each lineage may use one. Those that train on a [`cluster`]
    /// share that instead.
    fn has_room(&self, lineages: &Lineages, lineage: &Lineage, urgency: Urgency) -> bool {
        let threads = self.resources.threads;
        match urgency {
            // Brief, so they do not wait for other shards' jobs to end.
            Urgency::Subtraction => lineage.jobs() < 2 * threads,
            _ if !self.has_disk_room(lineages) => false,
            _ if lineage.cluster_capacity().is_some() => {
                lineage.id == lineages.leading().id && cluster::leader_has_room(lineages, urgency)
            }
            Urgency::Erasure => lineage.jobs() < threads,
            // Its work is brief, and predictions depend on it.
            Urgency::Load if lineages.base().is_some_and(|base| base.id == lineage.id) => {
                lineage.jobs() < threads
            }
            Urgency::Load => lineages.jobs() < threads || lineage.jobs() == 0,
        }
    }

    /// Training waits for old files to be deleted, rather than let the folder grow past 1.2 times
    /// what the lineages need.
    fn has_disk_room(&self, lineages: &Lineages) -> bool {
        let checkpoint_store = &self.resources.checkpoint_store;
        let capacity: u64 = lineages
            .active
            .iter()
            .map(|lineage| lineage.trainer.capacity())
            .sum();
        let crowded = 5 * (checkpoint_store.usage().0 + lineages.jobs() as u64 + 1) > 6 * capacity;
        !(crowded && (self.purger.is_deleting() || checkpoint_store.has_trash()))
    }
}

fn trained(job: StagedJob<TaskOutcome>) -> Job {
    job.map(|outcome| Finished(Box::new(Outcome::Trained(outcome))))
}
