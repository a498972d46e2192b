//! What erasures will cost a model that is too slow to try them on: the production [`ReplayQueue`]
//! on simulated time.
//!
//! Only completion is forecast. Under the strict rule neither the fence nor the purge waits for a
//! replay, and if members serve while retraining, both come with the completion or before it.
//! Hospitals are alike and slices are equally large. Loads are left out, since they take at most
//! a tenth of the slices from erasures. `tests/forecast.rs` holds all this against the whole
//! scheduler.

mod reprieves;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_protocol::Layout;

use self::reprieves::Reprieves;
use crate::placement::Placement;
use crate::train::replay_queue::{PendingId, ReplayQueue};

/// The least share serving is found to within one part in this many of the time that requests span.
const SAMPLES: usize = 4096;

/// Exactly the share needed is enough, however it is rounded.
const ROUNDING: f64 = 1e-9;

/// A federation, its training speed and its requests.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many hospitals.
    pub hospitals: u32,
    /// How each divides its patients.
    pub layout: Layout,
    /// Whether the members serve over a base. A shard is then whole or out of service, whereas
    /// without one it serves from its last clean checkpoint.
    pub has_base: bool,
    /// For how long after a request a member that saw its patient may serve while it is retrained.
    /// Zero is the strict rule, which also holds wherever there is no base.
    pub serve_while_retraining_hours: f64,
    /// How many shards each hospital trains at once, on however many machines.
    pub cores: u32,
    /// How long one core takes to train all of a hospital's records.
    pub full_retrain_hours: f64,
    /// How long it takes only to read them. A run that resumes reads the earlier slices first.
    pub full_read_hours: f64,
    /// Whether a slice's training grows with all the slices that it draws on, as it does if every
    /// step is a pass over them. Otherwise all slices take equally long.
    pub slices_grow: bool,
    /// How many hospitals hold a patient, on average.
    pub hospitals_a_patient: f64,
    /// Requests to the whole federation, at random moments.
    pub requests_a_day: f64,
    /// For how long they come. The forecast runs on until all are complete.
    pub days: f64,
    /// Further requests, half way through.
    pub storm_requests: u32,
    /// Over how long those come.
    pub storm_hours: f64,
    /// The share of the members' data with less of which a site refuses predictions.
    pub serving_needed: f64,
    /// The same seed gives the same requests.
    pub seed: u64,
}

/// How a [`Scenario`] turned out. Its shares are of the members' data, and leave out any base.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// The median wait from request to completion at every holder.
    pub median_wait_hours: f64,
    /// The wait that 99% of requests stay within.
    pub p99_wait_hours: f64,
    /// The longest wait.
    pub longest_wait_hours: f64,
    /// The share that was serving, on average while requests came. Over a base, this is how much of
    /// the time a member served.
    pub mean_serving: f64,
    /// The least share that was serving at any moment.
    pub least_serving: f64,
    /// The least share of its own that any one hospital served at any moment.
    pub least_serving_at_a_hospital: f64,
    /// The share of the time for which less than the share needed was serving, over all hospitals.
    pub time_short: f64,
    /// The same for one hospital's own members, on average.
    pub time_short_at_a_hospital: f64,
    /// All the slices that were trained, in full retrains.
    pub replayed: f64,
}

/// One request of a [`Scenario`].
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// When it comes.
    pub hour: f64,
    /// Where each of its holders has the patient.
    pub at: Placement,
    first_holder: u32,
    holders: u32,
}

/// What all the hospitals add to.
struct Totals {
    /// By request.
    waits_hours: Vec<f64>,
    /// For each sample of time, the sum of the fewest slices that each hospital served in it.
    served: Vec<u64>,
    /// For each sample of time, the slices that were out of service at its first moment.
    unserved_at_start: Vec<u64>,
    /// How long hospitals had less than the share needed of their own, summed.
    short_hours: f64,
    least_served_at_a_hospital: u64,
    /// How long slices were out of service while requests came, summed.
    unserved_hours: f64,
    slices_trained: u64,
}

impl Scenario {
    /// The consortium that Tamsin was made for, with a model that takes one core three days.
    pub const CONSORTIUM: Self = Self {
        hospitals: 40,
        layout: Layout {
            shards: 20,
            slices: 50,
        },
        has_base: true,
        serve_while_retraining_hours: 0.0,
        cores: 1,
        full_retrain_hours: 72.0,
        full_read_hours: 0.0,
        slices_grow: false,
        hospitals_a_patient: 1.3,
        requests_a_day: 2000.0,
        days: 14.0,
        storm_requests: 5000,
        storm_hours: 1.0,
        serving_needed: 0.0,
        seed: 0,
    };

    /// Simulates it.
    pub fn forecast(&self) -> Forecast {
        let requests = self.requests();
        let mut arrivals = vec![VecDeque::new(); self.hospitals as usize];
        for (pending_id, request) in (0..).zip(&requests) {
            for holder in (request.first_holder..).take(request.holders as usize) {
                arrivals[(holder % self.hospitals) as usize].push_back(pending_id);
            }
        }
        let mut totals = Totals {
            waits_hours: vec![0.0; requests.len()],
            served: vec![0; SAMPLES],
            unserved_at_start: vec![0; SAMPLES],
            short_hours: 0.0,
            least_served_at_a_hospital: self.slices(),
            unserved_hours: 0.0,
            slices_trained: 0,
        };
        for arrivals in arrivals {
            self.run_hospital(arrivals, &requests, &mut totals);
        }

        totals.waits_hours.sort_by(f64::total_cmp);
        let wait = |share: f64| {
            let rank = (share * requests.len() as f64).ceil() as usize;
            *(totals.waits_hours.get(rank.saturating_sub(1))).unwrap_or(&0.0)
        };
        let slices = self.slices() as f64;
        let all_slices = slices * f64::from(self.hospitals);
        let is_short = |unserved: &&u64| self.is_short(**unserved as f64 / all_slices);
        let samples_short = totals.unserved_at_start.iter().filter(is_short).count();
        Forecast {
            median_wait_hours: wait(0.5),
            p99_wait_hours: wait(0.99),
            longest_wait_hours: wait(1.0),
            mean_serving: 1.0 - totals.unserved_hours / (all_slices * self.span_hours()),
            least_serving: *totals.served.iter().min().unwrap_or(&0) as f64 / all_slices,
            least_serving_at_a_hospital: totals.least_served_at_a_hospital as f64 / slices,
            time_short: samples_short as f64 / SAMPLES as f64,
            time_short_at_a_hospital: totals.short_hours
                / (f64::from(self.hospitals) * self.span_hours()),
            replayed: totals.slices_trained as f64 / all_slices,
        }
    }

    /// Its requests, in order of time.
    pub fn requests(&self) -> Vec<Request> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let mut unit = move || (random.next_u64() >> 11) as f64 / (1u64 << 53) as f64;
        let mut hours: Vec<f64> = (0..(self.requests_a_day * self.days) as u64)
            .map(|_| unit() * 24.0 * self.days)
            .collect();
        hours
            .extend((0..self.storm_requests).map(|_| 12.0 * self.days + unit() * self.storm_hours));
        hours.sort_by(f64::total_cmp);
        let request = |hour| {
            let mut below = |bound: u32| (unit() * f64::from(bound)) as u32;
            Request {
                hour,
                at: Placement {
                    shard: below(self.layout.shards),
                    slice: below(self.layout.slices),
                },
                first_holder: below(self.hospitals),
                holders: ((self.hospitals_a_patient + unit()) as u32).clamp(1, self.hospitals),
            }
        };
        hours.into_iter().map(request).collect()
    }

    /// How long the learner trains on a slice, once it has been read.
    pub fn training_hours(&self, slice: u32) -> f64 {
        let mean = self.full_retrain_hours / self.slices() as f64;
        let growth = f64::from(2 * (slice + 1)) / f64::from(self.layout.slices + 1);
        if self.slices_grow {
            mean * growth
        } else {
            mean
        }
    }

    /// Whether a site refuses predictions while this share is out of service.
    fn is_short(&self, unserved: f64) -> bool {
        unserved > 1.0 - self.serving_needed + ROUNDING
    }

    /// For how long requests come.
    fn span_hours(&self) -> f64 {
        (24.0 * self.days).max(12.0 * self.days + self.storm_hours)
    }

    /// A hospital's slices.
    fn slices(&self) -> u64 {
        u64::from(self.layout.shards) * u64::from(self.layout.slices)
    }

    /// How many of a shard's slices are in service.
    fn served(&self, queue: &ReplayQueue, reprieves: &Reprieves, shard: u32) -> u64 {
        let kept = match reprieves.has_member(shard) {
            true => self.layout.slices,
            false => queue.kept(shard),
        };
        u64::from(kept) * u64::from(!self.has_base || kept == self.layout.slices)
    }

    fn run_hospital(
        &self,
        mut arrivals: VecDeque<PendingId>,
        requests: &[Request],
        totals: &mut Totals,
    ) {
        let request = |pending_id: PendingId| requests[pending_id as usize];
        let mut queue = ReplayQueue::new(self.layout, |_| self.layout.slices);
        let mut cores = Cores::new(self);
        let mut service = Service::new(self);
        let mut reprieves = Reprieves::new(self, requests);
        loop {
            let ending = reprieves
                .next_end()
                .filter(|&(hour, _)| hour < cores.next_end());
            let next_hour = ending.map_or(cores.next_end(), |(hour, _)| hour);
            let arrival = arrivals.pop_front_if(|&mut id| request(id).hour <= next_hour);
            let event = arrival
                .map(request)
                .map(|new| (new.hour, new.at.shard))
                .or(ending);
            let Some((now, shard)) = event.or_else(|| cores.end()) else {
                break;
            };
            let before = self.served(&queue, &reprieves, shard);
            let mut retrained = Vec::new();
            if let Some(pending_id) = arrival {
                reprieves.roll_back(&mut queue, pending_id);
                queue.await_replay(request(pending_id).at, pending_id);
            } else if ending.is_some() {
                reprieves.end_oldest(&mut queue, shard);
            } else {
                let trained = queue.finish(shard);
                cores.is_carried[shard as usize] = trained.continues;
                totals.slices_trained += 1;
                if !trained.cleared.is_empty() {
                    reprieves.replace_member(shard);
                }
                retrained = trained.cleared;
            }
            for pending_id in retrained.into_iter().chain(reprieves.take_fenced()) {
                let wait = &mut totals.waits_hours[pending_id as usize];
                *wait = wait.max(now - request(pending_id).hour);
            }
            let served = service.served + self.served(&queue, &reprieves, shard) - before;
            service.change(now, served, totals);
            cores.fill(&mut queue, now);
        }
        std::iter::zip(&mut totals.served, service.least).for_each(|(sum, least)| *sum += least);
    }
}

/// The slices that one hospital is training.
struct Cores<'a> {
    scenario: &'a Scenario,
    /// When each ends, and its shard.
    ends: BinaryHeap<Reverse<(Duration, u32)>>,
    /// By shard, whether its run has the earlier slices in memory.
    is_carried: Vec<bool>,
}

impl<'a> Cores<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            ends: BinaryHeap::new(),
            is_carried: vec![false; scenario.layout.shards as usize],
        }
    }

    fn next_end(&self) -> f64 {
        (self.ends.peek()).map_or(f64::INFINITY, |Reverse((end, _))| hours(*end))
    }

    fn end(&mut self) -> Option<(f64, u32)> {
        (self.ends.pop()).map(|Reverse((end, shard))| (hours(end), shard))
    }

    /// Gives the free cores what the queue has for them.
    fn fill(&mut self, queue: &mut ReplayQueue, now: f64) {
        let scenario = self.scenario;
        while self.ends.len() < scenario.cores as usize
            && let Some(Placement { shard, slice }) = queue.begin(true, |_| true)
        {
            let unread = if self.is_carried[shard as usize] {
                1
            } else {
                slice + 1
            };
            let reading = scenario.full_read_hours * f64::from(unread) / scenario.slices() as f64;
            let end = 3600.0 * (now + reading + scenario.training_hours(slice));
            let end = Duration::try_from_secs_f64(end).unwrap_or(Duration::MAX);
            self.ends.push(Reverse((end, shard)));
        }
    }
}

/// How many slices one hospital has in service, as time goes by.
struct Service {
    scenario: Scenario,
    all: u64,
    served: u64,
    since_hour: f64,
    span_hours: f64,
    /// By sample of time.
    least: Vec<u64>,
}

impl Service {
    fn new(scenario: &Scenario) -> Self {
        let all = scenario.slices();
        Self {
            scenario: *scenario,
            all,
            served: all,
            since_hour: 0.0,
            span_hours: scenario.span_hours(),
            least: vec![all; SAMPLES],
        }
    }

    fn change(&mut self, now: f64, served: u64, totals: &mut Totals) {
        let now = now.clamp(self.since_hour, self.span_hours);
        let sample = |hour| ((hour / self.span_hours * SAMPLES as f64) as usize).min(SAMPLES - 1);
        let (last, this) = (sample(self.since_hour), sample(now));
        self.least[last + 1..this + 1].fill(self.served);
        self.least[this] = self.least[this].min(served);
        let (unserved, hours) = (self.all - self.served, now - self.since_hour);
        totals.unserved_hours += unserved as f64 * hours;
        let samples = &mut totals.unserved_at_start[last + 1..this + 1];
        samples.iter_mut().for_each(|sum| *sum += unserved);
        if self.scenario.is_short(unserved as f64 / self.all as f64) {
            totals.short_hours += hours;
        }
        totals.least_served_at_a_hospital = totals.least_served_at_a_hospital.min(served);
        (self.served, self.since_hour) = (served, now);
    }
}

fn hours(time: Duration) -> f64 {
    time.as_secs_f64() / 3600.0
}
