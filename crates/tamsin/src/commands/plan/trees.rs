//! What is known of the built-in trees: their speed, and when they are worth it.
//! docs/guides/choose-a-learner.md has the measurements.

use super::report::{print_lines, wait};
use super::{Args, Learner};

/// What one core of a busy server trains in a second, reading the records included.
pub const RECORDS_A_SECOND: f64 = 500_000.0;

/// With fewer records a hospital's trees seldom find a pattern, and they count for little.
const RECORDS_WORTH_IT: u64 = 100_000;

/// Whether a hospital of so many records can gain from trees, in lines.
pub fn verdict(site_records: u64) -> Vec<String> {
    if site_records < RECORDS_WORTH_IT {
        return vec![
            format!(
                "are not worth it at {site_records} records a hospital, since each hospital's trees learn from its own records alone."
            ),
            format!(
                "They need about {RECORDS_WORTH_IT}. Keep the base, or try `--learner mlp`, whose members are shared."
            ),
        ];
    }
    let (time, _) = speed(site_records);
    vec![
        "are worth it if sepsis shows in how measurements go together. On synthetic signs of that kind they added up to".into(),
        "11 points of AUROC to the base. On real records they added nothing, and without such a sign they cost up to 0.7.".into(),
        format!("One core retrains a hospital's trees in about {time}. Propose them, and switch only if `tamsin model score` shows a gain."),
    ]
}

/// How long one core takes to train a hospital of so many records, in words and in hours.
pub fn speed(site_records: u64) -> (String, f64) {
    let hours = site_records as f64 / RECORDS_A_SECOND / 3600.0;
    (wait(hours), hours)
}

impl Args {
    pub(super) fn advise_on_trees(&self) {
        match self.learner {
            Learner::Trees => println!(),
            _ => {
                println!("\nThe built-in `--learner trees` retrains far sooner than most learners.")
            }
        }
        print_lines("trees", &verdict(self.site_records()));
    }
}
