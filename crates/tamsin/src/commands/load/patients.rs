//! What a load has of each patient, without the values of any record but the first.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use tamsin_records::{Record, Row};

/// The patients in the order of their first records. One whose id has two spellings is here twice.
#[derive(Default)]
pub struct Patients {
    pub all: Vec<Patient>,
    /// For each spelling, an index into `all`.
    places: HashMap<String, usize>,
}

pub struct Patient {
    /// As the records spell it.
    pub id: String,
    /// What all spellings of that id have in common.
    pub identity: String,
    /// A repeated row counts each time.
    pub rows: u64,
    first: (String, Row),
    /// The hours of each encounter.
    stays: HashMap<String, Vec<RangeInclusive<u32>>>,
}

impl Patients {
    pub fn note(&mut self, identity: &str, record: Record) {
        let place = self.places.get(record.patient).copied();
        let place = place.unwrap_or_else(|| {
            self.places.insert(record.patient.into(), self.all.len());
            self.all.push(Patient {
                id: record.patient.into(),
                identity: identity.into(),
                rows: 0,
                first: (record.encounter.into(), *record.row),
                stays: HashMap::new(),
            });
            self.all.len() - 1
        });
        self.all[place].note(record.encounter, record.row.hour);
    }
}

impl Patient {
    fn note(&mut self, encounter: &str, hour: u32) {
        self.rows += 1;
        let Some(runs) = self.stays.get_mut(encounter) else {
            self.stays.insert(encounter.into(), vec![hour..=hour]);
            return;
        };
        let continued = runs.pop_if(|run| run.end().checked_add(1) == Some(hour));
        runs.push(continued.map_or(hour, |run| *run.start())..=hour);
    }

    pub fn first_record(&self) -> Record<'_> {
        Record {
            patient: &self.id,
            encounter: &self.first.0,
            admitted: None,
            row: &self.first.1,
        }
    }

    /// Each encounter with each of its hours, once.
    pub fn hours(&self) -> impl Iterator<Item = (&str, u32)> {
        self.stays.iter().flat_map(|(encounter, runs)| {
            let hours = BTreeSet::from_iter(runs.iter().cloned().flatten());
            hours.into_iter().map(|hour| (encounter.as_str(), hour))
        })
    }
}
