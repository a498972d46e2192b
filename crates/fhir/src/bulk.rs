//! A FHIR bulk export (NDJSON) and a file of labels, as stays to load.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::{PatientId, Stay};

use crate::chart::{Chart, label};
use crate::identity::{Doubts, Identity, Located, identities};
use crate::mapping::Mapping;
use crate::resources::{Patient, Resource};

/// Why an export cannot be loaded. The text names a file and a line, never a patient or a value.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// A file cannot be read.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    /// A line cannot be used.
    #[error("{path}, line {line}: {reason}")]
    Line {
        /// Which file.
        path: PathBuf,
        /// Counted from 1.
        line: usize,
        /// What is wrong with it.
        reason: String,
    },
}

/// What an export held.
pub struct Export {
    /// One for each labelled encounter with a usable observation.
    pub stays: Vec<Stay>,
    /// Observations left out because the labels do not list their encounter.
    pub unlabelled_observations: u64,
    /// How many values were left out under each code, because the mapping lacks it or they are not
    /// numbers.
    pub skipped_codes: BTreeMap<String, u64>,
    /// One for each Patient, with or without a stay: an earlier export may have had the stays.
    pub identities: Vec<Identity>,
    /// The identifiers and links that are not in `identities`.
    pub doubts: Doubts,
}

#[derive(Deserialize)]
struct Label {
    patient_id: String,
    encounter_id: String,
    /// Not an `Option`, lest a misspelt heading make everyone healthy.
    sepsis_onset: String,
}

/// A labelled encounter, as its resources turn up.
struct LabelledStay {
    label_line: usize,
    patient: PatientId,
    onset: Option<Timestamp>,
    admitted: Option<Timestamp>,
    chart: Chart,
}

/// Reads `files` of Patients, Encounters and Observations, in any order.
///
/// `labels` is a CSV file of `patient_id,encounter_id,sepsis_onset`, the last a time or empty. Only
/// the encounters in it are read: one that nobody has labelled is not thereby free of sepsis.
pub fn read_export(
    files: &[PathBuf],
    labels: &Path,
    mapping: &Mapping,
) -> Result<Export, ExportError> {
    let mut reader = Reader {
        mapping,
        labelled: read_labels(labels)?,
        patients: BTreeMap::new(),
        unlabelled: 0,
        skipped: BTreeMap::new(),
    };
    for path in files {
        let shared: Arc<Path> = path.as_path().into();
        for (index, line) in open(path)?.lines().enumerate() {
            let line = line.map_err(|error| ExportError::Read(path.clone(), error))?;
            if !line.trim().is_empty() {
                reader
                    .take(&line, &shared, index + 1)
                    .map_err(|reason| bad_line(path, index + 1, reason))?;
            }
        }
    }

    let (mut stays, nobody) = (Vec::new(), Patient::default());
    for (encounter, stay) in reader.labelled {
        let LabelledStay {
            label_line,
            patient,
            onset,
            admitted,
            chart,
        } = stay;
        // Counting from the first observation instead would shift every hour when an earlier one
        // turned up.
        let admitted = admitted.ok_or_else(|| {
            bad_line(
                labels,
                label_line,
                "the export has no such Encounter with a period.start",
            )
        })?;
        let person = reader.patients.get(patient.expose());
        let person = person.map_or(&nobody, |located| &located.patient);
        let mut rows = chart.into_rows(Some(admitted), person);
        label(&mut rows, admitted, onset);
        if !rows.is_empty() {
            stays.push(Stay {
                patient,
                encounter,
                rows,
            });
        }
    }
    let (identities, doubts) = identities(&reader.patients);
    Ok(Export {
        stays,
        unlabelled_observations: reader.unlabelled,
        skipped_codes: reader.skipped,
        identities,
        doubts,
    })
}

struct Reader<'a> {
    mapping: &'a Mapping,
    labelled: BTreeMap<String, LabelledStay>,
    patients: BTreeMap<String, Located>,
    unlabelled: u64,
    skipped: BTreeMap<String, u64>,
}

impl Reader<'_> {
    fn take(&mut self, text: &str, path: &Arc<Path>, line: usize) -> Result<(), String> {
        match serde_json::from_str(text).map_err(|_| "not a well-formed FHIR resource")? {
            Resource::Patient(patient) => {
                if let Some(id) = patient.id.clone() {
                    let path = Arc::clone(path);
                    self.patients.insert(
                        id,
                        Located {
                            path,
                            line,
                            patient,
                        },
                    );
                }
            }
            Resource::Encounter(encounter) => {
                if let Some(stay) =
                    self.stay_of(encounter.id.as_deref(), encounter.subject.id_of("Patient"))?
                {
                    stay.admitted = encounter.start();
                }
            }
            Resource::Observation(observation) => {
                let mapping = self.mapping;
                match self.stay_of(observation.encounter(), observation.patient())? {
                    Some(stay) => {
                        for code in stay
                            .chart
                            .add(mapping, &observation)
                            .map_err(|error| error.to_string())?
                        {
                            *self.skipped.entry(code).or_default() += 1;
                        }
                    }
                    None => self.unlabelled += 1,
                }
            }
            Resource::Bundle(_) | Resource::OperationOutcome | Resource::Other => {}
        }
        Ok(())
    }

    /// Records filed under the wrong patient would outlive that patient's erasure, so a mismatch is
    /// an error.
    fn stay_of(
        &mut self,
        encounter: Option<&str>,
        patient: Option<&str>,
    ) -> Result<Option<&mut LabelledStay>, String> {
        match encounter.and_then(|id| self.labelled.get_mut(id)) {
            Some(stay) if patient.is_some_and(|id| id != stay.patient.expose()) => {
                Err("the labels give this encounter to another patient".into())
            }
            stay => Ok(stay),
        }
    }
}

fn read_labels(path: &Path) -> Result<BTreeMap<String, LabelledStay>, ExportError> {
    let mut labelled = BTreeMap::new();
    for (label, line) in csv::Reader::from_reader(open(path)?)
        .into_deserialize::<Label>()
        .zip(2..)
    {
        let bad = |reason| bad_line(path, line, reason);
        let label =
            label.map_err(|_| bad("expected the columns patient_id,encounter_id,sepsis_onset"))?;
        let patient = PatientId::new(label.patient_id)
            .ok_or_else(|| bad("patient_id must have 1 to 128 bytes"))?;
        let onset = Some(label.sepsis_onset)
            .filter(|text| !text.is_empty())
            .map(|text| text.parse())
            .transpose();
        let onset = onset
            .map_err(|_| bad("sepsis_onset must be empty, or a time like 2026-03-01T14:00:00Z"))?;
        let stay = LabelledStay {
            label_line: line,
            patient,
            onset,
            admitted: None,
            chart: Chart::default(),
        };
        if labelled.insert(label.encounter_id, stay).is_some() {
            return Err(bad("this encounter is labelled twice"));
        }
    }
    Ok(labelled)
}

fn open(path: &Path) -> Result<BufReader<File>, ExportError> {
    File::open(path)
        .map(BufReader::new)
        .map_err(|error| ExportError::Read(path.into(), error))
}

fn bad_line(path: &Path, line: usize, reason: impl Into<String>) -> ExportError {
    ExportError::Line {
        path: path.into(),
        line,
        reason: reason.into(),
    }
}
