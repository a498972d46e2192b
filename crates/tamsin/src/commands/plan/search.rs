//! Tries layouts on more and more cores, and picks among them.

use rayon::prelude::*;
use tamsin_protocol::Layout;
use tamsin_unlearn::{Forecast, Scenario};

use super::accuracy::{self, COST_MAX, SLICES};
use super::gaps::Gap;
use super::{Args, Choice, Learner, Plan, RECORDS_A_PATIENT, Weight, hours};
use crate::progress;

/// The sizes of shard that are tried, in records.
const SHARD_RECORDS: [u64; 7] = [300_000, 150_000, 75_000, 15_000, 3000, 2000, 1200];
/// Tried as well without a base, for floods of requests. Over one, they would weigh nothing.
const TINY_SHARD_RECORDS: [u64; 3] = [300, 100, 40];

/// Layouts are compared on this many hospitals at most. One that is chosen is then tried on all.
const SAMPLED_HOSPITALS: u32 = 40;
/// Real waits have been up to 15% longer than their forecast, so members may serve for this much longer.
const SERVING_MARGIN: f64 = 1.25;

/// What is simulated, apart from the cores.
#[derive(Clone, Copy)]
struct Trial {
    layout: Layout,
    hospitals: u32,
    is_strict: bool,
}

impl Args {
    pub(super) fn plan(&self) -> Plan {
        let layouts = self.layouts();
        let bar = progress::bar("layouts", Some(layouts.len() as u64));
        let on_fewest_and_most = |layout| {
            self.on_fewest_and_most(Trial {
                layout,
                hospitals: self.sites.min(SAMPLED_HOSPITALS),
                is_strict: true,
            })
        };
        let tried = layouts.into_par_iter().map(on_fewest_and_most);
        let (mut choices, mut on_most_cores): (Vec<Choice>, Vec<Choice>) =
            tried.inspect(|_| bar.inc(1)).unzip();

        // Keeping the promise of accuracy comes first; then the fewest cores; then the most
        // weight for the members; then the largest shards. Over a base, every layout loses nearly
        // all that the members add at the worst moment, so the cost is only a yes or a no.
        let excess = |choice: &Choice| match (choice.auroc_cost, choice.weight) {
            (Some(cost), _) if cost <= COST_MAX => 0.0,
            (Some(cost), None) => cost,
            _ => f64::INFINITY,
        };
        let mean_weight = |choice: &Choice| choice.weight.map_or(0.0, |weight| weight.mean);
        let strict = self.best(&mut choices, |choice| {
            [excess(choice), choice.cores.into(), -mean_weight(choice)]
        });
        on_most_cores.retain(|choice| choice.weight.is_some());
        let most_for_members = self.best(&mut on_most_cores, |choice| [-mean_weight(choice)]);
        let serving_while_retraining = self.best_while_retraining(&choices);

        let cost = |choice: Option<Choice>| {
            choice
                .and_then(|choice| choice.auroc_cost)
                .unwrap_or(f64::INFINITY)
        };
        let recommended = if cost(strict) > COST_MAX.max(cost(serving_while_retraining)) {
            serving_while_retraining
        } else {
            strict
        };
        Plan {
            choices,
            strict,
            serving_while_retraining,
            recommended,
            recommended_flags: recommended.map(|choice| self.flags(choice)),
            meets_both_promises: recommended
                .map_or(Some(false), |choice| Some(choice.auroc_cost? <= COST_MAX)),
            most_for_members,
        }
    }

    /// The first of the lowest `rank` among those that keep up at all hospitals.
    fn best<const N: usize>(
        &self,
        choices: &mut [Choice],
        rank: impl Fn(&Choice) -> [f64; N],
    ) -> Option<Choice> {
        loop {
            let keeping_up = choices.iter_mut().filter(|choice| choice.keeps_up);
            let best = keeping_up
                .reduce(|best, next| if rank(next) < rank(best) { next } else { best })?;
            if best.hospitals_simulated == self.sites {
                return Some(*best);
            }
            *best = self.at_all_hospitals(best, true);
        }
    }

    /// Members then always serve, so only the layout's own gap costs accuracy. Of the layouts that
    /// keep up, it takes the one with the least.
    fn best_while_retraining(&self, strict: &[Choice]) -> Option<Choice> {
        let with_gap = |choice: &Choice| Some((choice.measured_gap?.worst(), *choice));
        // No erasure completes sooner than under the strict rule.
        let keeping_up = strict.iter().filter(|choice| choice.keeps_up);
        let mut ranked: Vec<_> = keeping_up.filter_map(with_gap).collect();
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut tried = ranked
            .iter()
            .map(|(_, choice)| self.at_all_hospitals(choice, false));
        tried.find(|choice| choice.keeps_up)
    }

    /// A choice's layout on its cores, or on twice as many until it keeps up.
    fn at_all_hospitals(&self, choice: &Choice, is_strict: bool) -> Choice {
        let trial = Trial {
            layout: choice.layout,
            hospitals: self.sites,
            is_strict,
        };
        let (mut tried, most) = (self.on(trial, choice.cores), self.most_cores(trial.layout));
        while !tried.keeps_up && tried.cores < most {
            tried = self.on(trial, most.min(tried.cores.saturating_mul(2)));
        }
        tried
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
            share_refused: 0.0,
            weight: None,
            auroc_cost: Some(accuracy::RIDGE_COST),
            storm_loss: None,
            measured_gap: None,
            serve_while_retraining_hours: 0.0,
            hospitals_simulated: self.sites,
        }
    }

    /// From the largest shards to the smallest.
    fn layouts(&self) -> Vec<Layout> {
        if self.learner == Learner::Ridge {
            return vec![Layout::BASE];
        }
        if self.learner == Learner::Trees {
            return vec![tamsin_learn::default_layout("trees")];
        }
        let mut layouts = Vec::new();
        for (shards, records) in self.shard_sizes() {
            for layout in SLICES.map(|slices| Layout { shards, slices }) {
                // Slices with less than a patient each would only cost disk.
                let has_patients = records / u64::from(layout.slices) >= RECORDS_A_PATIENT;
                if layout.is_possible() && has_patients && !layouts.contains(&layout) {
                    layouts.push(layout);
                }
            }
        }
        layouts
    }

    /// Each number of shards that is tried, and the records that a shard then has at least.
    fn shard_sizes(&self) -> impl Iterator<Item = (u32, u64)> {
        let tiny = TINY_SHARD_RECORDS
            .into_iter()
            .filter(|_| self.blending().is_none());
        let shards = |records: u64| (self.site_records() / records).try_into().unwrap_or(0);
        let sizes = SHARD_RECORDS.into_iter().chain(tiny);
        sizes.map(move |records| (shards(records), records))
    }

    fn most_cores(&self, layout: Layout) -> u32 {
        self.max_cores
            .min(layout.shards.saturating_mul(self.cores_a_shard))
    }

    /// A layout on the fewest cores that keep up, found by doubling, and on the most that it can
    /// use.
    fn on_fewest_and_most(&self, trial: Trial) -> (Choice, Choice) {
        let most = self.on(trial, self.most_cores(trial.layout));
        let fewer = (0..u32::BITS).map(|doublings| 1 << doublings);
        let fewer = fewer.take_while(|&cores| most.keeps_up && cores < most.cores);
        let mut tried = fewer.map(|cores| self.on(trial, cores));
        (tried.find(|choice| choice.keeps_up).unwrap_or(most), most)
    }

    fn on(&self, trial: Trial, cores: u32) -> Choice {
        match self.learner {
            Learner::Ridge => self.subtract(cores),
            _ => self.replay(trial, cores),
        }
    }

    fn replay(&self, trial: Trial, cores: u32) -> Choice {
        let (layout, forecast) = (trial.layout, self.forecast(trial, cores));
        let is_on_time = forecast.longest_wait_hours <= self.deadline_hours();
        let alone = Choice {
            layout,
            cores,
            machines: cores.div_ceil(self.cores_a_machine),
            keeps_up: is_on_time && forecast.least_serving >= self.min_serving.into(),
            longest_wait_hours: forecast.longest_wait_hours,
            mean_serving: Some(forecast.mean_serving),
            least_serving: Some(forecast.least_serving),
            share_refused: self.members().share_refused(&forecast),
            weight: None,
            auroc_cost: match self.learner {
                Learner::Mlp => self
                    .shard_sizes()
                    .filter(|&(shards, _)| shards == layout.shards)
                    .find_map(|(_, records)| accuracy::mlp_alone(records, layout.slices)),
                Learner::Trees | Learner::Other => None,
                Learner::Ridge | Learner::RidgeEverySlice => Some(accuracy::RIDGE_COST),
            },
            storm_loss: None,
            measured_gap: None,
            serve_while_retraining_hours: 0.0,
            hospitals_simulated: trial.hospitals,
        };
        let Some(blending) = self.blending() else {
            return alone;
        };
        let records = self.site_records() / u64::from(layout.shards);
        let gap = Gap::nearest(self.sites, records, layout.slices, blending.shared);
        let settled = if trial.is_strict {
            blending.settled_share(records)
        } else {
            gap.weight
        };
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
        let over_a_base = Choice {
            keeps_up: is_on_time,
            least_serving: Some(least_serving),
            weight: Some(Weight {
                settled,
                mean,
                least,
            }),
            auroc_cost: lost_from(blending.weight),
            storm_loss: lost_from(settled),
            measured_gap: Some(gap).filter(|_| self.learner != Learner::Trees),
            ..alone
        };
        if trial.is_strict {
            return over_a_base;
        }
        let needed_hours = SERVING_MARGIN * forecast.longest_wait_hours;
        let scaled = |points: f64| points * gap.worst_share();
        Choice {
            keeps_up: needed_hours <= self.deadline_hours() && least_serving == 1.0,
            auroc_cost: Some(self.members_add().map_or(gap.worst(), scaled)),
            storm_loss: Some(0.0),
            serve_while_retraining_hours: needed_hours.ceil().max(1.0).min(self.deadline_hours()),
            ..over_a_base
        }
    }

    fn forecast(&self, trial: Trial, cores: u32) -> Forecast {
        let share = f64::from(trial.hospitals) / f64::from(self.sites);
        let cores_a_run = self.cores_a_shard.min(cores / trial.layout.shards).max(1);
        let scenario = Scenario {
            hospitals: trial.hospitals,
            layout: trial.layout,
            has_base: self.blending().is_some(),
            serve_while_retraining_hours: if trial.is_strict {
                let cores = f64::from(cores_a_run * trial.layout.shards);
                self.members().handover_hours(self.core_hours() / cores)
            } else {
                self.deadline_hours()
            },
            cores: cores / cores_a_run,
            full_retrain_hours: self.core_hours() / f64::from(cores_a_run),
            full_read_hours: hours(self.full_read),
            slices_grow: self.slices_grow,
            hospitals_a_patient: self.hospitals_a_patient.into(),
            requests_a_day: self.requests_a_day as f64 * share,
            storm_requests: (self.storm as f64 * share).ceil() as u32,
            serving_needed: self.members().share_needed(trial.layout),
            ..Scenario::CONSORTIUM
        };
        scenario.forecast()
    }
}
