//! Tries layouts on more and more cores, and picks among them.

use rayon::prelude::*;
use tamsin_protocol::Layout;
use tamsin_unlearn::{Forecast, Scenario};

use super::accuracy::{self, COST_MAX, SLICES};
use super::{Args, Choice, Learner, Plan, RECORDS_A_PATIENT, Weight, hours};
use crate::progress;

/// The sizes of shard that are tried, in records.
const SHARD_RECORDS: [u64; 6] = [300_000, 75_000, 15_000, 3000, 2000, 1200];
/// Tried as well without a base, for floods of requests. Over one, they would weigh nothing.
const TINY_SHARD_RECORDS: [u64; 3] = [300, 100, 40];

impl Args {
    pub(super) fn plan(&self) -> Plan {
        let (choices, on_most_cores): (Vec<Choice>, Vec<Choice>) = match self.learner {
            Learner::Ridge => {
                let on = |cores| self.subtract(cores);
                [self.on_fewest_and_most(Layout::BASE, on)]
                    .into_iter()
                    .unzip()
            }
            _ => self.replaying(),
        };
        // Keeping the promise of accuracy comes first; then the fewest cores; then the most
        // weight for the members; then the largest shards. Over a base, every layout loses nearly
        // all that the members add at the worst moment, so the cost is only a yes or a no.
        let excess = |choice: &Choice| match (choice.auroc_cost, choice.weight) {
            (Some(cost), _) if cost <= COST_MAX => 0.0,
            (Some(cost), None) => cost,
            _ => f64::INFINITY,
        };
        let mean_weight = |choice: &Choice| choice.weight.map_or(0.0, |weight| weight.mean);
        let recommended = (choices.iter().copied().filter(|it| it.keeps_up)).min_by(|a, b| {
            (excess(a).total_cmp(&excess(b)))
                .then(a.cores.cmp(&b.cores))
                .then(mean_weight(b).total_cmp(&mean_weight(a)))
        });
        let most_for_members = (on_most_cores.into_iter())
            .filter(|it| it.keeps_up && it.weight.is_some())
            .max_by(|a, b| mean_weight(a).total_cmp(&mean_weight(b)));
        Plan {
            choices,
            recommended,
            meets_both_promises: recommended
                .map_or(Some(false), |it| Some(it.auroc_cost? <= COST_MAX)),
            most_for_members,
        }
    }

    /// Only the erased patients' own records are fed to the learner. At worst the storm comes all
    /// at once.
    fn subtract(&self, cores: u32) -> Choice {
        let holders = f64::from(self.hospitals_a_patient).min(self.sites.into());
        let share = holders * RECORDS_A_PATIENT as f64 / self.records as f64;
        let request_hours = share * self.core_hours() / f64::from(cores);
        let longest_wait_hours = (self.storm + 1) as f64 * request_hours;
        Choice {
            layout: Layout::BASE,
            cores,
            machines: cores.div_ceil(self.cores_a_machine),
            keeps_up: longest_wait_hours <= self.deadline_hours()
                && self.requests_a_day as f64 * request_hours < 24.0,
            longest_wait_hours,
            mean_serving: None,
            least_serving: None,
            weight: None,
            auroc_cost: Some(accuracy::RIDGE_COST),
            storm_loss: None,
        }
    }

    /// From the largest shards to the smallest.
    fn replaying(&self) -> (Vec<Choice>, Vec<Choice>) {
        let tiny = TINY_SHARD_RECORDS
            .iter()
            .filter(|_| self.blending().is_none());
        let mut layouts = Vec::new();
        for &records in SHARD_RECORDS.iter().chain(tiny) {
            let shards = (self.site_records() / records).try_into().unwrap_or(0);
            for layout in SLICES.map(|slices| Layout { shards, slices }) {
                // Slices with less than a patient each would only cost disk.
                if layout.is_possible() && records / u64::from(layout.slices) >= RECORDS_A_PATIENT {
                    layouts.push((layout, records));
                }
            }
        }
        let bar = progress::bar("layouts", Some(layouts.len() as u64));
        let choose = |(layout, records)| {
            self.on_fewest_and_most(layout, |cores| self.replay(layout, records, cores))
        };
        let choices = layouts.into_par_iter().map(choose);
        choices.inspect(|_| bar.inc(1)).unzip()
    }

    /// A layout on the fewest cores that keep up, found by doubling, and on the most that it can
    /// use.
    fn on_fewest_and_most(&self, layout: Layout, on: impl Fn(u32) -> Choice) -> (Choice, Choice) {
        // A shard trains on one core.
        let most = on(layout.shards.min(self.max_cores));
        let fewer = (0..).map(|doublings| 1 << doublings);
        let fewer = fewer.take_while(|&cores| most.keeps_up && cores < most.cores);
        (fewer.map(on).find(|it| it.keeps_up).unwrap_or(most), most)
    }

    fn replay(&self, layout: Layout, shard_records: u64, cores: u32) -> Choice {
        let forecast = self.forecast(layout, cores);
        let is_on_time = forecast.longest_wait_hours <= self.deadline_hours();
        let alone = Choice {
            layout,
            cores,
            machines: cores.div_ceil(self.cores_a_machine),
            keeps_up: is_on_time && forecast.least_serving >= self.min_serving.into(),
            longest_wait_hours: forecast.longest_wait_hours,
            mean_serving: Some(forecast.mean_serving),
            least_serving: Some(forecast.least_serving),
            weight: None,
            auroc_cost: match self.learner {
                Learner::Mlp => accuracy::mlp_alone(shard_records, layout.slices),
                Learner::Other => None,
                Learner::Ridge | Learner::RidgeEverySlice => Some(accuracy::RIDGE_COST),
            },
            storm_loss: None,
        };
        let Some(blending) = self.blending() else {
            return alone;
        };
        let records = self.site_records() / u64::from(layout.shards);
        let settled = blending.weight * blending.standing(records);
        let least_serving = if blending.shared {
            forecast.least_serving
        } else {
            forecast.least_serving_at_a_hospital
        };
        let (mean, least) = (settled * forecast.mean_serving, settled * least_serving);
        // Pooled, the members would have their full weight.
        let lost_from = |weight| {
            let left = |weight| accuracy::gain_left(blending, weight);
            Some(self.members_add()? * (left(weight) - left(least)))
        };
        Choice {
            keeps_up: is_on_time,
            least_serving: Some(least_serving),
            weight: Some(Weight {
                settled,
                mean,
                least,
            }),
            auroc_cost: lost_from(blending.weight),
            storm_loss: lost_from(settled),
            ..alone
        }
    }

    fn forecast(&self, layout: Layout, cores: u32) -> Forecast {
        let scenario = Scenario {
            hospitals: self.sites,
            layout,
            has_base: self.blending().is_some(),
            cores,
            full_retrain_hours: self.core_hours(),
            full_read_hours: hours(self.full_read),
            slices_grow: self.slices_grow,
            hospitals_a_patient: self.hospitals_a_patient.into(),
            requests_a_day: self.requests_a_day as f64,
            storm_requests: self.storm as u32,
            ..Scenario::CONSORTIUM
        };
        scenario.forecast()
    }
}
