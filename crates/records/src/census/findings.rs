//! What makes records grossly implausible. journal/decisions/a-load-as-a-whole.md has the evidence for each
//! threshold.

use super::usual::USUAL;
use super::{Census, ColumnCensus};
use crate::screening::possible;

/// Fewer rows than this are never judged. They may be a correction of a few odd patients.
const LARGE_ROWS: u64 = 4_000;
/// An intensive care unit has about ten septic stays among this many, and hardly ever none.
const STAYS_FOR_A_SEPTIC_ONE: u64 = 200;
/// A share of fewer stays than this may be owed to a few patients.
const STAYS_MIN: u64 = 50;
/// The same for values.
const VALUES_MIN: u64 = 100;

const SEPTIC_PERCENT_MAX: u64 = 60;
const REVERTING_PERCENT_MAX: u64 = 50;
const WHOLLY_SEPTIC_PERCENT_MAX: u64 = 98;
const UNMEASURED_PERCENT_MAX: u64 = 90;
const IMPOSSIBLE_PERCENT_MAX: u64 = 5;
const UNUSUAL_PERCENT_MAX: u64 = 25;

/// One way in which many records together cannot be right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// The name by which programs know it.
    pub code: &'static str,
    /// The column at fault, if it is one.
    pub column: Option<&'static str>,
    /// What is wrong and what to check. It gives whole percentages, and no patient's value.
    pub detail: String,
}

impl Census {
    /// Whether so many rows are enough to have findings.
    pub fn judges(rows: u64) -> bool {
        rows >= LARGE_ROWS
    }

    /// Every way in which these records are grossly implausible.
    pub fn findings(&self) -> Vec<Finding> {
        if !Self::judges(self.rows) {
            return Vec::new();
        }
        let of_columns = (0..USUAL.len()).filter_map(|index| of_column(index, self.columns[index]));
        let of_stays = [self.of_labels(), self.of_measurements()];
        of_stays.into_iter().flatten().chain(of_columns).collect()
    }

    /// Those findings that no honest piece of a larger table has. A table that is sorted by its labels
    /// has pieces without a septic stay, and pieces of septic stays alone, most with an onset.
    pub fn findings_of_piece(&self) -> Vec<Finding> {
        let has_onsets = 2 * self.wholly_septic_stays < self.long_septic_stays
            && 2 * self.reverting_stays < self.septic_stays;
        let mut findings = self.findings();
        findings.retain(|finding| match finding.code {
            "too_few_septic" => false,
            "too_many_septic" => !has_onsets,
            _ => true,
        });
        findings
    }

    fn of_labels(&self) -> Option<Finding> {
        if self.stays < STAYS_FOR_A_SEPTIC_ONE {
            return None;
        }
        let of_stays =
            |part, whole, max| percent_above(part, whole, max).filter(|_| whole >= STAYS_MIN);
        let (septic, long) = (self.septic_stays, self.long_septic_stays);
        let (code, fault) = if septic < self.stays / STAYS_FOR_A_SEPTIC_ONE {
            let fault = match septic {
                0 => "no stay is septic".into(),
                _ => format!("fewer than 1 stay in {STAYS_FOR_A_SEPTIC_ONE} is septic"),
            };
            ("too_few_septic", fault)
        } else if let Some(percent) = of_stays(septic, self.stays, SEPTIC_PERCENT_MAX) {
            (
                "too_many_septic",
                format!("{percent}% of the stays are septic"),
            )
        } else if let Some(percent) = of_stays(self.reverting_stays, septic, REVERTING_PERCENT_MAX)
        {
            let fault = format!("the label goes back to 0 in {percent}% of the septic stays");
            ("label_goes_back", fault)
        } else {
            let percent = of_stays(self.wholly_septic_stays, long, WHOLLY_SEPTIC_PERCENT_MAX)?;
            let fault = format!("{percent}% of the longer septic stays are labelled 1 throughout");
            ("label_without_onset", fault)
        };
        Some(Finding {
            code,
            column: Some("SepsisLabel"),
            detail: format!(
                "{fault}; SepsisLabel must be 0 until six hours before sepsis begins, and 1 from then on"
            ),
        })
    }

    fn of_measurements(&self) -> Option<Finding> {
        let percent = percent_above(self.unmeasured_stays, self.stays, UNMEASURED_PERCENT_MAX)?;
        // Little is charted in a stay's first hour, and a load may have only that.
        (self.stays >= STAYS_MIN && self.rows >= 2 * self.stays).then(|| Finding {
            code: "no_measurements",
            column: None,
            detail: format!("{percent}% of the stays have no vital sign and no laboratory result"),
        })
    }
}

fn of_column(index: usize, counts: ColumnCensus) -> Option<Finding> {
    let (name, least, most, unit) = USUAL[index];
    let of_values =
        |part, max| percent_above(part, counts.values, max).filter(|_| part >= VALUES_MIN);
    let (code, percent, (least, most)) = match of_values(counts.impossible, IMPOSSIBLE_PERCENT_MAX)
    {
        Some(percent) => ("impossible_values", percent, possible(index)),
        None if counts.stays < STAYS_MIN => return None,
        None => (
            "unusual_values",
            of_values(counts.unusual, UNUSUAL_PERCENT_MAX)?,
            (least, most),
        ),
    };
    Some(Finding {
        code,
        column: Some(name),
        detail: format!(
            "{percent}% of the values of {name} are not between {least} and {most}; check its unit \
             ({unit}), and that a missing value is an empty cell"
        ),
    })
}

/// What percentage `part` is of `whole`, if that is above `percent_max`.
fn percent_above(part: u64, whole: u64, percent_max: u64) -> Option<u64> {
    (100 * part > percent_max * whole).then(|| (100 * part + whole / 2) / whole)
}
