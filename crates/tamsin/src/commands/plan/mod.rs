//! `tamsin plan`.

mod accuracy;
pub mod advice;
mod gaps;
pub mod refusals;
mod report;
mod rules;
mod search;
mod trees;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::RangedI64ValueParser;
use clap::{ValueEnum, value_parser};
use humantime::parse_duration;
use serde::Serialize;
use tamsin_learn::blend::Blending;
use tamsin_protocol::Layout;
use tamsin_terminal::flags::{count, within};

use self::gaps::Gap;

const REQUESTS_MAX: u64 = 200_000;
const RECORDS_A_PATIENT: u64 = 40;

/// Find the layout and the machines with which erasures meet their deadline
///
/// Runs the sites' own replay queue on simulated time, through two weeks of requests and one storm,
/// for a range of layouts. It says how long erasures wait, how much of the time the members serve,
/// for what share of a day a site refuses predictions, and how far each layout was measured to lie below the same learner on all records pooled. It
/// then recommends a layout, a weight and a rule: either a member that saw an erased patient stops
/// at once, or it serves while it is retrained.
///
/// Hospitals are taken to be alike; to plan for one of unusual size, give --sites 1 and its own
/// share of the records and requests.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tamsin plan --full-retrain 3days\n  \
    tamsin plan --full-retrain 3days --cores-a-shard 16\n  \
    tamsin plan --learner trees --records 2M --sites 8\n  \
    tamsin plan --full-retrain 3days --deadline 12h --members-add 2\n  \
    tamsin plan --learner mlp --records 500M --sites 400 --speed 2000 --requests-a-day 45k")]
pub struct Args {
    /// Decides what is known of accuracy, and whether erasures are replayed at all
    #[arg(long, default_value = "other")]
    learner: Learner,
    /// Points of AUROC that the members add to the base at their full weight [default: as many as
    /// on synthetic records with a pattern that the base misses]
    #[arg(long, value_name = "POINTS", value_parser = within::<0, 50>)]
    members_add: Option<f32>,
    /// The members stay at their hospital, as trees and sequence models do
    #[arg(long)]
    members_stay_home: bool,
    /// The members serve alone
    #[arg(long, conflicts_with_all = ["members_add", "members_stay_home"])]
    no_base: bool,
    /// Each slice takes longer than the last, because the learner passes over all the slices so far
    #[arg(long)]
    slices_grow: bool,
    /// How long one core takes only to read and prepare one hospital's records
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    full_read: Duration,
    /// Records in the whole federation, such as 12M
    #[arg(long, default_value = "12M", value_parser = count)]
    records: u64,
    /// How many hospitals
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..=1000))]
    sites: u32,
    /// Records that one core trains in a second. Only `--learner trees` needs neither this nor
    /// --full-retrain
    #[arg(long, value_name = "RECORDS")]
    speed: Option<f64>,
    /// Or else how long one core takes to train one hospital's records, such as 3days
    #[arg(long, value_name = "TIME", conflicts_with = "speed", value_parser = parse_duration)]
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
    #[arg(long, value_name = "TIME", default_value = "72h", value_parser = parse_duration)]
    deadline: Duration,
    /// Without a base, the share of the data that must be serving at every moment
    #[arg(long, value_name = "SHARE", default_value_t = 0.6, value_parser = within::<0, 1>)]
    min_serving: f32,
    /// The most cores that a hospital can train on, over all its machines
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = positive())]
    max_cores: u32,
    /// How many times faster your learner trains one shard if it is given that many cores. `mlp` can
    /// use one for every 64 of its width, and a Python learner has `threads`
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = positive())]
    cores_a_shard: u32,
    /// How many cores one machine trains on. For a learner that needs a GPU, read GPUs for
    /// cores throughout
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = positive())]
    cores_a_machine: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Learner {
    /// Subtracts a patient, so nothing is replayed
    Ridge,
    /// The same model, but replayed
    RidgeEverySlice,
    /// The boosted trees that ship with Tamsin
    Trees,
    /// The small networks that ship with Tamsin
    Mlp,
    /// Your own, whose accuracy has not been measured
    Other,
}

/// A layout on some number of cores at each hospital.
#[derive(Clone, Copy, Serialize)]
struct Choice {
    layout: Layout,
    cores: u32,
    machines: u32,
    /// Whether it meets the deadline, and without a base has enough of the data serving.
    keeps_up: bool,
    /// Until an erasure is complete.
    longest_wait_hours: f64,
    /// The share of the replayed data that serves, on average and at the worst moment.
    mean_serving: Option<f64>,
    least_serving: Option<f64>,
    /// The share of a day for which a site refuses predictions, on average.
    share_refused: f64,
    /// The members' share of the log-odds, if there is a base.
    weight: Option<Weight>,
    /// In points below the same learner on all records pooled, where known. Over a base, this is at
    /// the worst moment.
    auroc_cost: Option<f64>,
    /// Over a base, how many of those points come back once nothing is left to replay.
    storm_loss: Option<f64>,
    /// Over a base, how far `mlp` lay below pooled training in the nearest layout that was measured.
    measured_gap: Option<Gap>,
    /// For how long a member that saw an erased patient may serve. Zero is the strict rule.
    serve_while_retraining_hours: f64,
    /// Fewer than all, if there are many and this choice is only a row of the table.
    hospitals_simulated: u32,
}

#[derive(Clone, Copy, Serialize)]
struct Weight {
    /// With nothing left to replay.
    settled: f64,
    mean: f64,
    least: f64,
}

#[derive(Serialize)]
struct Plan {
    /// Each layout under the strict rule, on the fewest cores that keep up, or else on the most that
    /// it can use.
    choices: Vec<Choice>,
    /// The best choice under each rule.
    strict: Option<Choice>,
    serving_while_retraining: Option<Choice>,
    /// One of those two: the strict one, unless it is less accurate and may break the promise.
    recommended: Option<Choice>,
    /// What `tamsin init` or `tamsin model propose` takes for it.
    recommended_flags: Option<String>,
    /// Whether that one keeps up and is accurate enough; null if its accuracy is unknown.
    meets_both_promises: Option<bool>,
    /// Under the strict rule, the layout that keeps up and gives the members most weight, given all
    /// the cores allowed.
    most_for_members: Option<Choice>,
}

pub fn run(mut args: Args) -> Result<()> {
    if args.speed.is_none() && args.full_retrain.is_none() {
        ensure!(
            args.learner == Learner::Trees,
            "say how fast your learner trains, with --speed or --full-retrain"
        );
        args.speed = Some(trees::RECORDS_A_SECOND);
    }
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
    let plan = args.plan();
    if args.json {
        println!("{}", serde_json::to_string_pretty(&plan)?);
    } else {
        args.print(&plan);
        args.advise_on_trees();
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

    /// How the members count beside the base, if there are both.
    fn blending(&self) -> Option<Blending> {
        let has_base =
            !self.no_base && !matches!(self.learner, Learner::Ridge | Learner::RidgeEverySlice);
        has_base.then_some(if self.learner == Learner::Trees {
            Blending::TREES
        } else if self.members_stay_home {
            Blending::HOME
        } else if self.learner == Learner::Mlp {
            Blending::MLP
        } else {
            Blending::SHARED
        })
    }

    /// What decides whether a site answers without some of the members.
    fn members(&self) -> refusals::Members {
        let blending = Blending {
            heeds_scores: self.learner == Learner::Mlp,
            ..self.blending().unwrap_or(Blending::SHARED)
        };
        refusals::Members {
            blending: (self.slight_weight()).map_or(blending, |weight| blending.chosen(weight)),
            has_base: self.blending().is_some(),
            hospitals: self.sites,
            records: self.site_records(),
            points: self.members_add().unwrap_or(refusals::STRONG_POINTS),
        }
    }

    /// The weight for members that add too little to be worth a refusal.
    fn slight_weight(&self) -> Option<f64> {
        let are_weak = self.members_add()? < accuracy::COST_MAX && self.learner != Learner::Trees;
        (self.blending().filter(|_| are_weak)).map(|_| Blending::UNPROVEN.weight)
    }

    fn members_add(&self) -> Option<f64> {
        self.members_add.map(f64::from)
    }
}

fn hours(time: Duration) -> f64 {
    time.as_secs_f64() / 3600.0
}

fn positive() -> RangedI64ValueParser<u32> {
    value_parser!(u32).range(1..)
}
