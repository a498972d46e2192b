//! Serving while retraining at one hospital of a forecast.

use std::collections::VecDeque;

use super::{Request, Scenario};
use crate::train::replay_queue::{PendingId, ReplayQueue};

/// The oldest request whose patient a shard's member has seen, and likewise its run.
#[derive(Clone, Copy, Default)]
struct Oldest {
    of_member: Option<PendingId>,
    of_run: Option<PendingId>,
}

pub(super) struct Reprieves<'a> {
    scenario: &'a Scenario,
    requests: &'a [Request],
    shards: Vec<Oldest>,
    /// A hospital's erasures are fenced in the order in which they came.
    unfenced: VecDeque<PendingId>,
}

impl<'a> Reprieves<'a> {
    pub fn new(scenario: &'a Scenario, requests: &'a [Request]) -> Self {
        Self {
            scenario,
            requests,
            shards: vec![Oldest::default(); scenario.layout.shards as usize],
            unfenced: VecDeque::new(),
        }
    }

    /// Whether a shard has a member that serves while it is retrained.
    pub fn has_member(&self, shard: u32) -> bool {
        self.shards[shard as usize].of_member.is_some()
    }

    /// Takes a request's patient out of their shard, by the rule in force.
    pub fn roll_back(&mut self, queue: &mut ReplayQueue, id: PendingId) {
        let (scenario, at) = (self.scenario, self.requests[id as usize].at);
        if !scenario.has_base || scenario.serve_while_retraining_hours <= 0.0 {
            return queue.roll_back(at);
        }
        let oldest = &mut self.shards[at.shard as usize];
        if queue.kept(at.shard) == scenario.layout.slices {
            oldest.of_member = Some(id);
        }
        let was_read = queue.has_read(at);
        queue.roll_back_reprieved(at);
        if was_read && queue.is_reprieved(at.shard) {
            oldest.of_run.get_or_insert(id);
        }
        self.unfenced.push_back(id);
    }

    /// When the oldest reprieve runs out, and its shard.
    pub fn next_end(&self) -> Option<(f64, u32)> {
        let Request { hour, at, .. } = self.requests[*self.unfenced.front()? as usize];
        Some((hour + self.scenario.serve_while_retraining_hours, at.shard))
    }

    /// That reprieve has run out.
    pub fn end_oldest(&mut self, queue: &mut ReplayQueue, shard: u32) {
        let is_ended = |id: &mut PendingId| self.unfenced.front() == Some(id);
        let oldest = &mut self.shards[shard as usize];
        oldest.of_member.take_if(is_ended);
        if oldest.of_run.take_if(is_ended).is_some() {
            queue.bar_run(shard);
        }
    }

    /// A shard's run has ended.
    pub fn replace_member(&mut self, shard: u32) {
        let oldest = &mut self.shards[shard as usize];
        oldest.of_member = oldest.of_run.take();
    }

    /// The erasures that can be fenced now.
    pub fn take_fenced(&mut self) -> impl Iterator<Item = PendingId> {
        std::iter::from_fn(|| {
            self.unfenced.pop_front_if(|&mut id| {
                let oldest = self.shards[self.requests[id as usize].at.shard as usize];
                ![oldest.of_member, oldest.of_run].contains(&Some(id))
            })
        })
    }
}
