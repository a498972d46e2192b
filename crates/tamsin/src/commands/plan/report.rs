//! A plan, as a table and in words.

use tamsin_learn::blend::Blending;
use tamsin_protocol::Layout;

use super::accuracy::{COST_MAX, gain_left};
use super::refusals::{STRONG_POINTS, in_percent};
use super::{Args, Choice, Learner, Plan, Weight};

/// Members that serve less of the time than this are called seldom clean.
const SELDOM: f64 = 0.5;
/// Members with less weight than this are said to count for little.
const LITTLE_WEIGHT: f64 = 0.05;

impl Args {
    pub(super) fn print(&self, plan: &Plan) {
        print_table(&plan.choices);
        if plan.choices.iter().any(|it| it.measured_gap.is_some()) {
            println!(
                "\nThis table is of the strict rule. The gap is in points of AUROC below pooled \
                 training, with no erasure under way.\nIt was measured with `mlp`, on the worst of \
                 four synthetic signs that the base misses."
            );
        }
        self.warn_of_large_shards(&plan.choices);
        let deadline = wait(self.deadline_hours());
        let Some(choice) = plan.strict else {
            let serving = match self.blending() {
                Some(_) => String::new(),
                None => format!(
                    " with {} of the data serving",
                    percent(self.min_serving.into())
                ),
            };
            println!(
                "\nNo layout meets {deadline}{serving} on {}. Allow more with --max-cores.",
                counted(self.max_cores, "core")
            );
            return;
        };
        println!("\n{} meets {deadline}.", name(choice));
        self.describe(choice);
        let differs = |it: &Choice| (it.layout, it.cores) != (choice.layout, choice.cores);
        if let Some(other) = plan.most_for_members.filter(differs) {
            println!("\n{} gives the members most weight.", name(other));
            self.describe(other);
        }
        if let Some(other) = plan.serving_while_retraining {
            self.compare_rules(choice, other);
        }
        if plan.meets_both_promises == Some(false) {
            println!(
                "\nNo layout meets both the deadline and the promise of accuracy within \
                 {COST_MAX} point."
            );
        }
        if let Some(recommended) = plan.recommended {
            self.recommend(recommended);
        }
    }

    /// `choices` go from the largest shards to the smallest.
    fn warn_of_large_shards(&self, choices: &[Choice]) {
        let is_seldom_clean = |it: &Choice| it.weight.is_some() && it.mean_serving < Some(SELDOM);
        let by_size = choices.chunk_by(|a, b| a.layout.shards == b.layout.shards);
        let large = by_size.take_while(|alike| alike.iter().all(is_seldom_clean));
        if let Some([smallest, ..]) = large.last() {
            let holders = f64::from(self.hospitals_a_patient).min(self.sites.into());
            println!(
                "\nAt {:.0} erasures a day in each hospital, a shard that retrains slowly is \
                 seldom clean.\nWith {} or fewer on those cores, a member serves less than {} of \
                 the time.",
                self.requests_a_day as f64 * holders / f64::from(self.sites),
                counted(smallest.layout.shards, "shard"),
                percent(SELDOM)
            );
        }
    }

    fn describe(&self, choice: Choice) {
        let longest = wait(choice.longest_wait_hours);
        if self.learner == Learner::Ridge {
            println!("  complete  within {longest}: nothing is replayed");
        } else {
            let meanwhile = match choice.weight {
                Some(_) => "the base subtracts, and tainted members are dropped within 38 s",
                None => "tainted shards fall back on their last clean checkpoint",
            };
            println!("  fenced    without waiting for a replay: {meanwhile}");
            println!("  purged    from every disk, also without waiting");
            println!("  complete  within {longest}");
        }
        let lines = match self.blending().zip(choice.weight) {
            Some((blending, weight)) => {
                print_lines("members", &members(choice, weight));
                self.accuracy_over_a_base(choice, blending, weight)
            }
            None => vec![accuracy_alone(choice.auroc_cost)],
        };
        print_lines("accuracy", &lines);
        if self.learner != Learner::Ridge {
            print_lines("refused", &self.refusals(choice));
        }
    }

    fn refusals(&self, choice: Choice) -> Vec<String> {
        let premise = match (self.blending(), self.members_add()) {
            (Some(_), None) => format!(
                ", if the members add {STRONG_POINTS} points; none at `--weight 0.05` if they add under {COST_MAX}"
            ),
            _ => String::new(),
        };
        let share = in_percent(choice.share_refused);
        let mut lines = vec![format!("predictions, for {share} of a day{premise}")];
        if choice.share_refused > 0.0 {
            let remedy = match self.blending() {
                Some(_) => "approve --serve-while-retraining",
                None => "serve the members over a base",
            };
            lines.push(format!(
                "to refuse none, {remedy}, or accept the loss with `min_serving_share = 0` in site.toml"
            ));
        }
        lines
    }

    fn accuracy_over_a_base(&self, choice: Choice, rule: Blending, weight: Weight) -> Vec<String> {
        let (settled, least) = (
            gain_left(rule, weight.settled),
            gain_left(rule, weight.least),
        );
        // What the members would have to add for this part of it to pass the limit.
        let if_they_add = |part: f64| match COST_MAX / part {
            points @ ..10.0 => format!("if the members add {points:.1} points or more"),
            _ => "only if the members add 10 points or more".into(),
        };
        let verdict = match choice.auroc_cost.zip(choice.storm_loss) {
            Some((cost, loss)) => format!(
                "at worst {cost:.1} points below pooled training, {loss:.1} of them from \
                 erasures: it {}",
                if cost <= COST_MAX {
                    "meets both promises"
                } else {
                    "breaks the promise"
                }
            ),
            None => {
                "a storm takes all that they add. Measure what the members add to the base, and pass --members-add".into()
            }
        };
        vec![
            verdict,
            format!(
                "a storm costs over {COST_MAX} point {}",
                if_they_add(settled - least)
            ),
            format!(
                "against pooled training, that happens {}",
                if_they_add(1.0 - least)
            ),
        ]
    }
}

fn members(choice: Choice, weight: Weight) -> Vec<String> {
    let serving = choice.mean_serving.unwrap_or_default();
    let mut lines = vec![
        format!(
            "each serves {} of the time, and {} of them serve at the worst moment",
            percent(serving),
            percent(choice.least_serving.unwrap_or_default())
        ),
        format!(
            "they have {} of the weight when all are clean, and {} on average",
            fine_percent(weight.settled),
            fine_percent(weight.mean)
        ),
    ];
    if serving >= SELDOM && weight.mean < LITTLE_WEIGHT {
        lines
            .push("shards so small count for little, so the model is nearly the base alone".into());
    }
    lines
}

fn accuracy_alone(cost: Option<f64>) -> String {
    match cost {
        Some(cost) if cost <= COST_MAX => {
            format!("it costs {cost:.1} points of AUROC, so it meets both promises")
        }
        Some(cost) => format!("it costs {cost:.1} points of AUROC. More cores allow larger shards"),
        None => "it has not been measured, and small shards can cost several points".into(),
    }
}

pub(super) fn print_lines(title: &str, lines: &[String]) {
    for (title, line) in std::iter::once(title)
        .chain(std::iter::repeat(""))
        .zip(lines)
    {
        println!("  {title:<9} {line}");
    }
}

fn print_table(choices: &[Choice]) {
    println!(
        "                                            -- serving --             mean         AUROC  keeps"
    );
    println!(
        "shards x slices  cores  machines  complete   mean   least  refused  weight   gap    cost     up"
    );
    let dash = || "-".to_owned();
    for choice in choices {
        println!(
            "{:>6} x {:<6}  {:>5}  {:>8}  {:>8}  {:>5}  {:>6}  {:>7}  {:>6}  {:>4}  {:>6}  {:>5}",
            choice.layout.shards,
            choice.layout.slices,
            choice.cores,
            choice.machines,
            wait(choice.longest_wait_hours),
            choice.mean_serving.map_or_else(dash, percent),
            choice.least_serving.map_or_else(dash, percent),
            in_percent(choice.share_refused),
            (choice.weight).map_or_else(dash, |weight| fine_percent(weight.mean)),
            choice
                .measured_gap
                .map_or_else(dash, |gap| format!("{:.1}", gap.worst())),
            (choice.auroc_cost).map_or_else(dash, |cost| format!("{cost:.1}")),
            if choice.keeps_up { "yes" } else { "no" },
        );
    }
}

pub(super) fn name(choice: Choice) -> String {
    let Layout { shards, slices } = choice.layout;
    format!(
        "--shards {shards} --slices {slices} on {} a hospital ({})",
        counted(choice.cores, "core"),
        counted(choice.machines, "machine")
    )
}

pub(super) fn counted(count: u32, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn percent(share: f64) -> String {
    format!("{:.0}%", (100.0 * share).floor())
}

fn fine_percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

pub(super) fn wait(hours: f64) -> String {
    match hours * 60.0 {
        60.0.. => format!("{hours:.1} h"),
        minutes @ 1.0.. => format!("{minutes:.1} min"),
        minutes => format!("{:.2} s", minutes * 60.0),
    }
}
