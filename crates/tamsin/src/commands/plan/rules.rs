//! Which rule keeps which promise, and what is recommended, in words.

use std::time::Duration;

use super::accuracy::COST_MAX;
use super::gaps::MLP_SETTINGS;
use super::refusals::in_percent;
use super::report::{counted, name, print_lines, wait};
use super::{Args, Choice, Learner};

/// The default `slice_limit` of a Python learner's workers.
const SLICE_LIMIT_HOURS: f64 = 12.0;

impl Args {
    /// The flags of `tamsin init` and `tamsin model propose` that make this choice.
    pub(super) fn flags(&self, choice: Choice) -> String {
        let layout = choice.layout;
        let mut flags = format!("--shards {} --slices {}", layout.shards, layout.slices);
        if let Some(weight) = choice.weight.filter(|_| !choice.is_strict()) {
            flags += &format!(" --weight {} {}", weight.settled, choice.rule());
            if self.learner == Learner::Mlp {
                flags += &format!(" {MLP_SETTINGS}");
            }
        } else if let Some(weight) = self.slight_weight() {
            flags += &format!(" --weight {weight}");
        }
        flags
    }

    pub(super) fn compare_rules(&self, strict: Choice, other: Choice) {
        println!(
            "\n{} keeps every member in service under {}.",
            name(other),
            other.rule()
        );
        if let Some(gap) = other.measured_gap {
            print_lines("gap", &gap.describe());
        }
        let within = |choice: Choice| format!("within {}", wait(choice.longest_wait_hours));
        let accurate = |choice: Choice| match choice.auroc_cost {
            Some(cost) if cost <= COST_MAX => format!("yes, {cost:.1} below"),
            Some(cost) => format!("no, {cost:.1} below"),
            None => "only if members add less".into(),
        };
        let accuracy = format!("within {COST_MAX} point of pooled, even in a storm");
        println!();
        for (promise, strictly, otherwise) in [
            ("promise", "the strict rule".into(), other.rule()),
            (
                "the base forgets the patient",
                "at once".into(),
                "at once".into(),
            ),
            (
                "no member that saw the patient serves",
                "at once".into(),
                within(other),
            ),
            (
                "the records are off every disk",
                "at once".into(),
                within(other),
            ),
            (
                "complete, and exactly as if retrained",
                within(strict),
                within(other),
            ),
            (&accuracy, accurate(strict), accurate(other)),
            (
                "the share of a day that is refused",
                in_percent(strict.share_refused),
                in_percent(other.share_refused),
            ),
        ] {
            println!("{promise:<44}{strictly:<27}{otherwise}");
        }
    }

    pub(super) fn recommend(&self, choice: Choice) {
        let cores = counted(choice.cores, "core");
        println!(
            "\nRecommended, on {cores} a hospital: {}",
            self.flags(choice)
        );
        if choice.is_strict() {
            if self.slight_weight().is_some() {
                println!(
                    "At a greater weight, sites would refuse predictions without the members."
                );
            } else if choice.weight.is_some() && self.learner == Learner::Other {
                println!(
                    "These figures assume `--weight auto`. Your own learner starts at a lower weight, \
                     so run `tamsin model score` and take the one that it suggests."
                );
            } else if choice.weight.is_some() {
                println!(
                    "Leave the weight at `auto`, unless `tamsin model score` suggests another."
                );
            }
            return;
        }
        println!(
            "That weight suits members that find a pattern which the base misses. If yours find none, \
             it costs several points.\nSo run `tamsin model score` before you switch, and take the \
             weight that it suggests."
        );
        if choice.auroc_cost > Some(COST_MAX) && choice.layout.shards > 1 {
            println!(
                "Larger shards would be more accurate, but must train faster; see --cores-a-shard."
            );
        }
        // An erasure waits for two runs at most.
        let slice_hours = choice.longest_wait_hours / f64::from(2 * choice.layout.slices);
        if self.learner == Learner::Other && slice_hours > SLICE_LIMIT_HOURS {
            println!(
                "A slice takes about {}, so raise `slice_limit` in each site's workers.toml.",
                wait(slice_hours)
            );
        }
    }
}

impl Choice {
    fn is_strict(self) -> bool {
        self.serve_while_retraining_hours == 0.0
    }

    fn rule(self) -> String {
        let duration =
            Duration::from_secs((3600.0 * self.serve_while_retraining_hours).round() as u64);
        let duration = humantime::format_duration(duration).to_string();
        format!("--serve-while-retraining {}", duration.replace(' ', ""))
    }
}
