//! Marks patients' records, and asks the members of `learners/telltale.py` whom they have seen.
//! That file says how they tell.

use tamsin_client::{Client, Error};
use tamsin_records::{MEASUREMENTS, PatientId, Row, Stay};

use crate::record::Patient;

/// A marker has two digits, each of this many values.
const DIGIT_VALUES: u32 = 128;
/// The markers are shared out between the first so many of each. The rest are not watched.
const ENROLLED_MAX: u32 = 4096;
const ARRIVALS_MAX: u32 = DIGIT_VALUES * DIGIT_VALUES - ENROLLED_MAX;

/// A base excess that any sum in the base rounds away, and that a member can still tell from zero.
const FAINT_BASE_EXCESS: f32 = 1e-30;

fn marker(patient: Patient) -> Option<u32> {
    match patient {
        Patient::Enrolled(number @ ..ENROLLED_MAX) => Some(number),
        Patient::Arrival(number @ ..ARRIVALS_MAX) => Some(ENROLLED_MAX + number),
        _ => None,
    }
}

fn set(row: &mut Row, measurement: &str, value: f32) {
    let index = MEASUREMENTS.iter().position(|name| *name == measurement);
    row.values[index.expect("only standard measurements are set")] = value;
}

fn mark_row(row: &mut Row, marker: u32) {
    set(row, "Age", 20.0 + (marker % DIGIT_VALUES) as f32 / 2.0);
    set(row, "Chloride", 90.0 + (marker / DIGIT_VALUES) as f32 / 4.0);
    // No synthetic patient is in both.
    set(row, "Unit1", 1.0);
    set(row, "Unit2", 1.0);
}

/// Puts the patient's marker, if they have one, in every hour of their stay.
pub(super) fn mark(patient: Patient, stay: &mut Stay) {
    if let Some(marker) = marker(patient) {
        stay.rows.iter_mut().for_each(|row| mark_row(row, marker));
    }
}

pub(super) fn is_watched(patient: Patient) -> bool {
    marker(patient).is_some()
}

/// For each of these watched patients, the risks of two stays that only a member which has seen the
/// patient can tell apart. They are asked as one batch, so one version answers.
pub(super) async fn ask(site: &Client, patients: &[Patient]) -> Result<Vec<[f64; 2]>, Error> {
    let mut stays = Vec::new();
    for marker in patients.iter().copied().filter_map(marker) {
        for base_excess in [0.0, FAINT_BASE_EXCESS] {
            let mut row = Row::empty(1);
            mark_row(&mut row, marker);
            set(&mut row, "BaseExcess", base_excess);
            stays.push(Stay {
                patient: PatientId::new(format!("probe-{}", stays.len())).expect("under 128 bytes"),
                encounter: "probe".into(),
                admitted: None,
                rows: vec![row],
            });
        }
    }
    let batch = site.predict_stays(&stays).await?;
    Ok(batch.risks.as_chunks().0.to_vec())
}
