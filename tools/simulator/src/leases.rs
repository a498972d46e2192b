//! What ends a lease early or changes its length: clean stops, restarts in place, and decisions.

use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::{Entry, Event, Millis};
use tamsin_state::State;

use crate::dice::Dice;
use crate::env::{self, Node, Process};
use crate::world::World;
use crate::{Counts, Fault, Scenario, hub, site};

/// The hundred million seeds from this one on stop nodes cleanly, and change the lease.
pub const FIRST_LEASES_SEED: u64 = 500_000_000;
pub(crate) const LEASES_SEEDS: std::ops::Range<u64> = FIRST_LEASES_SEED..600_000_000;

const LEASES_MS: [Millis; 4] = [1_000, 2_000, 5_000, 30_000];
/// A process that is stopped ends within this time, whether or not it has handed over.
const STOP_LIMIT_MS: Millis = 3_000;

impl Scenario {
    /// An ordinary scenario with half its faults, and with those of this module.
    pub(crate) fn about_leases(seed: u64) -> Self {
        let (mut dice, mut scenario) = (Dice::new(seed, 0), Self::of(seed - FIRST_LEASES_SEED));
        scenario.faults.retain(|_| dice.one_in(2));
        let added = [
            Fault::StopSite,
            Fault::StopHub,
            Fault::RestartSiteInPlace,
            Fault::ChangeLease,
            Fault::ChangeLease,
            Fault::PauseSite,
            Fault::PartitionSite,
        ];
        scenario
            .faults
            .extend(added.into_iter().filter(|_| !dice.one_in(3)));
        Self {
            seed,
            lease_ms: dice.pick(&LEASES_MS),
            duration_ms: scenario.duration_ms + 15_000,
            fault_gap_ms: scenario.fault_gap_ms.min(4_000),
            always_serving: false,
            ..scenario
        }
    }
}

impl World<'_> {
    /// The node begins to hand over, and is cut short at any point of that, or lingers after it.
    pub(crate) fn stop(&mut self, node: Node, until: Millis) {
        let Some(process) = self.env.process(node).filter(|_| !self.is_spared(node)) else {
            return;
        };
        let successor = self.env.dice.index(self.hubs.len() + 1) as u8;
        let stop = match node {
            Node::Site(_) => env::Event::Site(process, site::Input::Stop),
            Node::Hub(_) => env::Event::Hub(
                process,
                hub::Input::Stop((successor > 0).then_some(successor)),
            ),
        };
        self.env.at(self.now(), stop);
        self.env
            .soon(STOP_LIMIT_MS, env::Event::Exit(process, until));
        self.env.machine_mut(node).is_stopping = true;
    }

    pub(crate) fn exit(&mut self, process: Process, until: Millis) {
        if self.env.process(process.node) == Some(process) {
            self.crash(process.node, until.max(self.now()));
        }
    }

    /// The site dies, and its later processes have proof of that.
    pub(crate) fn restart_in_place(&mut self, site: usize) {
        let node = Node::Site(site);
        if let Some(process) = self.env.process(node).filter(|_| !self.is_spared(node)) {
            self.crash(node, self.now());
            self.ended_runs[site].push(process.run);
            self.env.counts.restarts_in_place += 1;
        }
    }

    pub(crate) fn change_lease(&mut self, site: usize) {
        let lease_ms = self.env.dice.pick(&LEASES_MS);
        self.propose(site, Change::Lease(lease_ms), Attachment::None);
    }
}

/// Counts the steps of this module in an entry that follows `before`.
pub(crate) fn count(entry: &Entry, before: &State, counts: &mut Counts) {
    for event in &entry.events {
        match event {
            Event::Resign { .. } => counts.resignations += 1,
            Event::LeaseSettled { .. } => counts.lease_changes += 1,
            Event::Fence { .. } if before.longest_lease_ms() > before.lease_ms() => {
                counts.fences_after_shortening += 1
            }
            _ => {}
        }
    }
}
