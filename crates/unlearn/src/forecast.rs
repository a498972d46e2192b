//! What erasures will cost a model that is too slow to try them on: the production [`ReplayQueue`]
//! on simulated time.
//!
//! Hospitals are alike, slices are equal, and a slice costs its share of a full retrain and nothing
//! else. Loads are left out, since they hold an erasure up by one slice at most.

use std::collections::VecDeque;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use serde::Serialize;
use tamsin_protocol::Layout;

use crate::placement::Placement;
use crate::train::replay_queue::{PendingId, ReplayQueue};

/// The least share of data serving is found to within one part in this many of the time that
/// requests span.
const SAMPLES: usize = 4096;

/// A federation, its training speed and its requests.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Scenario {
    /// How many hospitals.
    pub hospitals: u32,
    /// How each divides its patients.
    pub layout: Layout,
    /// How many shards each trains at once.
    pub threads: u32,
    /// How long each takes to train all its records, with all its threads busy.
    pub full_retrain_hours: f64,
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
    /// The same seed gives the same requests.
    pub seed: u64,
}

/// How a [`Scenario`] turned out.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Forecast {
    /// The median wait from request to completion at every holder.
    pub median_wait_hours: f64,
    /// The wait that 99% of requests stay within.
    pub p99_wait_hours: f64,
    /// The longest wait.
    pub longest_wait_hours: f64,
    /// The least share of the federation's data that was serving at any moment.
    pub least_serving: f64,
    /// The least share of its own data that any one hospital served at any moment.
    pub least_serving_at_a_hospital: f64,
    /// All the training, in full retrains.
    pub replayed: f64,
    /// The most times that any one shard was replayed.
    pub most_replays: u32,
}

/// One request, as one of its holders sees it.
struct Arrival {
    hour: f64,
    pending_id: PendingId,
    at: Placement,
}

/// What all the hospitals add to.
struct Totals {
    /// By request.
    waits_hours: Vec<f64>,
    /// For each sample of time, the sum of the fewest slices that each hospital served in it.
    served: Vec<u64>,
    least_served_at_a_hospital: u64,
    slices_trained: u64,
    most_replays: u32,
}

impl Scenario {
    /// Simulates it.
    pub fn forecast(&self) -> Forecast {
        let (hours, arrivals) = self.requests();
        let mut totals = Totals {
            waits_hours: vec![0.0; hours.len()],
            served: vec![0; SAMPLES],
            least_served_at_a_hospital: self.slices(),
            slices_trained: 0,
            most_replays: 0,
        };
        arrivals
            .into_iter()
            .for_each(|arrivals| self.run_hospital(arrivals, &hours, &mut totals));
        let Totals {
            mut waits_hours,
            served,
            least_served_at_a_hospital,
            slices_trained,
            most_replays,
        } = totals;
        waits_hours.sort_by(f64::total_cmp);
        let wait = |share: f64| {
            let rank = (share * waits_hours.len() as f64).ceil() as usize;
            waits_hours
                .get(rank.saturating_sub(1))
                .copied()
                .unwrap_or(0.0)
        };
        let all_slices = self.slices() as f64 * f64::from(self.hospitals);
        Forecast {
            median_wait_hours: wait(0.5),
            p99_wait_hours: wait(0.99),
            longest_wait_hours: wait(1.0),
            least_serving: served.into_iter().min().unwrap_or(0) as f64 / all_slices,
            least_serving_at_a_hospital: least_served_at_a_hospital as f64 / self.slices() as f64,
            replayed: slices_trained as f64 / all_slices,
            most_replays,
        }
    }

    /// A hospital's slices.
    fn slices(&self) -> u64 {
        u64::from(self.layout.shards) * u64::from(self.layout.slices)
    }

    /// When each request comes, in order, and what each hospital sees of them.
    fn requests(&self) -> (Vec<f64>, Vec<VecDeque<Arrival>>) {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let mut unit = move || (random.next_u64() >> 11) as f64 / (1u64 << 53) as f64;
        let mut hours: Vec<f64> = (0..(self.requests_a_day * self.days) as u64)
            .map(|_| unit() * 24.0 * self.days)
            .collect();
        hours
            .extend((0..self.storm_requests).map(|_| 12.0 * self.days + unit() * self.storm_hours));
        hours.sort_by(f64::total_cmp);
        let mut arrivals: Vec<_> = (0..self.hospitals).map(|_| VecDeque::new()).collect();
        for (pending_id, &hour) in (0..).zip(&hours) {
            let mut below = |bound: u32| (unit() * f64::from(bound)) as u32;
            let at = Placement {
                shard: below(self.layout.shards),
                slice: below(self.layout.slices),
            };
            let first = below(self.hospitals);
            let holders = ((self.hospitals_a_patient + unit()) as u32).clamp(1, self.hospitals);
            for holder in first..first + holders {
                arrivals[(holder % self.hospitals) as usize].push_back(Arrival {
                    hour,
                    pending_id,
                    at,
                });
            }
        }
        (hours, arrivals)
    }

    fn run_hospital(&self, mut arrivals: VecDeque<Arrival>, hours: &[f64], totals: &mut Totals) {
        let slice_hours = self.full_retrain_hours * f64::from(self.threads) / self.slices() as f64;
        let sample_hours =
            (24.0 * self.days).max(12.0 * self.days + self.storm_hours) / SAMPLES as f64;
        let mut replay_queue = ReplayQueue::new(self.layout, |_| self.layout.slices);
        // Slices take equally long, so they end in the order in which they began.
        let mut training = VecDeque::<(f64, u32)>::new();
        let (mut served, mut sample) = (self.slices(), 0);
        let mut least_served = vec![served; SAMPLES];
        loop {
            let next_end = training.front().map_or(f64::INFINITY, |&(hour, _)| hour);
            let arrival = arrivals.pop_front_if(|arrival| arrival.hour <= next_end);
            let event = arrival
                .as_ref()
                .map(|arrival| (arrival.hour, arrival.at.shard));
            let Some((now, shard)) = event.or_else(|| training.pop_front()) else {
                break;
            };
            let (sampled, kept) = (sample, replay_queue.kept(shard));
            sample = ((now / sample_hours) as usize).min(SAMPLES - 1);
            least_served[sampled + 1..sample + 1].fill(served);
            if let Some(Arrival { pending_id, at, .. }) = arrival {
                replay_queue.roll_back(at);
                replay_queue.await_replay(at, pending_id);
            } else {
                let trained = replay_queue.finish(shard);
                totals.slices_trained += 1;
                for pending_id in trained
                    .cleared
                    .into_iter()
                    .map(|pending_id| pending_id as usize)
                {
                    totals.waits_hours[pending_id] =
                        totals.waits_hours[pending_id].max(now - hours[pending_id]);
                }
            }
            served = served + u64::from(replay_queue.kept(shard)) - u64::from(kept);
            least_served[sample] = least_served[sample].min(served);
            totals.least_served_at_a_hospital = totals.least_served_at_a_hospital.min(served);
            while training.len() < self.threads as usize
                && let Some(at) = replay_queue.begin(true, |_| true)
            {
                training.push_back((now + slice_hours, at.shard));
            }
        }
        totals
            .served
            .iter_mut()
            .zip(least_served)
            .for_each(|(sum, least)| *sum += least);
        totals.most_replays = (0..self.layout.shards)
            .map(|shard| replay_queue.replays(shard))
            .fold(totals.most_replays, u32::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow_model(shards: u32, slices: u32) -> Scenario {
        Scenario {
            hospitals: 40,
            layout: Layout { shards, slices },
            threads: 1,
            full_retrain_hours: 72.0,
            hospitals_a_patient: 1.3,
            requests_a_day: 2000.0,
            days: 14.0,
            storm_requests: 5000,
            storm_hours: 1.0,
            seed: 1,
        }
    }

    #[test]
    fn a_lone_request_waits_for_the_slices_from_its_own_on() {
        let lone = Scenario {
            hospitals: 1,
            requests_a_day: 0.0,
            storm_requests: 1,
            ..slow_model(2, 4)
        }
        .forecast();
        assert!([1.0, 2.0, 3.0, 4.0].contains(&(8.0 * lone.replayed)));
        assert!((lone.longest_wait_hours - 72.0 * lone.replayed).abs() < 1e-9);
        assert_eq!(
            (lone.least_serving, lone.most_replays),
            (1.0 - lone.replayed, 1)
        );
    }

    #[test]
    fn a_flood_into_one_shard_starves_nobody() {
        let flood = Scenario {
            hospitals: 1,
            ..slow_model(1, 50)
        }
        .forecast();
        assert!(flood.longest_wait_hours <= 2.0 * 72.0, "{flood:?}");
    }

    #[test]
    fn small_shards_bear_a_three_day_model_and_large_ones_do_not() {
        let (small, large) = (slow_model(250, 4).forecast(), slow_model(20, 50).forecast());
        assert!(
            small.longest_wait_hours < 30.0 && small.least_serving_at_a_hospital > 0.6,
            "{small:?}"
        );
        assert!(
            large.longest_wait_hours > 60.0 && large.least_serving < 0.2,
            "{large:?}"
        );
    }
}
