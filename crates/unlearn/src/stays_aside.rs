//! Single stays whose records are kept, and add nothing to the model, until an officer has decided on them.
//!
//! A frame says which of its stays are set aside, so a start trains on none of them. The site passes on what
//! its audit trail says, and every load brings its patient's frame in line with that. For the lineages, that
//! is a correction like any other.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tamsin_protocol::Pseudonym;
use tamsin_store::Chart;

use crate::error::Error;
use crate::resources::Resources;

/// For each stay that this process has been told of, whether it is set aside.
#[derive(Default)]
pub(crate) struct StaysAside(Mutex<BTreeMap<Pseudonym, bool>>);

impl StaysAside {
    pub fn set(&self, stays: impl IntoIterator<Item = (Pseudonym, bool)>) {
        self.0.lock().extend(stays);
    }

    pub fn get(&self, stay: Pseudonym) -> Option<bool> {
        self.0.lock().get(&stay).copied()
    }

    /// Returns whether that has changed the patient's `chart`.
    pub fn apply(&self, patient: Pseudonym, chart: &mut Chart) -> bool {
        let all = self.0.lock();
        let of_patient = all.range(patient.patient_and_stays());
        let of_patient = BTreeMap::from_iter(of_patient.map(|(&id, &is_aside)| (id, is_aside)));
        drop(all);
        if of_patient.is_empty() {
            return false;
        }
        let mut has_changed = false;
        for &key in chart.stays.keys() {
            has_changed |= match of_patient.get(&patient.stay(key)) {
                Some(true) => chart.history.set_aside.insert(key),
                Some(false) => chart.history.set_aside.remove(&key),
                None => false,
            };
        }
        has_changed
    }

    /// Those of `patients` whose frames are not in line yet.
    pub fn outdated(
        &self,
        resources: &Resources,
        patients: BTreeSet<Pseudonym>,
    ) -> Result<BTreeSet<Pseudonym>, Error> {
        let mut outdated = BTreeSet::new();
        for patient in patients {
            if let Some(frame) = resources.store.read(patient)?
                && self.apply(patient, &mut frame.chart_with_history())
            {
                outdated.insert(patient);
            }
        }
        Ok(outdated)
    }
}

/// The stays that the frames have set aside. It reads only those that keep rows from training.
pub(crate) fn in_frames(resources: &Resources) -> Result<Vec<Pseudonym>, Error> {
    let (mut patients, mut stays) = (Vec::new(), Vec::new());
    for (&patient, entry) in &resources.store.index.read().entries {
        let summary = &entry.summary;
        if summary.rows < summary.rows_held && !summary.holding.is_withheld() {
            patients.push(patient);
        }
    }
    for patient in patients {
        if let Some(frame) = resources.store.read(patient)? {
            let keys = frame.chart_with_history().history.set_aside;
            stays.extend(keys.into_iter().map(|key| patient.stay(key)));
        }
    }
    Ok(stays)
}
