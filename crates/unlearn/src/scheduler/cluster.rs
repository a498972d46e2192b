//! One budget for all the lineages that train on the site's cluster.
//!
//! Two learners' workers may differ in size, so a job counts as a share of the cluster: one part in
//! its own learner's capacity. The leading lineage takes its share first, and never waits for
//! another's slice. Its erasures may take the whole cluster, and its loads half while another
//! lineage has work there. The others get what is left, and their jobs beyond that are stopped.
//!
//! A worker takes seconds to replace, and steady erasures would take every place again and again.
//! So another lineage keeps one place until the leading one is really short of places, and the
//! leading lineage's idle workers leave it that place.
//!
//! An audit runs in a process of its own, and keeps out of the [`places_for_erasures`].

use std::time::Duration;

use crate::Timestamp;
use crate::job::StagedJob;
use crate::train::lineage::{Lineage, TaskOutcome};
use crate::train::lineages::Lineages;
use crate::train::trainer::{Outlook, Urgency};

/// Nothing tells the scheduler that a cluster has grown or is crowded, so it looks this often while
/// one trains.
const GLANCE: Duration = Duration::from_secs(1);

/// When to look at the cluster again.
pub(super) fn alarm(lineages: &Lineages, now: Timestamp) -> Option<Timestamp> {
    let uses_cluster =
        |lineage: &Lineage| lineage.jobs() > 0 && lineage.cluster_capacity().is_some();
    let is_in_use = lineages.active.iter().any(uses_cluster);
    is_in_use.then_some(now + GLANCE)
}

/// Whether the leading lineage may begin another job on the cluster.
pub(super) fn leader_has_room(lineages: &Lineages, urgency: Urgency) -> bool {
    let leader = lineages.leading();
    let capacity = leader.cluster_capacity().unwrap_or(0);
    let has_work =
        |other: &Lineage| other.cluster_capacity().is_some() && !other.trainer.is_current();
    if urgency == Urgency::Load && lineages.active[1..].iter().any(has_work) {
        leader.jobs() < capacity.div_ceil(2)
    } else {
        leader.jobs() < capacity
    }
}

/// How many places the leading lineage needs while it replays an erasure. If one of its workers has
/// found none though the shares add up, as when two audits run, it claims them all.
pub(super) fn places_for_erasures(lineages: &Lineages) -> usize {
    let leader = lineages.leading();
    match leader.cluster_capacity() {
        Some(_) if leader.outlook() == Outlook::Clear => 0,
        Some(capacity) if leader.plan.learner.is_crowded_out() => capacity,
        Some(_) => leader.jobs(),
        None => 0,
    }
}

/// Fits the other lineages into what the leading one has left, by stopping jobs or, if `may_begin`,
/// by beginning some.
pub(super) fn share_the_rest(
    lineages: &mut Lineages,
    may_begin: bool,
    now: Timestamp,
) -> Vec<StagedJob<TaskOutcome>> {
    let leader = lineages.leading();
    // The shares add up, and yet its worker has no place: small workers are spread over the nodes
    // where a large one would fit, or an audit is using the cluster too.
    let is_crowded_out = leader.jobs() > 0 && leader.plan.learner.is_crowded_out();
    let is_short = leader.jobs() > 0 && leader.plan.learner.is_short_of_places();
    let jobs_min = usize::from(!is_crowded_out && !is_short);
    let mut free = match leader.cluster_capacity() {
        Some(_) if is_crowded_out => Share::NONE,
        Some(capacity) => Share::WHOLE.without(leader.jobs(), capacity),
        None => Share::WHOLE,
    };
    let mut left_to_leader = Share::WHOLE;
    let mut jobs = Vec::new();
    for lineage in &mut lineages.active[1..] {
        let Some(capacity) = lineage.cluster_capacity() else {
            continue;
        };
        let allowed = free.jobs(capacity).max(jobs_min);
        lineage.give_way(allowed);
        while may_begin
            && lineage.jobs() < allowed
            && let Some(job) = lineage.next_job(Urgency::Load, now)
        {
            jobs.push(job);
        }
        // A run that has no job between two slices would sit on a place that no share counts.
        if lineage.jobs() >= allowed {
            lineage.trainer.end_paused_runs();
        }
        lineage.plan.learner.keep_places(allowed);
        left_to_leader = left_to_leader.without(lineage.jobs().min(allowed).min(1), capacity);
        free = free.without(lineage.jobs(), capacity);
    }
    let leader = lineages.leading();
    if let Some(capacity) = leader.cluster_capacity()
        && let kept = left_to_leader.jobs(capacity).max(1)
        && kept < capacity
    {
        leader.plan.learner.keep_places(kept);
    }
    jobs
}

/// A fraction of the cluster.
#[derive(Clone, Copy)]
struct Share {
    parts: usize,
    of: usize,
}

impl Share {
    const NONE: Self = Self { parts: 0, of: 1 };
    const WHOLE: Self = Self { parts: 1, of: 1 };

    /// How many jobs fit in it, of a kind of which the whole cluster holds `capacity`.
    fn jobs(self, capacity: usize) -> usize {
        self.parts * capacity / self.of
    }

    fn without(self, jobs: usize, capacity: usize) -> Self {
        Self {
            parts: (self.parts * capacity).saturating_sub(jobs * self.of),
            of: self.of * capacity,
        }
    }
}
