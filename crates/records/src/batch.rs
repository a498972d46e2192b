//! Groups rows, which may come in any order, into stays.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use crate::{Column, Columns, Encounter, Error, Fault, PatientId, Record, Row, Schema, Stay, day};

/// The most rows in one request. 64 MiB of real records hold fewer; a file built to inflate holds
/// any number.
pub const ROWS_MAX: usize = 4_000_000;

/// The most hours that one stay of a request may have rows for: over two years. A model works on a
/// whole stay at once, and cannot be stopped meanwhile.
pub const STAY_HOURS_MAX: usize = 20_000;

/// The most rows of one stay in a request, counting repeats and versions of an hour.
pub(crate) const STAY_ROWS_MAX: usize = 2_000_000;

/// The most memory that one request's stays may take besides their rows.
const KEY_BYTES_MAX: usize = 128 << 20;
/// The same for each row that it may have, so that a limit on rows is a limit on memory.
const KEY_BYTES_A_ROW: usize = 256;

/// The records of one request.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Batch {
    /// In order of first appearance.
    pub stays: Vec<Stay>,
    /// Where each row of the request went, in the request's order. Identical rows share a place.
    pub places: Vec<Place>,
    /// What the rows' values are.
    pub columns: Columns,
    /// Whether different rows under one key are versions of that hour, and not a mistake.
    pub has_versions: bool,
}

/// Where a row lies in a [`Batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// An index into [`Batch::stays`].
    pub stay: u32,
    /// An index into that stay's rows.
    pub row: u32,
}

impl Stay {
    /// Refuses it if it is longer than one in a request may be. Its rows must be in order.
    pub fn require_within_limits(&self) -> Result<(), Error> {
        let hours = self.rows.chunk_by(|a, b| a.hour == b.hour).count();
        match hours > STAY_HOURS_MAX || self.rows.len() > STAY_ROWS_MAX {
            true => Err(Error::StayTooLong),
            false => Ok(()),
        }
    }
}

impl Batch {
    /// How many rows of the request each stay had, counting those that repeated an earlier one.
    pub fn rows_sent(&self) -> Vec<u64> {
        let mut counts = vec![0; self.stays.len()];
        self.places
            .iter()
            .for_each(|place| counts[place.stay as usize] += 1);
        counts
    }

    /// Each stay's first row in the request, counted from 1.
    pub fn first_rows(&self) -> Vec<u64> {
        let mut rows = vec![0; self.stays.len()];
        for (index, place) in self.places.iter().enumerate().rev() {
            rows[place.stay as usize] = index as u64 + 1;
        }
        rows
    }

    /// Joins the stays that differ only in how their patient's id is spelt, given who each stay's
    /// patient is. Returns who the patient of each remaining stay is.
    pub fn unite<P: Clone + Eq + Hash>(&mut self, patients: Vec<P>) -> Result<Vec<P>, Error> {
        assert_eq!(patients.len(), self.stays.len(), "each stay has a patient");
        // Two spellings of one id cannot both be bare.
        if (self.stays.iter()).all(|stay| stay.patient.split().0.is_none()) {
            return Ok(patients);
        }
        let (mut united, mut kept) = (HashMap::new(), Vec::new());
        let mut starts = Vec::with_capacity(patients.len());
        let first_rows = self.first_rows();
        let stays = std::mem::take(&mut self.stays).into_iter().zip(first_rows);
        for ((stay, first_row), patient) in stays.zip(patients) {
            let encounter = Encounter::of(&stay.encounter).as_str().to_owned();
            match united.entry((patient.clone(), encounter)) {
                Entry::Vacant(entry) => {
                    starts.push((*entry.insert(self.stays.len()), 0));
                    self.stays.push(stay);
                    kept.push(patient);
                }
                Entry::Occupied(entry) => {
                    let Stay { rows, admitted, .. } = &mut self.stays[*entry.get()];
                    day::agree(admitted, stay.admitted)
                        .map_err(|fault| fault.at(first_row, Column::Admitted))?;
                    starts.push((*entry.get(), rows.len()));
                    rows.extend(stay.rows);
                }
            }
        }
        for place in &mut self.places {
            let (stay, offset) = starts[place.stay as usize];
            (place.stay, place.row) = (stay as u32, place.row + offset as u32);
        }
        self.order_stays()?;
        self.limit_stays()?;
        Ok(kept)
    }

    /// Refuses a stay that is longer than a request's may be. The stays must be in order.
    pub(crate) fn limit_stays(&self) -> Result<(), Error> {
        self.stays.iter().try_for_each(Stay::require_within_limits)
    }

    /// Orders each stay by hour, and refuses two different rows under one key.
    fn order_stays(&mut self) -> Result<(), Error> {
        let mut disordered: Vec<Option<Vec<usize>>> = (self.stays.iter())
            .map(|stay| (!stay.rows.is_sorted_by(|a, b| a.hour < b.hour)).then(Vec::new))
            .collect();
        for (index, place) in self.places.iter().enumerate() {
            if let Some(indices) = &mut disordered[place.stay as usize] {
                indices.push(index);
            }
        }
        for (stay, indices) in self.stays.iter_mut().zip(disordered) {
            if let Some(indices) = indices {
                stay.rows = put_in_order(
                    &stay.rows,
                    indices,
                    &mut self.places,
                    &self.columns,
                    self.has_versions,
                )?;
            }
        }
        Ok(())
    }

    /// One answer for each row of the request, given one for each row of each of `stays`.
    pub fn in_row_order<T: Copy>(&self, answers: impl IntoIterator<Item = Vec<T>>) -> Vec<T> {
        let answers = Vec::from_iter(answers);
        self.places
            .iter()
            .map(|place| answers[place.stay as usize][place.row as usize])
            .collect()
    }
}

/// Collects records into a [`Batch`]. The default one takes as many as fit in memory.
#[derive(Default)]
pub struct BatchBuilder {
    batch: Batch,
    stays_by_key: HashMap<(PatientId, String), u32>,
    key_bytes: usize,
    max_rows: Option<usize>,
}

impl BatchBuilder {
    /// Given `max_rows`, it refuses more than that, and more keys than a request may hold.
    pub fn new(schema: &Schema, max_rows: Option<usize>) -> Self {
        let mut builder = Self {
            max_rows,
            ..Self::default()
        };
        builder.batch.columns = schema.columns.clone();
        builder.batch.has_versions = schema.whole_stays;
        builder
    }

    /// Adds the next record.
    pub fn push(&mut self, record: Record) -> Result<(), Error> {
        if let Some(max_rows) = self.max_rows
            && (self.batch.places.len() == max_rows
                || self.key_bytes > KEY_BYTES_MAX.min(max_rows.saturating_mul(KEY_BYTES_A_ROW)))
        {
            return Err(Error::TooLarge);
        }
        let stay = self.stay_of(record)?;
        let is_resumed = stay as usize + 1 < self.batch.stays.len();
        let Stay { rows, admitted, .. } = &mut self.batch.stays[stay as usize];
        day::agree(admitted, record.admitted)
            .map_err(|fault| fault.at(self.batch.places.len() as u64 + 1, Column::Admitted))?;
        if self.max_rows.is_some() && rows.len() == STAY_ROWS_MAX {
            return Err(Error::StayTooLong);
        }
        self.batch.places.push(Place {
            stay,
            row: rows.len() as u32,
        });
        // In a table that is sorted by hour all stays grow at once, and none is trimmed afterwards.
        if rows.len() == rows.capacity() && is_resumed {
            rows.reserve_exact(1 + rows.len() / 4);
        }
        rows.push(*record.row);
        Ok(())
    }

    fn stay_of(&mut self, record: Record) -> Result<u32, Error> {
        let Batch { stays, places, .. } = &mut self.batch;
        if let Some(last) = places.last() {
            let stay = &stays[last.stay as usize];
            if stay.patient.expose() == record.patient && stay.encounter == record.encounter {
                return Ok(last.stay);
            }
        }
        let row = places.len() as u64 + 1;
        let patient =
            PatientId::new(record.patient).ok_or(Fault::TooLong.at(row, Column::Patient))?;
        let entry = self
            .stays_by_key
            .entry((patient, Encounter::of(record.encounter).as_str().into()));
        Ok(*entry.or_insert_with_key(|(patient, _)| {
            self.key_bytes +=
                2 * (size_of::<Stay>() + record.patient.len() + record.encounter.len());
            // Stays mostly come one after another, so the last has no use for its spare room.
            stays
                .last_mut()
                .into_iter()
                .for_each(|last| last.rows.shrink_to_fit());
            stays.push(Stay {
                patient: patient.clone(),
                encounter: record.encounter.into(),
                admitted: None,
                rows: Vec::with_capacity(1),
            });
            stays.len() as u32 - 1
        }))
    }

    /// Orders each stay by hour, and refuses two different rows under one key.
    pub fn finish(mut self) -> Result<Batch, Error> {
        self.batch.order_stays()?;
        Ok(self.batch)
    }
}

/// Sorts one stay's `rows`, drops repeats, and updates the `places` at `indices`, which point into
/// them.
fn put_in_order(
    rows: &[Row],
    mut indices: Vec<usize>,
    places: &mut [Place],
    columns: &Columns,
    has_versions: bool,
) -> Result<Vec<Row>, Error> {
    indices.sort_by_key(|&index| rows[places[index].row as usize].hour);
    let mut ordered: Vec<Row> = Vec::with_capacity(rows.len().min(STAY_HOURS_MAX));
    let mut earlier = 0;
    for index in indices {
        let row = &rows[places[index].row as usize];
        match ordered.last().filter(|kept| kept.hour == row.hour) {
            None => ordered.push(*row),
            Some(kept) if kept == row => {}
            Some(_) if has_versions => ordered.push(*row),
            Some(kept) => {
                let differs = |at: usize| kept.values[at].to_bits() != row.values[at].to_bits();
                let column = (columns.measurements())
                    .find(|column| column.index().is_some_and(differs))
                    .unwrap_or(Column::Label);
                return Err(Error::Conflict {
                    row: index as u64 + 1,
                    column,
                    earlier,
                });
            }
        }
        earlier = index as u64 + 1;
        places[index].row = ordered.len() as u32 - 1;
    }
    Ok(ordered)
}

#[cfg(test)]
mod tests {
    use crate::{Error, Format, Labels, parse, parse_within};

    #[test]
    fn long_ids_count_against_the_limit_on_rows() {
        let read = |id_bytes: usize| {
            let rows = (0..100).map(|stay| format!("{stay:0id_bytes$},{stay:0id_bytes$},1\n"));
            let csv = format!("patient_id,encounter_id,hour\n{}", String::from_iter(rows));
            parse_within(100, Format::Csv, csv.into(), &Labels::Optional.into())
        };
        assert!(read(10).is_ok());
        assert!(matches!(read(128), Err(Error::TooLarge)));
    }

    #[test]
    fn stays_that_come_hour_by_hour_have_little_spare_room() {
        for hours in [2, 5, 65] {
            let rows = (0..hours).map(|hour| format!("a,1,{hour}\nb,1,{hour}\n"));
            let csv = format!("patient_id,encounter_id,hour\n{}", String::from_iter(rows));
            let batch = parse(Format::Csv, csv.into(), Labels::Optional).unwrap();
            let room = batch.stays[0].rows.capacity();
            assert!(room <= hours + hours / 4, "{room} for {hours} hours");
        }
    }
}
