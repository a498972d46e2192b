//! A series of FHIR bulk exports (NDJSON) and a file of labels, as stays to load.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jiff::Timestamp;
use serde::Deserialize;
use tamsin_records::{PatientId, Row, Stay};

use crate::chart::{Chart, label};
use crate::error::ChartError;
use crate::identity::{Doubts, Fault, Identity, LeftOut, Linked, identities};
use crate::mapping::Mapping;
use crate::naming::Naming;
use crate::resources::{Patient, is_resource_id};
use crate::server::Server;
use crate::subject::Judge;
use crate::version::Version;

/// Records filed under the wrong patient would outlive that patient's erasure.
pub(crate) const MISFILED: &str = "the labels give this encounter to another patient";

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
    /// One for each labelled encounter. An hour has a row for each version that the exports gave
    /// it, oldest first, so that a site can check the stay against what it holds. A stay that never
    /// had a value has one empty row.
    pub stays: Vec<Stay>,
    /// For each stay, its line in the file of labels.
    pub label_lines: Vec<usize>,
    /// The lines of those stays for which the exports have neither a value nor a retraction.
    pub unobserved_lines: Vec<usize>,
    /// What else was left out.
    pub skipped: Skipped,
    /// How many values were left out under each code, because the mapping lacks it or they are not
    /// numbers.
    pub skipped_codes: BTreeMap<String, u64>,
    /// One for each Patient, with or without a stay: an earlier export may have had the stays.
    pub identities: Vec<Identity>,
    /// The identifiers and links that are not in `identities`.
    pub doubts: Doubts,
    /// Those of `doubts` that an operator must settle, in order of line.
    pub faults: Vec<Fault>,
}

#[derive(Deserialize)]
struct Label {
    patient_id: String,
    encounter_id: String,
    /// Not an `Option`, lest a misspelt heading make everyone healthy.
    sepsis_onset: String,
}

/// Why a resource or a reading was left out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Skip {
    Unused(String),
    UnlabelledEncounter,
    UnlabelledObservation,
    BeforeAdmission,
    Qualified,
    UnlabelledChange,
    RetractionWithoutId,
    DeletedPatient,
    UncheckedSubject,
}

impl fmt::Display for Skip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unused(kind) => return write!(f, "resources of the type {kind}"),
            Self::UnlabelledEncounter => "Encounters that have no label",
            Self::UnlabelledObservation => "observations of encounters that have no label",
            Self::BeforeAdmission => "readings from before their encounter began",
            Self::Qualified => "readings with a focus, such as a foetus, or a modifierExtension",
            Self::UnlabelledChange => {
                "retractions and moves out of encounters that have no label or are not in these \
                 exports; if those were loaded, label them and name their exports too"
            }
            Self::RetractionWithoutId => "retractions that have no id, and so take nothing back",
            Self::DeletedPatient => "deletions of Patients; only `tamsin erase` removes a patient",
            Self::UncheckedSubject => {
                "checks of the labels against a subject that names no Patient of these exports"
            }
        })
    }
}

/// How many were left out, by reason.
pub type Skipped = BTreeMap<Skip, u64>;

pub(crate) struct LabelledStay {
    line: usize,
    pub patient: PatientId,
    encounter: String,
    onset: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Labels {
    pub stays: Vec<LabelledStay>,
    by_encounter: HashMap<String, usize>,
}

impl Labels {
    pub fn index_of(&self, encounter: &str) -> Option<usize> {
        self.by_encounter.get(encounter).copied()
    }
}

/// One encounter's hours, and each hour's versions.
type Past = BTreeMap<u32, Vec<Row>>;

/// Reads `exports`, each a list of files: a full export and then its increments, oldest first.
///
/// `labels_file` is a CSV file of `patient_id,encounter_id,sepsis_onset`, the last a time or empty.
/// Only the encounters in it are read: one that nobody has labelled is not thereby free of sepsis.
pub fn read_export(
    exports: &[Vec<PathBuf>],
    labels_file: &Path,
    mapping: &Mapping,
    naming: &Naming,
) -> Result<Export, ExportError> {
    let labels = read_labels(labels_file)?;
    let mut server = Server::new(mapping, &labels);
    let mut pasts = vec![Past::new(); labels.stays.len()];
    let (mut linked, mut newest) = (Linked::new(), (Vec::new(), LeftOut::default()));
    for (number, files) in exports.iter().enumerate() {
        for path in files {
            let shared: Arc<Path> = path.as_path().into();
            for (text, line) in open(path)?.lines().zip(1..) {
                let text = text.map_err(|error| ExportError::Read(path.clone(), error))?;
                if !text.trim().is_empty() {
                    let taken = server.take(&text, Version::new(&shared, line, number, &text));
                    taken.map_err(|reason| bad_line(path, line, reason))?;
                }
            }
        }
        add_versions(&server, &labels, &mut pasts);
        newest = identities(&server.patients, naming, &mut linked);
    }

    if let Some((version, reason)) = server.first_modified() {
        return Err(bad_line(&version.path, version.line, reason));
    }
    let (identities, left_out) = newest;
    let mut export = Export {
        stays: Vec::new(),
        label_lines: Vec::new(),
        unobserved_lines: Vec::new(),
        skipped: std::mem::take(&mut server.skipped),
        skipped_codes: BTreeMap::new(),
        identities,
        doubts: left_out.doubts,
        faults: left_out.faults.into_iter().collect(),
    };
    check_subjects(&server, &labels, naming, &mut export)?;
    check_observations(&server, &mut export)?;
    let observations = server
        .observations
        .iter()
        .filter(|observed| observed.version.is_withdrawn);
    let mut retracted: HashSet<usize> = observations.filter_map(|observed| observed.stay).collect();
    let admissions = server
        .admissions
        .iter()
        .filter(|(_, admission)| admission.version.is_withdrawn);
    retracted.extend(admissions.map(|(&stay, _)| stay));
    for (index, (stay, past)) in labels.stays.iter().zip(pasts).enumerate() {
        let admitted = check_stay(&server, index, stay, labels_file)?;
        let mut rows = Vec::from_iter(past.into_values().flatten());
        if rows.is_empty() {
            rows.push(Row::empty(1));
            export
                .unobserved_lines
                .extend((!retracted.contains(&index)).then_some(stay.line));
        }
        label(&mut rows, admitted, stay.onset);
        export.stays.push(Stay {
            patient: stay.patient.clone(),
            encounter: stay.encounter.clone(),
            rows,
        });
        export.label_lines.push(stay.line);
    }
    Ok(export)
}

/// Adds to `pasts` each hour that the export which was read last has changed.
fn add_versions(server: &Server, labels: &Labels, pasts: &mut [Past]) {
    let mut charts = Vec::from_iter(pasts.iter().map(|_| Chart::default()));
    for observed in &server.observations {
        if let Some(stay) = observed.stay {
            charts[stay].extend(&observed.readings);
        }
    }
    for (index, (chart, past)) in charts.into_iter().zip(pasts).enumerate() {
        let mut present = BTreeMap::new();
        if let Some(admission) = server.admissions.get(&index)
            && admission.start.is_some()
            && !admission.version.is_withdrawn
        {
            let patient = labels.stays[index].patient.expose();
            let (located, nobody) = (server.patients.get(patient), Patient::default());
            let person = located.map_or(&nobody, |located| &located.patient);
            for row in chart.into_rows(admission.start, person) {
                past.entry(row.hour).or_default();
                present.insert(row.hour, row);
            }
        }
        for (hour, versions) in past {
            let row = present.remove(hour).unwrap_or(Row::empty(*hour));
            if versions.last() != Some(&row) {
                versions.push(row);
            }
        }
    }
}

/// Refuses a labelled stay if one of its resources is about somebody else.
fn check_subjects(
    server: &Server,
    labels: &Labels,
    naming: &Naming,
    export: &mut Export,
) -> Result<(), ExportError> {
    const MOVED: &str = "; correct the labels, or, if the Encounter has moved between Patients, take it \
                         out of them and see \"Later exports\" in the guide to EHR integration";
    let encounters = server.subjects.iter();
    let encounters = encounters.map(|(version, stay, subject)| (version, *stay, subject, MOVED));
    let observations = server.observations.iter().filter_map(|observed| {
        let stay = observed.stay?;
        let admission = server.admissions.get(&stay);
        let is_withdrawn = admission.is_some_and(|admission| admission.version.is_withdrawn);
        (!is_withdrawn).then_some((&observed.version, stay, &observed.subject, ""))
    });
    let all = encounters.chain(observations);
    let subjects = all.clone().map(|(_, _, subject, _)| subject);
    let judge = Judge::new(&server.patients, &export.identities, naming, subjects);
    for (version, stay, subject, advice) in all {
        match judge.confirms(subject, labels.stays[stay].patient.expose()) {
            Ok(true) => {}
            Ok(false) => *export.skipped.entry(Skip::UncheckedSubject).or_default() += 1,
            Err(reason) => {
                let advice = if reason == MISFILED { advice } else { "" };
                let reason = format!("{reason}{advice}");
                return Err(bad_line(&version.path, version.line, reason));
            }
        }
    }
    Ok(())
}

/// Counts what is left out of the Observations' newest versions, and refuses any that cannot be read.
fn check_observations(server: &Server, export: &mut Export) -> Result<(), ExportError> {
    for observed in &server.observations {
        let (version, readings) = (&observed.version, &observed.readings);
        let (skip, count) = match observed.stay {
            None => (
                Skip::UnlabelledObservation,
                u64::from(!version.is_withdrawn),
            ),
            Some(stay) => {
                let admission = server.admissions.get(&stay);
                if admission.is_some_and(|admission| admission.version.is_withdrawn) {
                    continue;
                }
                let start = admission.and_then(|admission| admission.start);
                (
                    Skip::BeforeAdmission,
                    start.map_or(0, |start| readings.before(start)),
                )
            }
        };
        if count > 0 {
            *export.skipped.entry(skip).or_default() += count;
        }
        for error in &readings.errors {
            match error {
                // This is valid FHIR, and is reported among the skipped codes.
                ChartError::NotQuantity(_) => {}
                ChartError::Qualified(_) => {
                    *export.skipped.entry(Skip::Qualified).or_default() += 1
                }
                _ => return Err(bad_line(&version.path, version.line, error.to_string())),
            }
        }
        for code in &readings.skipped {
            *export.skipped_codes.entry(code.clone()).or_default() += 1;
        }
    }
    Ok(())
}

/// Requires that the exports have a labelled stay's Encounter and Patient. Returns when it began.
fn check_stay(
    server: &Server,
    index: usize,
    stay: &LabelledStay,
    labels_file: &Path,
) -> Result<Timestamp, ExportError> {
    let lacks = |what| {
        let advice = "name the export that has it too, or take this line out";
        let reason = format!("the export has no such {what}; {advice}");
        bad_line(labels_file, stay.line, reason)
    };
    let admission = server.admissions.get(&index);
    if admission.is_some_and(|admission| admission.version.is_withdrawn) {
        // No hour of it has a value left to label.
        return Ok(Timestamp::UNIX_EPOCH);
    }
    // Counting from the first observation instead would shift every hour when an earlier one turned
    // up.
    let Some(start) = admission.and_then(|known| known.start) else {
        return Err(lacks("Encounter with a period.start"));
    };
    match server.patients.get(stay.patient.expose()) {
        None => Err(lacks("Patient")),
        Some(located) if located.version.is_withdrawn => {
            let reason = "the server has deleted this Patient, but not the Encounter; erase the \
                          patient, and take this line out";
            Err(bad_line(labels_file, stay.line, reason))
        }
        Some(_) => Ok(start),
    }
}

fn read_labels(path: &Path) -> Result<Labels, ExportError> {
    let mut labels = Labels::default();
    for (label, line) in csv::Reader::from_reader(open(path)?)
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
        labels.stays.push(LabelledStay {
            line,
            patient,
            encounter,
            onset,
        });
    }
    Ok(labels)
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
