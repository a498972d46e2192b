//! A prediction's doubts, as the `warnings` of its reply.

use tamsin_client::shapes::{WARNING_ROWS_MAX, Warning};
use tamsin_learn::Vote;
use tamsin_records::{Columns, Doubt, Doubts, Row};
use tamsin_site::Extent;

/// How many hours a warning's text lists.
const HOURS_SHOWN: usize = 5;

/// The warnings of one stay, given the doubts at each of its rows.
pub fn of_stay(stay: &[Row], doubts: &[Doubts], columns: &Columns) -> Vec<Warning> {
    let warn = |(doubt, places): (Doubt, Vec<usize>)| {
        if doubt.column().is_none() {
            return warning(doubt, format!("{doubt}."));
        }
        let shown = places.iter().take(HOURS_SHOWN);
        let mut hours = Vec::from_iter(shown.map(|&place| stay[place].hour.to_string())).join(", ");
        if places.len() > HOURS_SHOWN {
            hours += &format!(" and {} more", places.len() - HOURS_SHOWN);
        }
        warning(doubt, format!("{doubt} (hour {hours})."))
    };
    places_of_each(doubts, columns).map(warn).collect()
}

/// The warnings of a table, given the doubts at each row of the request.
pub fn of_table(doubts: &[Doubts], columns: &Columns) -> Vec<Warning> {
    let warn = |(doubt, places): (Doubt, Vec<usize>)| {
        at_rows(&places, warning(doubt, format!("{doubt}.")))
    };
    places_of_each(doubts, columns).map(warn).collect()
}

/// The warning of every risk, if the model cannot know what sepsis looks like.
pub fn of_no_sepsis(extent: Extent) -> Option<Warning> {
    (!extent.has_seen_sepsis).then(|| Warning {
        code: "no_sepsis_seen".into(),
        detail: "The model has learned from no septic patient, so a low risk means nothing.".into(),
        ..Warning::default()
    })
}

/// The same for a table of so many rows.
pub fn of_no_sepsis_in_rows(extent: Extent, rows: usize) -> Option<Warning> {
    of_no_sepsis(extent).map(|warning| at_every_row(rows, warning))
}

/// Makes a warning that of all the rows of a table.
pub fn at_every_row(rows: usize, warning: Warning) -> Warning {
    at_rows(&Vec::from_iter(0..rows), warning)
}

/// The warning of a risk that comes from only some of the model.
pub fn of_partial_model(extent: Extent) -> Warning {
    Warning {
        code: "partial_model".into(),
        detail: match (extent.shards_serving, extent.shards_total) {
            (serving, total) if serving < total => {
                format!("The risk comes from only {serving} of the model's {total} shards.")
            }
            _ => {
                "The risk comes from shards that are trained on only some of their records.".into()
            }
        },
        ..Warning::default()
    }
}

/// The same for a table, in the words of its worst row. If that row alone would be refused, the
/// table is.
pub fn of_partial_rows(
    extent: Extent,
    votes: &[Vote],
) -> Result<Option<Warning>, tamsin_site::Error> {
    let most_abstentions = votes.iter().map(|vote| vote.abstentions).max();
    let worst = extent.without(most_abstentions.unwrap_or(0))?;
    Ok(worst.is_partial().then(|| {
        let is_partial = |&place: &usize| extent.is_partial() || votes[place].abstentions > 0;
        let places = Vec::from_iter((0..votes.len()).filter(is_partial));
        at_rows(&places, of_partial_model(worst))
    }))
}

fn at_rows(places: &[usize], warning: Warning) -> Warning {
    let shown = places.iter().take(WARNING_ROWS_MAX);
    Warning {
        rows: shown.map(|&place| place as u64 + 1).collect(),
        row_count: Some(places.len() as u64),
        ..warning
    }
}

/// A warning with the code and the column of `doubt`.
fn warning(doubt: Doubt, detail: String) -> Warning {
    Warning {
        code: doubt.code().into(),
        detail,
        column: doubt.column().map(|column| column.to_string()),
        ..Warning::default()
    }
}

/// Each doubt that some row has, with the indices of those rows.
fn places_of_each(rows: &[Doubts], columns: &Columns) -> impl Iterator<Item = (Doubt, Vec<usize>)> {
    let present = Doubts::union(rows);
    let candidates = (!present.is_empty()).then(|| Doubt::all(columns));
    let found = candidates
        .into_iter()
        .flatten()
        .filter(move |&doubt| present.has(doubt));
    found.map(move |doubt| {
        let places = (0..rows.len()).filter(|&place| rows[place].has(doubt));
        (doubt, places.collect())
    })
}
