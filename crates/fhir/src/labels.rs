//! The file that says which encounters of an export to load, whose they are, and when sepsis began.

use std::collections::HashMap;
use std::path::Path;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::PatientId;

use crate::bulk::{ExportError, bad_line};
use crate::download::open_text;
use crate::resources::is_resource_id;

#[derive(Deserialize)]
struct Label {
    patient_id: String,
    encounter_id: String,
    /// Not an `Option`, lest a misspelt heading make everyone healthy.
    sepsis_onset: String,
}

pub(crate) struct LabelledStay {
    pub line: usize,
    pub patient: PatientId,
    pub encounter: String,
    pub onset: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Labels {
    pub stays: Vec<LabelledStay>,
    by_encounter: HashMap<String, usize>,
    by_patient: HashMap<String, Vec<usize>>,
}

impl Labels {
    pub fn index_of(&self, encounter: &str) -> Option<usize> {
        self.by_encounter.get(encounter).copied()
    }

    /// The indexes of the stays of the Patient with this id.
    pub fn stays_of(&self, patient: &str) -> &[usize] {
        self.by_patient.get(patient).map_or(&[], Vec::as_slice)
    }
}

pub(crate) fn read_labels(path: &Path) -> Result<Labels, ExportError> {
    let mut labels = Labels::default();
    let text = open_text(path).map_err(|error| ExportError::Read(path.into(), error))?;
    for (label, line) in csv::Reader::from_reader(text)
        .into_deserialize::<Label>()
        .zip(2..)
    {
        let bad = |reason| bad_line(path, line, reason);
        let label =
            label.map_err(|_| bad("expected the columns patient_id,encounter_id,sepsis_onset"))?;
        let patient = PatientId::new(label.patient_id)
            .ok_or_else(|| bad("patient_id must have 1 to 128 bytes"))?;
        if !is_resource_id(patient.expose()) {
            return Err(bad(
                "patient_id must be a Patient's id, without `|` or outer spaces",
            ));
        }
        let ids = [patient.expose(), &label.encounter_id];
        if let Some(fault) = ids.into_iter().find_map(tamsin_records::NotAnId::of_chart) {
            return Err(bad(fault.message()));
        }
        let onset = Some(label.sepsis_onset)
            .filter(|text| !text.is_empty())
            .map(|text| text.parse())
            .transpose();
        let onset = onset
            .map_err(|_| bad("sepsis_onset must be empty, or a time like 2026-03-01T14:00:00Z"))?;
        let (encounter, index) = (label.encounter_id, labels.stays.len());
        if labels
            .by_encounter
            .insert(encounter.clone(), index)
            .is_some()
        {
            return Err(bad("this encounter is labelled twice"));
        }
        labels
            .by_patient
            .entry(patient.expose().into())
            .or_default()
            .push(index);
        labels.stays.push(LabelledStay {
            line,
            patient,
            encounter,
            onset,
        });
    }
    Ok(labels)
}
