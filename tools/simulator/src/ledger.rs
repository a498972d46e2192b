//! A ledger that keeps its contract and no more: reads are stale, and a write may land after its
//! hub has given up on it or died.

use tamsin_hub_rules::Write;
use tamsin_protocol::{Entry, LogIndex, Millis};

use crate::env::{Env, Event, Node, Process};
use crate::hub::Input;

pub(crate) enum Request {
    Read { from: LogIndex },
    Write { attempt: u64, write: Write },
}

pub(crate) struct Ledger {
    entries: Vec<Entry>,
    heartbeat: u64,
    /// By hub.
    unreachable_until: Vec<Millis>,
    /// Runs before this one spoke to a ledger that no longer exists.
    first_run: u64,
}

impl Ledger {
    pub fn new(hubs: usize) -> Self {
        Self {
            entries: Vec::new(),
            heartbeat: 0,
            unreachable_until: vec![0; hubs],
            first_run: 0,
        }
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn cut_off(&mut self, hub: usize, until: Millis) {
        self.unreachable_until[hub] = until.max(self.unreachable_until[hub]);
    }

    pub fn roll_back(&mut self, env: &mut Env, length: usize) {
        self.entries.truncate(length);
        self.first_run = env.serial();
    }

    pub fn handle(&mut self, env: &mut Env, from: Process, request: Request) {
        let Node::Hub(hub) = from.node else {
            unreachable!("only hubs reach the ledger")
        };
        if from.run < self.first_run {
            return;
        }
        if self.unreachable_until[hub] > env.now {
            return env.at(self.unreachable_until[hub], Event::Ledger(from, request));
        }
        let reply = match request {
            Request::Read { from } => {
                let unread = &self.entries[from as usize - 1..];
                let lag = if env.dice.one_in(8) {
                    env.dice.index(unread.len() + 1)
                } else {
                    0
                };
                Input::Page {
                    entries: unread[..unread.len() - lag].to_vec(),
                    heartbeat: self.heartbeat - lag as u64,
                }
            }
            Request::Write { attempt, write } => Input::Outcome {
                attempt,
                written: self.write(env, from.node, write),
            },
        };
        env.soon(env.scenario.latency_ms, Event::Hub(from, reply));
    }

    fn write(&mut self, env: &mut Env, hub: Node, write: Write) -> bool {
        let length = self.entries.len() as LogIndex;
        match write {
            Write::Touch(expected) if expected == length => {}
            Write::Append(log_index, entry) if log_index == length + 1 => {
                env.note(format_args!(
                    "{hub:?} writes {log_index}: {:?}",
                    entry.events
                ));
                crate::leases::count(&entry, &env.oracle.ledger, &mut env.counts);
                let oracle = &mut env.oracle;
                oracle.time_limits.accept(&oracle.ledger, &entry, env.now);
                oracle.committed(&entry, &mut env.counts);
                oracle.time_limits.follow(&oracle.ledger, env.now);
                self.entries.push(entry);
            }
            _ => return false,
        }
        self.heartbeat += 1;
        true
    }
}
