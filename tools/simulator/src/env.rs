//! What every simulated node shares: true time, the queue of events, and its machine's clock.

use std::collections::BTreeMap;
use std::fmt;

use tamsin_protocol::{Millis, SiteId};

use crate::dice::Dice;
use crate::network::Network;
use crate::oracle::Oracle;
use crate::{Counts, Patients, Scenario, hub, ledger, site};

/// A machine, by its index among its kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Node {
    Hub(usize),
    Site(usize),
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hub(hub) => write!(f, "hub-{}", hub + 1),
            Self::Site(site) => write!(f, "site-{}", site + 1),
        }
    }
}

/// One run of a node's process. What is addressed to it dies with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Process {
    pub node: Node,
    pub run: u64,
}

pub(crate) enum Event {
    Start(Node),
    /// A process that was stopped cleanly ends, and its node stays down until then.
    Exit(Process, Millis),
    /// A newcomer hears that it is a site.
    Admitted(SiteId),
    Hub(Process, hub::Input),
    Site(Process, site::Input),
    Ledger(Process, ledger::Request),
    /// A site that stutters freezes again, unless this time has come.
    Stutter(usize, Millis),
    Client,
    Fault,
    Operator,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Machine {
    /// The run of the process that is up, if one is.
    pub run: Option<u64>,
    pub paused_until: Millis,
    pub is_stopping: bool,
    /// What the clock read at time zero, and how far it moves in 1,000 ms.
    clock: (Millis, Millis),
}

pub(crate) struct Env<'t> {
    pub scenario: Scenario,
    pub now: Millis,
    pub dice: Dice,
    pub network: Network,
    pub oracle: Oracle,
    pub counts: Counts,
    /// What the hubs' wall clocks add to true time. It jumps about.
    pub wall_offset_ms: u64,
    /// By hub: whether it can tell that its disk is a copy.
    pub restored: Vec<bool>,
    /// By hub: whether its next start stands for being resumed from a snapshot of its memory.
    pub is_resumed: Vec<bool>,
    /// By hub: until when its disk is slow.
    pub slow_until: Vec<Millis>,
    /// Whether the hubs' witnesses can vouch for the ledger.
    pub is_intact: bool,
    /// Whether the faults and the clients are gone, and people now decide all that has waited for them.
    pub is_deciding_all: bool,
    /// The lists of identifiers that clients have linked, withdrawn or restored.
    pub linked_lists: Vec<Patients>,
    machines: Vec<Machine>,
    /// By time, and then in order of scheduling.
    agenda: BTreeMap<(Millis, u64), Box<Event>>,
    serial: u64,
    trace: Option<&'t mut dyn FnMut(String)>,
}

impl<'t> Env<'t> {
    pub fn new(scenario: Scenario, trace: Option<&'t mut dyn FnMut(String)>) -> Self {
        Self {
            now: 0,
            dice: Dice::new(scenario.seed, 1),
            network: Network::new(&scenario),
            oracle: Oracle::new(&scenario),
            counts: Counts::default(),
            wall_offset_ms: 0,
            // A lone hub finds no stamp at its first start, and nor do hubs on the operator's own
            // etcd. Those that run etcd themselves, as in the other seeds, do not go by a stamp.
            restored: vec![scenario.hubs == 1 || scenario.seed.is_multiple_of(2); scenario.hubs],
            is_resumed: vec![false; scenario.hubs],
            slow_until: vec![0; scenario.hubs],
            is_intact: true,
            is_deciding_all: false,
            linked_lists: Vec::new(),
            machines: vec![Machine::default(); scenario.hubs + scenario.sites],
            agenda: BTreeMap::new(),
            serial: 0,
            scenario,
            trace,
        }
    }

    pub fn note(&mut self, line: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            trace(format!("{:>6} {line}", self.now));
        }
    }

    /// A number never used before.
    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn at(&mut self, time: Millis, event: Event) {
        let serial = self.serial();
        self.agenda.insert((time, serial), Box::new(event));
    }

    /// Schedules `event` for some time within `longest`.
    pub fn soon(&mut self, longest: Millis, event: Event) {
        let time = self.now + self.dice.span(longest);
        self.at(time, event);
    }

    /// Moves time on to the next event that can be delivered.
    pub fn next(&mut self) -> Event {
        loop {
            let ((time, serial), event) = self
                .agenda
                .pop_first()
                .expect("the operator always comes back");
            self.now = time;
            let (Event::Hub(process, _) | Event::Site(process, _)) = *event else {
                return *event;
            };
            let Machine {
                run, paused_until, ..
            } = *self.machine(process.node);
            if run == Some(process.run) {
                if paused_until <= time {
                    return *event;
                }
                // The old serial keeps each link's messages in order.
                self.agenda.insert((paused_until, serial), event);
            }
        }
    }

    /// What the disk of this hub adds to each of its writes.
    pub fn delay_ms(&self, hub: usize) -> Millis {
        if self.now < self.slow_until[hub] {
            300
        } else {
            0
        }
    }

    /// Starts a process, on a clock that has nothing to do with its predecessor's.
    pub fn boot(&mut self, node: Node) -> Process {
        let (run, drift) = (self.serial(), self.scenario.drift_permille);
        let clock = (
            self.dice.within(0..=100_000),
            self.dice.pick(&[1_000 - drift, 1_000, 1_000 + drift]),
        );
        *self.machine_mut(node) = Machine {
            run: Some(run),
            paused_until: 0,
            is_stopping: false,
            clock,
        };
        Process { node, run }
    }

    pub fn process(&self, node: Node) -> Option<Process> {
        self.machine(node).run.map(|run| Process { node, run })
    }

    /// What a node's steady clock reads. It runs on through pauses.
    pub fn clock(&self, node: Node) -> Millis {
        let (origin, rate) = self.machine(node).clock;
        origin + self.now * rate / 1_000
    }

    pub fn machine(&self, node: Node) -> &Machine {
        &self.machines[self.index(node)]
    }

    pub fn machine_mut(&mut self, node: Node) -> &mut Machine {
        let index = self.index(node);
        &mut self.machines[index]
    }

    fn index(&self, node: Node) -> usize {
        match node {
            Node::Hub(hub) => hub,
            Node::Site(site) => self.scenario.hubs + site,
        }
    }
}
