//! Runs the production protocol under seeded faults, on simulated time.
//!
//! The hubs and sites are the very state machines that the daemons run, and each site stores,
//! trains and erases with the production engine. All around them is simulated: the ledger, the
//! network, clocks, disks and the learner. Records and checkpoints show whose they are, and a model
//! is simply the set of patients that it saw, so the oracle always knows what each site
//! has and could answer from, and checks every promise after every step. When the faults end,
//! everything must complete.
//!
//! A seed decides the scenario and every event in it, so it replays a failure exactly.

mod budgets;
mod charts;
mod chronology;
mod completions;
mod database;
mod dice;
mod disk;
mod disk_faults;
mod engine;
mod env;
mod faults;
mod governing;
mod hub;
mod inspector;
mod keepers;
mod learner;
mod leases;
mod ledger;
mod links;
mod network;
mod officers;
mod operator;
mod oracle;
mod patients;
mod persons;
mod recovery_log;
mod reprieves;
mod rollback;
mod rounds;
mod scenario;
mod site;
mod stays;
mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;
use serde::Serialize;

pub use faults::Fault;
pub use leases::FIRST_LEASES_SEED;
pub use oracle::Violation;
pub use patients::Patients;
pub use persons::LinkViolation;
pub use reprieves::FIRST_REPRIEVES_SEED;
pub use scenario::{FIRST_CHARTS_SEED, FIRST_KEEPERS_SEED, FIRST_SHELVES_SEED, Scenario};
pub use stays::{FIRST_STAYS_SEED, REPRIEVES_AND_STAYS_SEEDS};
use world::World;

/// How much happened, which shows that passing was not trivial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Events, after each of which the promises were checked.
    pub steps: u64,
    /// Simulated time.
    pub simulated_ms: u64,
    /// Lists of which a step took only the beginning.
    pub cut_lists: u64,
    /// Faults injected.
    pub faults: u64,
    /// Times that a hub took the lead.
    pub takeovers: u64,
    /// Times that a rolled-back ledger was halted for a recovery.
    pub recoveries: u64,
    /// Times that a site put off its seals until after a halt.
    pub put_off_seals: u64,
    /// Sites that a recovery went on without.
    pub excuses: u64,
    /// Keepers that were replaced.
    pub replaced_keepers: u64,
    /// Cold starts that went on without some hospitals on the keepers' word.
    pub starts_by_keepers: u64,
    /// Times that a site served a version before all its members had arrived.
    pub partial_versions: u64,
    /// Covers that sites collected from the hubs' shelves.
    pub collected_covers: u64,
    /// Steps after which a site had covers that no version had listed yet.
    pub steps_with_covers_ahead: u64,
    /// Versions that a site gave up, because some of their covers did not come.
    pub missed_versions: u64,
    /// Hospitals that joined.
    pub admissions: u64,
    /// Changes that took the approval of several hospitals.
    pub joint_decisions: u64,
    /// Conflicts between two histories' decisions that an operator settled.
    pub contests: u64,
    /// Attempts by a removed hospital to do more than attest.
    pub intrusions: u64,
    /// Identifiers that were erased because another of their person was.
    pub linked: u64,
    /// Charts that were erased because of a number that they carried.
    pub crossed_charts: u64,
    /// Charts that were left in a draft instead.
    pub drafted_charts: u64,
    /// Identifiers that no model could include from some moment on, since they waited in the draft of a fenced erasure.
    pub kept_waiting: u64,
    /// Identifiers that were erased because an officer approved their draft.
    pub approvals: u64,
    /// Approvals and cancellations that were refused, because another decision came first.
    pub overtaken: u64,
    /// Runs in which a restoration overruled a truly later withdrawal, which takes both a rollback that
    /// went unnoticed and a clock that went back. Such a link can become a draft, and erases nobody.
    pub misordered_withdrawals: u64,
    /// Identifiers that waited in a draft though their link was truly before the request, because the clock or
    /// the epoch went back between two histories.
    pub misordered_drafts: u64,
    /// Runs in which a withdrawal overruled a truly later restoration, for the same reason.
    pub misordered_restorations: u64,
    /// Erasures that were purged everywhere before they were complete.
    pub early_purges: u64,
    /// Welcomes that left out some of the roster, because the site's digests were right.
    pub short_welcomes: u64,
    /// Receipts for several requests that sites gave back to a ledger.
    pub returned_lists: u64,
    /// Sites that stopped cleanly, and heard that the leader knew it.
    pub farewells: u64,
    /// Sites that crashed, and whose next process gave up their lease.
    pub restarts_in_place: u64,
    /// Leaders that gave up their office.
    pub resignations: u64,
    /// Leases of one second, where the hospitals have agreed on longer ones.
    pub brief_leases: u64,
    /// Changes of the lease that settled.
    pub lease_changes: u64,
    /// Fences that were written while leases of an earlier, greater length may have been running.
    pub fences_after_shortening: u64,
    /// Recoveries that held their fences, since a longer lease may have been lost.
    pub fence_holds: u64,
    /// Open erasures that a recovered ledger called fenced before it had fenced them again.
    pub returned_fences: u64,
    /// Writes that began while a touch was in flight, and may have overtaken it.
    pub writes_beside_a_touch: u64,
    /// Contributions with a member that served while it was retrained.
    pub reprieved_members: u64,
    /// Times that clean members took the place of those, with no contribution between that lacked any.
    pub handovers: u64,
    /// Frames that were rewritten without an erased stay.
    pub removed_stays: u64,
    /// Times that the hubs came back with their memory, on a ledger that had lost entries.
    pub resumptions: u64,
    /// Erasures that still waited for people after the faults, and completed once those had decided.
    pub completed_after_decisions: u64,
    /// Erasures completed.
    pub erasures: u64,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.steps += other.steps;
        self.simulated_ms += other.simulated_ms;
        self.cut_lists += other.cut_lists;
        self.faults += other.faults;
        self.takeovers += other.takeovers;
        self.recoveries += other.recoveries;
        self.put_off_seals += other.put_off_seals;
        self.excuses += other.excuses;
        self.replaced_keepers += other.replaced_keepers;
        self.starts_by_keepers += other.starts_by_keepers;
        self.partial_versions += other.partial_versions;
        self.collected_covers += other.collected_covers;
        self.steps_with_covers_ahead += other.steps_with_covers_ahead;
        self.missed_versions += other.missed_versions;
        self.admissions += other.admissions;
        self.joint_decisions += other.joint_decisions;
        self.contests += other.contests;
        self.intrusions += other.intrusions;
        self.linked += other.linked;
        self.crossed_charts += other.crossed_charts;
        self.drafted_charts += other.drafted_charts;
        self.kept_waiting += other.kept_waiting;
        self.approvals += other.approvals;
        self.overtaken += other.overtaken;
        self.misordered_withdrawals += other.misordered_withdrawals;
        self.misordered_drafts += other.misordered_drafts;
        self.misordered_restorations += other.misordered_restorations;
        self.early_purges += other.early_purges;
        self.short_welcomes += other.short_welcomes;
        self.returned_lists += other.returned_lists;
        self.farewells += other.farewells;
        self.restarts_in_place += other.restarts_in_place;
        self.resignations += other.resignations;
        self.brief_leases += other.brief_leases;
        self.lease_changes += other.lease_changes;
        self.fences_after_shortening += other.fences_after_shortening;
        self.fence_holds += other.fence_holds;
        self.returned_fences += other.returned_fences;
        self.writes_beside_a_touch += other.writes_beside_a_touch;
        self.reprieved_members += other.reprieved_members;
        self.handovers += other.handovers;
        self.removed_stays += other.removed_stays;
        self.resumptions += other.resumptions;
        self.completed_after_decisions += other.completed_after_decisions;
        self.erasures += other.erasures;
    }
}

/// A promise that was broken, and how to see it again.
#[derive(Debug, thiserror::Error)]
#[error("seed {seed}, at {at_ms} ms: {violation}")]
pub struct Failure {
    /// Replays it.
    pub seed: u64,
    /// When, in simulated time.
    pub at_ms: u64,
    /// What went wrong.
    pub violation: Violation,
}

/// Runs one scenario, and hands `trace` a line for each thing that happens.
pub fn run(scenario: Scenario, trace: Option<&mut dyn FnMut(String)>) -> Result<Counts, Failure> {
    let seed = scenario.seed + u64::from(scenario.lists_covers) * FIRST_SHELVES_SEED;
    let mut world = World::new(scenario, trace.map(|trace| trace as _));
    let ending = catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or(Err(Violation::Panic));
    ending.map_err(|violation| Failure {
        seed,
        at_ms: world.now(),
        violation,
    })
}

/// Runs the scenario of each seed, on all cores, and calls `progress` after each. Failures are in
/// order of seed.
pub fn run_seeds(seeds: Range<u64>, progress: impl Fn() + Sync) -> (Counts, Vec<Failure>) {
    let one = |seed| {
        // The engine warns of every injected fault, which is of use only when one seed is replayed.
        let ending = tracing::dispatcher::with_default(&tracing::Dispatch::none(), || {
            run(Scenario::of(seed), None)
        });
        progress();
        ending.map_or_else(
            |failure| (Counts::default(), vec![failure]),
            |counts| (counts, Vec::new()),
        )
    };
    seeds.into_par_iter().map(one).reduce(
        Default::default,
        |(mut counts, mut failures), (more, failed)| {
            counts += more;
            failures.extend(failed);
            (counts, failures)
        },
    )
}
