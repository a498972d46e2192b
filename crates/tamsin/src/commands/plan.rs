//! `tamsin plan`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rayon::prelude::*;
use serde::Serialize;
use tamsin_protocol::Layout;
use tamsin_terminal::flags::{count, within};
use tamsin_unlearn::{Forecast, Scenario};

use crate::progress;

/// The accuracy promise: AUROC stays within this many points of the same learner on all records
/// pooled.
const AUROC_COST_MAX: f64 = 1.0;
const SIMULATED_DAYS: f64 = 14.0;
const REQUESTS_MAX: u64 = 200_000;
const RECORDS_A_PATIENT: u64 = 40;

const SLICES: [u32; 3] = [1, 4, 50];
/// `mlp` on real intensive-care records, by records a shard and then by [`SLICES`]; see
/// docs/slow-models.md.
const MLP_POOLED_AUROC: f64 = 82.1;
const MLP_AUROC: [(u64, [f64; 3]); 4] = [
    (75_000, [82.6, 82.3, 82.4]),
    (15_000, [82.2, 82.2, 82.2]),
    (3000, [80.4, 80.2, 79.9]),
    (1200, [78.6, 78.0, 77.6]),
];
/// Its model is the same under any layout; see docs/model-card.md.
const RIDGE_AUROC_COST: f64 = 0.1;
/// Tried as well, for floods of requests.
const UNMEASURED_SHARD_RECORDS: [u64; 3] = [300, 100, 40];

/// Find the layout and the cores with which erasures meet their deadline
///
/// Runs the sites' own scheduler on simulated time, through two weeks of requests and one storm,
/// for a range of layouts. Hospitals are taken to be alike; to plan for one of unusual size, give
/// --sites 1 and its own share of the records and requests.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tamsin plan --full-retrain 3days\n  \
    tamsin plan --learner mlp --records 500M --sites 400 --speed 2000 --requests-a-day 45k")]
pub struct Args {
    /// Decides what small shards cost in accuracy, and whether erasures are replayed at all
    #[arg(long, default_value = "other")]
    learner: Learner,
    /// Records in the whole federation, such as 12M
    #[arg(long, default_value = "12M", value_parser = count)]
    records: u64,
    /// How many hospitals
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=1000))]
    sites: u32,
    /// Records that one core trains in a second
    #[arg(long, value_name = "RECORDS", required_unless_present = "full_retrain")]
    speed: Option<f64>,
    /// Or else how long one core takes to train one hospital's records, such as 3days
    #[arg(long, value_name = "TIME", conflicts_with = "speed", value_parser = humantime::parse_duration)]
    full_retrain: Option<Duration>,
    /// Erasure requests to the whole federation
    #[arg(long, value_name = "N", default_value = "2000", value_parser = count)]
    requests_a_day: u64,
    /// Further requests, all within one hour
    #[arg(long, value_name = "N", default_value = "5000", value_parser = count)]
    storm: u64,
    /// How many hospitals hold a patient, on average
    #[arg(long, value_name = "N", default_value_t = 1.3, value_parser = within::<1, 6>)]
    hospitals_a_patient: f32,
    /// The longest that an erasure may take
    #[arg(long, value_name = "TIME", default_value = "72h", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// The share of the data that must be serving at every moment
    #[arg(long, value_name = "SHARE", default_value_t = 0.6, value_parser = within::<0, 1>)]
    min_serving: f32,
    /// The most cores that a hospital can train on
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..))]
    max_cores: u8,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Learner {
    /// Subtracts a patient, so nothing is replayed
    Ridge,
    /// A learner that is merged by curvature, but replayed
    RidgeEverySlice,
    /// The small networks that ship with Tamsin
    Mlp,
    /// Your own, whose accuracy has not been measured
    Other,
}

/// A layout, on the fewest cores that keep up, or else on the most that it can use.
#[derive(Clone, Copy, Serialize)]
struct Choice {
    layout: Layout,
    cores: u32,
    /// Whether it meets the deadline with enough of the data serving.
    keeps_up: bool,
    longest_wait_hours: f64,
    least_serving: Option<f64>,
    /// In points below the same learner on all records pooled, where measured.
    auroc_cost: Option<f64>,
}

#[derive(Serialize)]
struct Plan {
    choices: Vec<Choice>,
    recommended: Option<Choice>,
    /// Whether that one keeps up and is accurate enough; null if its accuracy is unknown.
    meets_both_promises: Option<bool>,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.site_records() >= RECORDS_A_PATIENT,
        "each hospital needs {RECORDS_A_PATIENT} records at least"
    );
    ensure!(
        args.core_hours().is_normal() && args.core_hours() > 0.0,
        "the training speed must be above zero"
    );
    ensure!(
        args.requests_a_day.max(args.storm) <= REQUESTS_MAX,
        "at most {REQUESTS_MAX} requests a day, or in a storm"
    );
    let choices = if args.learner == Learner::Ridge {
        vec![args.subtracting()]
    } else {
        args.replaying()
    };
    // Accuracy comes first, as far as the promise goes; then the fewest cores; then the largest
    // shards.
    let excess = |choice: &Choice| {
        choice
            .auroc_cost
            .map_or(f64::INFINITY, |cost| cost.max(AUROC_COST_MAX))
    };
    let able = choices.iter().filter(|choice| choice.keeps_up);
    let recommended = able
        .min_by(|a, b| excess(a).total_cmp(&excess(b)).then(a.cores.cmp(&b.cores)))
        .copied();
    let meets_both_promises = recommended.map_or(Some(false), |it| {
        it.auroc_cost.map(|cost| cost <= AUROC_COST_MAX)
    });
    let plan = Plan {
        choices,
        recommended,
        meets_both_promises,
    };
    if args.json {
        println!("{}", serde_json::to_string_pretty(&plan)?);
    } else {
        print_table(&plan.choices);
        println!("\n{}", args.verdict(&plan));
    }
    Ok(())
}

impl Args {
    fn site_records(&self) -> u64 {
        self.records / u64::from(self.sites)
    }

    /// How long one core takes to train one hospital's records.
    fn core_hours(&self) -> f64 {
        hours(self.full_retrain.unwrap_or_default())
            + self
                .speed
                .map_or(0.0, |speed| self.site_records() as f64 / speed / 3600.0)
    }

    fn deadline_hours(&self) -> f64 {
        hours(self.deadline)
    }

    /// Only the erased patients' own records are fed to the learner. At worst the storm comes all
    /// at once.
    fn subtracting(&self) -> Choice {
        let layout = tamsin_learn::default_layout("ridge");
        let share = f64::from(self.hospitals_a_patient).min(self.sites.into())
            * RECORDS_A_PATIENT as f64
            / self.records as f64;
        let on = |cores: u32| {
            let request_hours = share * self.core_hours() / f64::from(cores);
            let longest_wait_hours = (self.storm + 1) as f64 * request_hours;
            let keeps_up = longest_wait_hours <= self.deadline_hours()
                && self.requests_a_day as f64 * request_hours < 24.0;
            Choice {
                layout,
                cores,
                keeps_up,
                longest_wait_hours,
                least_serving: None,
                auroc_cost: Some(RIDGE_AUROC_COST),
            }
        };
        self.on_fewest_cores(layout, on)
    }

    /// From the largest shards to the smallest.
    fn replaying(&self) -> Vec<Choice> {
        let measured = MLP_AUROC.map(|(records, aurocs)| (records, Some(aurocs)));
        let mut layouts = Vec::new();
        for (records, aurocs) in measured
            .into_iter()
            .chain(UNMEASURED_SHARD_RECORDS.map(|records| (records, None)))
        {
            for (column, slices) in SLICES.into_iter().enumerate() {
                let layout = Layout {
                    shards: (self.site_records() / records).try_into().unwrap_or(0),
                    slices,
                };
                let auroc_cost = match self.learner {
                    Learner::Mlp => aurocs.map(|aurocs| {
                        (10.0 * (MLP_POOLED_AUROC - aurocs[column]))
                            .round()
                            .max(0.0)
                            / 10.0
                    }),
                    Learner::Other => None,
                    Learner::Ridge | Learner::RidgeEverySlice => Some(RIDGE_AUROC_COST),
                };
                // Slices with less than a patient each would only cost disk.
                if layout.is_possible() && records / u64::from(slices) >= RECORDS_A_PATIENT {
                    layouts.push((layout, auroc_cost));
                }
            }
        }
        let bar = progress::bar("layouts", Some(layouts.len() as u64));
        let choose = |(layout, auroc_cost)| {
            self.on_fewest_cores(layout, |cores| self.simulate(layout, cores, auroc_cost))
        };
        layouts
            .into_par_iter()
            .map(choose)
            .inspect(|_| bar.inc(1))
            .collect()
    }

    fn on_fewest_cores(&self, layout: Layout, on: impl Fn(u32) -> Choice) -> Choice {
        // A shard trains on one core.
        let most = layout.shards.min(self.max_cores.into());
        let fewer = (0..)
            .map(|doublings| 1 << doublings)
            .take_while(|&cores| cores < most);
        fewer
            .map(&on)
            .find(|choice| choice.keeps_up)
            .unwrap_or_else(|| on(most))
    }

    fn simulate(&self, layout: Layout, cores: u32, auroc_cost: Option<f64>) -> Choice {
        let scenario = Scenario {
            hospitals: self.sites,
            layout,
            threads: cores,
            full_retrain_hours: self.core_hours() / f64::from(cores),
            hospitals_a_patient: self.hospitals_a_patient.into(),
            requests_a_day: self.requests_a_day as f64,
            days: SIMULATED_DAYS,
            storm_requests: self.storm as u32,
            storm_hours: 1.0,
            seed: 0,
        };
        let Forecast {
            longest_wait_hours,
            least_serving,
            ..
        } = scenario.forecast();
        let keeps_up =
            longest_wait_hours <= self.deadline_hours() && least_serving >= self.min_serving.into();
        Choice {
            layout,
            cores,
            keeps_up,
            longest_wait_hours,
            least_serving: Some(least_serving),
            auroc_cost,
        }
    }

    fn verdict(&self, plan: &Plan) -> String {
        let deadline = wait(self.deadline_hours());
        let Some(Choice {
            layout: Layout { shards, slices },
            cores,
            longest_wait_hours,
            auroc_cost,
            ..
        }) = plan.recommended
        else {
            return format!(
                "No layout meets {deadline} with {:.0}% of the data serving on {} cores. Allow more with --max-cores.",
                100.0 * self.min_serving,
                self.max_cores
            );
        };
        let choice = format!(
            "--shards {shards} --slices {slices} on {cores} core{} a hospital meets {deadline}: the longest wait is {}.",
            if cores == 1 { "" } else { "s" },
            wait(longest_wait_hours)
        );
        match auroc_cost {
            Some(cost) if cost <= AUROC_COST_MAX => {
                format!("{choice}\nIt costs {cost:.1} points of AUROC, so it meets both promises.")
            }
            Some(cost) => format!(
                "No layout meets both the deadline and the promise of accuracy within {AUROC_COST_MAX} point.\n{choice}\n\
                 It costs {cost:.1} points of AUROC. More cores allow larger shards; `ridge` loses nothing in small ones."
            ),
            None => format!(
                "{choice}\nWhat it costs in accuracy has not been measured, and small shards can cost an ensemble several\n\
                 points of AUROC (see --learner mlp). Measure it with `tamsin evaluate --retrain` before you rely on it."
            ),
        }
    }
}

fn print_table(choices: &[Choice]) {
    println!("shards x slices  cores  longest wait  least serving    AUROC cost  keeps up");
    for choice in choices {
        println!(
            "{:>6} x {:<6}  {:>5}  {:>12}  {:>13}  {:>12}  {}",
            choice.layout.shards,
            choice.layout.slices,
            choice.cores,
            wait(choice.longest_wait_hours),
            choice.least_serving.map_or("-".into(), |share| format!(
                "{:.0}%",
                (100.0 * share).floor()
            )),
            choice
                .auroc_cost
                .map_or("not measured".into(), |cost| format!("{cost:.1}")),
            if choice.keeps_up { "yes" } else { "no" },
        );
    }
}

fn hours(time: Duration) -> f64 {
    time.as_secs_f64() / 3600.0
}

fn wait(hours: f64) -> String {
    match hours * 60.0 {
        60.0.. => format!("{hours:.1} h"),
        minutes @ 1.0.. => format!("{minutes:.1} min"),
        minutes => format!("{:.2} s", minutes * 60.0),
    }
}
