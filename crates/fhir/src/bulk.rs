//! A FHIR bulk export (NDJSON) and a file of labels, as stays to load.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::{PatientId, Row, Stay};

use crate::chart::{Chart, Readings, label};
use crate::error::ChartError;
use crate::identity::{Doubts, Identity, Located, identities};
use crate::mapping::Mapping;
use crate::resources::{Observation, Patient, Resource};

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
    /// One for each labelled encounter. A value that was taken back is [`Row::WITHDRAWN`], and an
    /// encounter without observations has one empty row, so that a site can check every stay
    /// against what it holds.
    pub stays: Vec<Stay>,
    /// For each stay, its line in the file of labels.
    pub label_lines: Vec<usize>,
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
}

/// One version of an Observation. A series of exports may have several.
struct Version {
    /// Of two versions, the one with the higher rank counts, or else the one that was read later.
    /// The rank is when the server last changed it, and then whether it is withdrawn.
    rank: (Option<Timestamp>, bool),
    /// `None` if its encounter has no label.
    label_line: Option<usize>,
    readings: Readings,
    path: Arc<Path>,
    line: usize,
}

/// Reads `files` of Patients, Encounters and Observations. They may be those of a full export and
/// then of its increments, oldest first: only a resource's newest version counts.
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
        versions: Vec::new(),
        newest: HashMap::new(),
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

    let (mut unlabelled_observations, mut skipped_codes) = (0, BTreeMap::new());
    let mut charts = HashMap::<usize, Chart>::new();
    for mut version in reader.versions {
        let Some(label_line) = version.label_line else {
            unlabelled_observations += 1;
            continue;
        };
        // A result that is not a quantity is valid FHIR, and is reported among the skipped codes.
        let is_fatal = |error: &&ChartError| !matches!(error, ChartError::NotQuantity(_));
        if let Some(error) = version.readings.errors.iter().find(is_fatal) {
            return Err(bad_line(&version.path, version.line, error.to_string()));
        }
        for code in version.readings.skipped.drain(..) {
            *skipped_codes.entry(code).or_default() += 1;
        }
        charts
            .entry(label_line)
            .or_default()
            .extend(version.readings);
    }

    let (mut stays, mut label_lines, nobody) = (Vec::new(), Vec::new(), Patient::default());
    for (encounter, stay) in reader.labelled {
        let LabelledStay {
            label_line,
            patient,
            onset,
            admitted,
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
        let chart = charts.remove(&label_line).unwrap_or_default();
        let mut rows = chart.into_rows(Some(admitted), person);
        if rows.is_empty() {
            rows.push(Row::empty(1));
        }
        label(&mut rows, admitted, onset);
        stays.push(Stay {
            patient,
            encounter,
            rows,
        });
        label_lines.push(label_line);
    }
    let (identities, doubts) = identities(&reader.patients);
    Ok(Export {
        stays,
        label_lines,
        unlabelled_observations,
        skipped_codes,
        identities,
        doubts,
    })
}

struct Reader<'a> {
    mapping: &'a Mapping,
    labelled: BTreeMap<String, LabelledStay>,
    patients: BTreeMap<String, Located>,
    versions: Vec<Version>,
    /// For each Observation's id, an index into `versions`.
    newest: HashMap<String, usize>,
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
            Resource::Observation(observation) => self.observe(*observation, path, line)?,
            Resource::Bundle(_) | Resource::OperationOutcome | Resource::Other => {}
        }
        Ok(())
    }

    /// Keeps a version of an Observation, and withdraws whichever version is now out of date.
    fn observe(
        &mut self,
        observation: Observation,
        path: &Arc<Path>,
        line: usize,
    ) -> Result<(), String> {
        let stay = self.stay_of(observation.encounter(), observation.patient())?;
        let label_line = stay.map(|stay| stay.label_line);
        let readings = label_line.map(|_| Readings::of(self.mapping, &observation));
        let mut added = self.versions.len();
        self.versions.push(Version {
            rank: (observation.updated(), observation.is_withdrawn()),
            label_line,
            readings: readings.unwrap_or_default(),
            path: Arc::clone(path),
            line,
        });
        let Some(id) = observation.id else {
            return Ok(());
        };
        let newest = self.newest.entry(id).or_insert(added);
        if *newest != added {
            if self.versions[added].rank >= self.versions[*newest].rank {
                std::mem::swap(newest, &mut added);
            }
            self.versions[added].readings.withdraw();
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
