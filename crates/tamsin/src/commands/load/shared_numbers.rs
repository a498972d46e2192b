//! Numbers that an earlier load has given to a Patient who is not one person with this export's.
//!
//! Within one export, sex and date of birth can show that two Patients with one number are
//! duplicates. The ledger has neither, so across two loads only the operator can say.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use tamsin_client::{Client, retry};
use tamsin_records::PatientId;

use super::dropped_ids::Carriers;
use crate::linking::{Id, Person};
use crate::target::PATIENCE;

const CHECKED_AT_ONCE: usize = 10_000;

/// Those of the `numbers` that would join their person to another `Patient.id`. Each comes after its
/// person's place in `persons`.
pub async fn given_to_others(
    site: &Client,
    persons: &[Person],
    carriers: &Carriers<'_>,
    numbers: Vec<(usize, Id)>,
) -> Result<Vec<(usize, Id)>> {
    let mut pairs = Vec::new();
    for (index, (place, number)) in numbers.iter().enumerate() {
        let own = &persons[*place].ids[0];
        let charts = carriers.joined_to(own).into_iter();
        let charts = charts.filter(|chart| chart.system == own.system && *chart != number);
        pairs.extend(charts.map(|chart| (index, [chart, number])));
    }
    // A number is rightly this person's if that holds for any one of their charts.
    let mut cleared = BTreeSet::new();
    for some in pairs.chunks(CHECKED_AT_ONCE) {
        let row = |(_, ids): &(usize, [&Id; 2])| {
            ids.iter().map(|id| PatientId::new(id.spelt())).collect()
        };
        let rows: Option<Vec<Vec<_>>> = some.iter().map(row).collect();
        let rows = rows.context("an id is too long")?;
        let found = BTreeSet::from_iter(retry(PATIENCE, || site.check_links(&rows)).await?);
        let clear = (1..).zip(some).filter(|(row, _)| !found.contains(row));
        cleared.extend(clear.map(|(_, &(index, _))| index));
    }
    let numbers = numbers.into_iter().enumerate();
    let given = numbers.filter(|(index, _)| !cleared.contains(index));
    Ok(given.map(|(_, number)| number).collect())
}
