//! The file that says which encounters of an export to load, whose they are, and when sepsis began.

use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use tamsin_records::table::read_columns;
use tamsin_records::{NotAnId, PatientId, is_null_marker};

use crate::bulk::{ExportError, bad_line};
use crate::resources::is_resource_id;
use crate::text::open_text;

/// Each is required, lest a misspelt heading make everyone healthy.
const HEADINGS: [&str; 3] = ["patient_id", "encounter_id", "sepsis_onset"];

/// A file of labels in memory. It is read only once, since it may be a pipe.
pub struct LabelsFile {
    /// Where it was read from.
    pub path: PathBuf,
    /// What it has.
    pub text: Vec<u8>,
}

impl LabelsFile {
    /// Reads the file to its end.
    pub fn read(path: &Path) -> Result<Self, ExportError> {
        let (path, mut text) = (path.to_owned(), Vec::new());
        match open_text(&path).and_then(|mut file| file.read_to_end(&mut text)) {
            Ok(_) => Ok(Self { path, text }),
            Err(error) => Err(ExportError::Read(path, error)),
        }
    }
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

pub(crate) fn read_labels(LabelsFile { path, text }: &LabelsFile) -> Result<Labels, ExportError> {
    let mut labels = Labels::default();
    let rows = read_columns(text.as_slice(), HEADINGS)
        .map_err(|flaw| bad_line(path, flaw.line as usize, flaw.problem.to_string()))?;
    for (line, [patient, encounter, onset]) in rows {
        let line = line as usize;
        let bad = |reason| bad_line(path, line, reason);
        let patient =
            PatientId::new(patient).ok_or_else(|| bad("patient_id must have 1 to 128 bytes"))?;
        if !is_resource_id(patient.expose()) {
            return Err(bad(
                "patient_id must be a Patient's id, without `|` or outer spaces",
            ));
        }
        let ids = [patient.expose(), &encounter];
        if let Some(fault) = ids.into_iter().find_map(NotAnId::of_chart) {
            return Err(bad(fault.message()));
        }
        // NaT is pandas' word for a missing time.
        let onset = Some(onset)
            .filter(|text| !(text.is_empty() || is_null_marker(text) || text == "NaT"))
            .map(|text| text.parse())
            .transpose();
        let onset = onset
            .map_err(|_| bad("sepsis_onset must be empty, or a time like 2026-03-01T14:00:00Z, with its time zone"))?;
        let index = labels.stays.len();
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
