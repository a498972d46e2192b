//! A series of FHIR bulk exports (NDJSON) and a file of labels, as stays to load.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use tamsin_records::{Provenance, Row, Stay};

use crate::download::oldest_first;
use crate::error::ChartError;
use crate::identity::{Doubts, Fault, Identity, LeftOut, Located, identities};
use crate::labels::{LabelledStay, Labels, LabelsFile, read_labels};
use crate::line::Line;
use crate::mapping::Mapping;
use crate::moment::Moment;
use crate::naming::Naming;
use crate::past::{Past, add_export, date_of_admission};
use crate::reach::{Timeline, milliseconds};
use crate::request::Kind;
use crate::resources::Patient;
use crate::series::{Coverage, Relation};
use crate::server::Server;
use crate::skip::{Skip, Skipped};
use crate::sorting::Sorting;
use crate::stay::{Placement, StayPeriod};
use crate::subject::{Judge, Subject};
use crate::version::Version;

/// Records filed under the wrong patient would outlive that patient's erasure.
pub(crate) const MISFILED: &str = "the labels give this encounter to another patient";

const UNITS_SHOWN: usize = 20;
/// Sepsis may begin on a ward weeks before intensive care, but a wrong year is further off than this.
const ONSET_DISTANCE_MAX: SignedDuration = SignedDuration::from_hours(180 * 24);

const FIRST_HOUR_MAX: u32 = 180 * 24;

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
    /// One for each labelled encounter. A cell is withdrawn if one export gave it a value and a later one
    /// took that away. A stay of which there is neither a value nor a retraction has one empty row.
    pub stays: Vec<Stay>,
    /// For each stay, what the exports say of it, by which a site checks it against what it holds.
    pub provenance: Vec<Provenance>,
    /// For each stay, the time as of which the exports have its results, if their manifests or logs say.
    /// It is in milliseconds since 1970.
    pub times_ms: Vec<Option<u64>>,
    /// Likewise the time of each export that has one.
    pub export_times_ms: Vec<u64>,
    /// For each stay, its line in the file of labels.
    pub label_lines: Vec<usize>,
    /// The lines of those stays for which the exports have neither a value nor a retraction.
    pub unobserved_lines: Vec<usize>,
    /// What else was left out.
    pub skipped: Skipped,
    /// How many values were left out under each code, because the mapping lacks it or they are not
    /// numbers.
    pub skipped_codes: BTreeMap<String, u64>,
    /// How many stays begin with an Encounter that says nothing of where the patient was.
    pub presumed_intensive: usize,
    /// Each sign that an export is not whole, by its manifest, its server's errors or its log.
    pub gaps: Vec<String>,
    /// Whether any of those is more than a doubt about whose a stay is.
    pub may_lack_results: bool,
    /// The ids of the Patients that the last export has.
    pub last_patients: BTreeSet<String>,
    /// The first export's manifest says that it has only what changed since some time.
    pub begins_with_increment: bool,
    /// How many deletions remove nothing, because the export that has their Observations is not named.
    pub unplaced_deletions: usize,
    /// One for each Patient, with or without a stay: an earlier export may have had the stays.
    pub identities: Vec<Identity>,
    /// The identifiers and links that are not in `identities`.
    pub doubts: Doubts,
    /// Those of `doubts` that an operator must settle, in order of line.
    pub faults: Vec<Fault>,
}

/// Reads `exports`, each a list of files: a full export and then its increments. They apply in
/// the order of their manifests' times, or else in the order given.
///
/// `labels_file` is a CSV file of `patient_id,encounter_id,sepsis_onset`, the last a time or empty.
/// Only the encounters in it are read: one that nobody has labelled is not thereby free of sepsis.
pub fn read_export(
    exports: &[Vec<PathBuf>],
    labels_file: &LabelsFile,
    mapping: &Mapping,
    naming: &Naming,
) -> Result<Export, ExportError> {
    read_export_as_of(exports, labels_file, mapping, naming, None)
}

/// As [`read_export`], with the time of the exports that state none, in milliseconds since 1970.
pub fn read_export_as_of(
    exports: &[Vec<PathBuf>],
    labels_file: &LabelsFile,
    mapping: &Mapping,
    naming: &Naming,
    assumed_ms: Option<u64>,
) -> Result<Export, ExportError> {
    let (labels, labels_file) = (read_labels(labels_file)?, labels_file.path.as_path());
    let mut server = Server::new(mapping, &labels);
    let mut pasts = vec![Past::default(); labels.stays.len()];
    let mut newest = (Vec::new(), LeftOut::default());
    let (mut gaps, mut begins_with_increment) = (Vec::new(), false);
    let (mut are_subsets, mut first_is_full) = (Vec::new(), false);
    let mut coverages = [
        Kind::Observation,
        Kind::Encounter,
        Kind::Patient,
        Kind::Location,
    ]
    .map(Coverage::new);
    let assumed = assumed_ms.and_then(|time_ms| Timestamp::from_millisecond(time_ms as i64).ok());
    let mut timeline = Timeline::new(assumed);
    for (number, mut download) in oldest_first(exports)?.into_iter().enumerate() {
        let parse = |text: &str, version| Line::parse(text, version, mapping, &labels);
        download.read(number, parse, |line, text| server.take(line?, text))?;
        server.horizons.push(download.horizon());
        gaps.extend(download.gaps());
        server.date_retractions(download.as_of());
        let repeated = std::mem::take(&mut server.repeated);
        let continues_a_stay = || {
            let new = server
                .observations
                .iter()
                .filter(|it| it.version.export == number);
            (new.filter_map(|it| it.stay())).any(|stay| pasts[stay].last_hour().is_some())
        };
        let relation = match repeated.is_empty() {
            false => Relation::Overlaps,
            true if continues_a_stay() => Relation::ContinuesAStay,
            true => Relation::Unknown,
        };
        for coverage in &mut coverages {
            for request in download.requests_for(coverage.kind) {
                coverage.extend(number, &request, relation);
            }
        }
        let [coverage, ..] = &coverages;
        if coverage.has(number) {
            for (&stay, admission) in &server.admissions {
                if admission.version.export == number {
                    pasts[stay].note_export(number);
                }
            }
        }
        begins_with_increment |= coverage.lacks_beginning();
        first_is_full |= number == 0
            && download
                .requests()
                .iter()
                .any(|it| it.seems_full() && !it.is_bare());
        let has = |kind: Kind| download.has(kind.name());
        timeline.push(
            download.requests(),
            has,
            repeated.iter().any(|&it| it != Kind::Observation),
        );
        are_subsets.push(download.subsetted().is_some());
        newest = identities(&server.patients, naming);
        let sorting = Sorting::new(&server, &labels, judge(&server, &newest.0, naming));
        add_export(number, &server, &labels, &sorting, &mut pasts);
    }
    gaps.extend(BTreeSet::from_iter(
        coverages.iter().flat_map(Coverage::holes),
    ));
    let [coverage, ..] = coverages;

    if let Some((version, reason)) = server.first_modified() {
        return Err(bad_line(&version.path, version.line, reason));
    }
    let (mut identities, left_out) = newest;
    // A later export that lacks a Patient may never have asked for it, and so does not make it newer.
    for identity in &mut identities {
        let exported = timeline.as_of(server.patients[&identity.id].version.export);
        identity.updated = identity.updated.or(exported);
    }
    // After a full export, a deletion of what no export has is of something that never reached a site.
    let mut deletions = server.unseen_deletions.values();
    let lacks_full_export =
        coverage.lacks_beginning() || (!first_is_full && deletions.any(|&export| export == 0));
    let mut export = Export {
        stays: Vec::new(),
        provenance: Vec::new(),
        times_ms: Vec::new(),
        export_times_ms: timeline.times_ms(),
        label_lines: Vec::new(),
        unobserved_lines: Vec::new(),
        skipped: std::mem::take(&mut server.skipped),
        skipped_codes: BTreeMap::new(),
        presumed_intensive: 0,
        gaps,
        may_lack_results: false,
        last_patients: server
            .patients
            .iter()
            .filter(|(_, it)| it.version.export + 1 == exports.len())
            .map(|(id, _)| id.clone())
            .collect(),
        begins_with_increment,
        unplaced_deletions: if lacks_full_export {
            server.unseen_deletions.len()
        } else {
            0
        },
        identities: Vec::new(),
        doubts: left_out.doubts,
        faults: left_out.faults.into_iter().collect(),
    };
    let judge = judge(&server, &identities, naming);
    let confirmed = check_subjects(&server, &labels, &judge, &mut export)?;
    let sorting = Sorting::new(&server, &labels, judge);
    check_observations(&server, &sorting, &mut export)?;
    let (mut headless, mut unconfirmed) = (Vec::new(), Vec::new());
    let (mut cut, mut outlived) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let mut overlapping = sorting.overlapping();
    for (index, (stay, past)) in labels.stays.iter().zip(pasts).enumerate() {
        if let Some(period) = &sorting.periods[index] {
            if let Some(other) = overlapping[index].iter().find_map(|id| labels.index_of(id)) {
                let reason = format!(
                    "this Encounter and that of line {} cover the same hours, and one is a part of \
                     the other, so their results would be stored twice; label only the stay in \
                     intensive care",
                    labels.stays[other].line
                );
                return Err(bad_line(labels_file, stay.line, reason));
            } else if past.first_hour() > Some(FIRST_HOUR_MAX) && !begins_with_increment {
                let reason = "this stay's first result is over 180 days after its start, so \
                              period.start may be a placeholder or a slip; mend the export, or take \
                              this line out";
                return Err(bad_line(labels_file, stay.line, reason));
            }
            let (beginning, hours) = (past.beginning(period.start, &timeline), past.last_hour());
            if beginning.is_some_and(|beginning| coverage.lacks_beginning_of(&beginning)) {
                cut.push(stay.line);
            }
            if let Some(number) = past.first_export_that_lacks_something(&server, index, &timeline)
            {
                outlived.entry(number).or_default().push(stay.line);
            }
            if hours.is_some()
                && period
                    .start
                    .is_some_and(|start| coverage.begins_after(start))
            {
                headless.push(stay.line);
            }
            if hours.is_some() && !confirmed.contains(&index) {
                unconfirmed.push(stay.line);
            }
            export.presumed_intensive +=
                usize::from(!period.is_shown_intensive && !period.is_unit_in_doubt);
            check_stay(&server, index, stay, period, hours, &mut export.skipped).map_err(
                |reason| {
                    let gaps =
                        String::from_iter(export.gaps.iter().map(|gap| format!("\n  {gap}")));
                    bad_line(labels_file, stay.line, reason + &gaps)
                },
            )?;
        }
        // A deleted Encounter has no start, but a site that has lost the stay needs its date again.
        let former_date = past
            .last_date()
            .filter(|_| sorting.periods[index].is_none());
        let as_of = past.as_of(&coverage, &timeline);
        let (mut rows, mut provenance) = past.finish(stay.onset, &timeline);
        provenance.overlapping = std::mem::take(&mut overlapping[index]);
        if rows.is_empty() {
            rows.push(Row {
                label: Some(false),
                ..Row::empty(1)
            });
            export.unobserved_lines.push(stay.line);
        }
        export.stays.push(Stay {
            patient: stay.patient.clone(),
            encounter: stay.encounter.clone(),
            admitted: date_of_admission(&server, index).or(former_date),
            rows,
        });
        export.times_ms.push(as_of.map(milliseconds));
        export.provenance.push(provenance);
        export.label_lines.push(stay.line);
    }
    let reason = "began before the first export's _since; name the full export first";
    export
        .gaps
        .extend(gap_in_stays(labels_file, &headless, reason));
    let reason = "began before the _since of a new Group, or before their patients joined the Group, \
                  and no earlier export has them; name a full export of that Group too";
    export.gaps.extend(gap_in_stays(labels_file, &cut, reason));
    for (number, lines) in outlived {
        let reason = format!(
            "have a result or an Encounter that the later export of {} lacks, although it seems to be a \
             full one, and no export deletes it. If it is an increment that was asked for by POST, add \
             its `?_since=TIME` to the manifest's `request`. If it is a full export, name the \
             increments before it too, or start afresh from it alone with --fhir-replace",
            timeline.description(number).display()
        );
        export
            .gaps
            .extend(gap_in_stays(labels_file, &lines, &reason));
    }
    export.may_lack_results = !export.gaps.is_empty();
    let reason =
        "have no subject that names a Patient of these exports, so they may be somebody else's";
    export
        .gaps
        .extend(gap_in_stays(labels_file, &unconfirmed, reason));
    // A chart replaces the last one, so a Patient whose numbers were left out would lose them.
    identities.retain(|identity| {
        let located = server.patients.get(&identity.id);
        !located.is_some_and(
            |Located {
                 version, patient, ..
             }| {
                are_subsets[version.export]
                    && !version.is_withdrawn
                    && patient.identifier.is_empty()
            },
        )
    });
    export.identities = identities;
    Ok(export)
}

/// Says of the stays on these `lines` of the labels, if there are any, why they are in doubt.
fn gap_in_stays(labels_file: &Path, lines: &[usize], reason: &str) -> Option<String> {
    let (path, first, count) = (labels_file.display(), lines.first()?, lines.len());
    Some(format!(
        "{count} stays, such as that of {path}, line {first}, {reason}"
    ))
}

/// The subject of each resource that names a labelled stay, after its version and the stay's index,
/// and with what to do if it is somebody else.
fn subjects<'a>(
    server: &'a Server,
) -> impl Iterator<Item = (&'a Version, usize, &'a Subject, &'static str)> {
    const MOVED: &str = "; correct the labels, or, if the Encounter has moved between Patients, take it \
                         out of them and see \"Later exports\" in the guide to EHR integration";
    let encounters = server.subjects.iter();
    let encounters = encounters.map(|(version, stay, subject)| (version, *stay, subject, MOVED));
    let observations = server.observations.iter().filter_map(|observed| {
        let stay = observed.stay()?;
        let admission = server.admissions.get(&stay);
        let is_withdrawn = admission.is_some_and(|admission| admission.version.is_withdrawn);
        (!is_withdrawn).then_some((&observed.version, stay, &observed.subject, ""))
    });
    encounters.chain(observations)
}

fn judge<'a>(server: &'a Server, identities: &'a [Identity], naming: &'a Naming) -> Judge<'a> {
    let subjects = subjects(server).map(|(_, _, subject, _)| subject);
    Judge::new(&server.patients, identities, naming, subjects)
}

/// Refuses a labelled stay if one of its resources is about somebody else. Returns the indices of
/// the stays that have a subject which confirms the labels.
fn check_subjects(
    server: &Server,
    labels: &Labels,
    judge: &Judge,
    export: &mut Export,
) -> Result<BTreeSet<usize>, ExportError> {
    let mut confirmed = BTreeSet::new();
    for (version, stay, subject, advice) in subjects(server) {
        match judge.confirms(subject, labels.stays[stay].patient.expose()) {
            Ok(true) if matches!(subject, Subject::Unstated) => {}
            Ok(true) => _ = confirmed.insert(stay),
            Ok(false) => *export.skipped.entry(Skip::UncheckedSubject).or_default() += 1,
            Err(reason) => {
                let advice = if reason == MISFILED { advice } else { "" };
                let reason = format!("{reason}{advice}");
                return Err(bad_line(&version.path, version.line, reason));
            }
        }
    }
    Ok(confirmed)
}

/// Counts what is left out of the Observations' newest versions, and refuses any that cannot be read.
fn check_observations<'a>(
    server: &'a Server,
    sorting: &Sorting<'a>,
    export: &mut Export,
) -> Result<(), ExportError> {
    let mut count = |skip, count| {
        if count > 0 {
            *export.skipped.entry(skip).or_default() += count;
        }
    };
    count(Skip::Disputed, sorting.disputes() as u64);
    let mut unknown_units: Vec<(&Version, &ChartError)> = Vec::new();
    for observed in &server.observations {
        let (version, readings) = (&observed.version, &observed.readings);
        let is_stay_withdrawn = observed
            .stay()
            .is_some_and(|stay| sorting.periods[stay].is_none());
        if version.is_withdrawn || is_stay_withdrawn {
            continue;
        }
        let nearest = sorting.place(observed);
        match nearest {
            Some(Placement::Within) => {}
            Some(Placement::OtherEncounter) => count(Skip::OtherEncounter, readings.measurements()),
            Some(Placement::BeforeIntensiveCare) => {
                count(Skip::BeforeIntensiveCare, readings.measurements())
            }
            Some(Placement::Before) => count(Skip::BeforeAdmission, readings.measurements()),
            Some(Placement::After) => count(Skip::AfterStay, readings.measurements()),
            Some(Placement::Postdated) => count(Skip::Postdated, readings.measurements()),
            Some(Placement::LongBefore) | None => {
                count(Skip::UnlabelledObservation, 1);
                continue;
            }
        }
        for code in &readings.skipped {
            *export.skipped_codes.entry(code.clone()).or_default() += 1;
        }
        for error in readings
            .errors
            .iter()
            .filter(|_| nearest == Some(Placement::Within))
        {
            match error {
                // This is valid FHIR, and is reported among the skipped codes.
                ChartError::NotQuantity(_) => {}
                ChartError::Qualified(_) => count(Skip::Qualified, 1),
                ChartError::Untimed(_)
                | ChartError::Status(_)
                | ChartError::NoUnit(_)
                | ChartError::SkippedUnit(_) => {
                    count(Skip::Unreadable(error.to_string()), 1);
                }
                ChartError::Unit { .. } => {
                    let is_new = unknown_units.iter().all(|(_, known)| *known != error);
                    if is_new && unknown_units.len() < UNITS_SHOWN {
                        unknown_units.push((version, error));
                    }
                }
                _ => return Err(bad_line(&version.path, version.line, error.to_string())),
            }
        }
    }
    refuse_units(&unknown_units)
}

/// Names all the unknown units at once, so that the export need not be read again for each.
fn refuse_units(unknown: &[(&Version, &ChartError)]) -> Result<(), ExportError> {
    let Some(((first, error), others)) = unknown.split_first() else {
        return Ok(());
    };
    let others = others
        .iter()
        .map(|(version, error)| bad_line(&version.path, version.line, error.to_string()));
    let others = String::from_iter(others.map(|other| format!("\n  {other}")));
    Err(bad_line(
        &first.path,
        first.line,
        format!("{error}{others}"),
    ))
}

/// Requires that the exports have a labelled stay's Encounter and Patient, and counts what is
/// uncertain about its start. Its results, if it has any, cover so many `hours`.
fn check_stay(
    server: &Server,
    index: usize,
    stay: &LabelledStay,
    period: &StayPeriod,
    hours: Option<u32>,
    skipped: &mut Skipped,
) -> Result<(), String> {
    let lacks = |what| {
        format!(
            "the export has no such {what}; name the export that has it too, or take this line out"
        )
    };
    if !server.admissions.contains_key(&index) {
        return Err(lacks("Encounter"));
    }
    let start = period.start.ok_or(
        "this Encounter's period.start is missing, is a placeholder, or does not give the day; mend \
         the export, or take this line out",
    )?;
    let after_stay = |onset: Moment| match period.end {
        Some(end) => Some(onset.since(end)),
        None => Some(onset.since(start) - SignedDuration::from_hours(hours?.into())),
    };
    if let Some(onset) = stay.onset.map(Moment::from)
        && (start.since(onset) > ONSET_DISTANCE_MAX || after_stay(onset) > Some(ONSET_DISTANCE_MAX))
    {
        return Err(
            "sepsis_onset is over 180 days away from the stay, so it may be a placeholder or \
                    a slip; correct it, or leave it empty if there was no sepsis"
                .into(),
        );
    }
    let located = server.patients.get(stay.patient.expose());
    let patient = located.map(|located| &located.patient);
    let is_unreadable = |it: &Patient| it.birth_date.is_some() && it.age_on(start.day).is_none();
    let doubts = [
        (patient.is_some_and(is_unreadable), Skip::BirthDate),
        (
            patient.is_some_and(Patient::has_unreadable_gender),
            Skip::Gender,
        ),
        (start.instant.is_none(), Skip::TimeOfAdmission),
        (period.is_unit_in_doubt, Skip::UnitInDoubt),
    ];
    for (_, skip) in doubts.into_iter().filter(|(applies, _)| *applies) {
        *skipped.entry(skip).or_default() += 1;
    }
    match located {
        None => Err(lacks("Patient")),
        Some(located) if located.version.is_withdrawn => {
            let reason = "the server has deleted this Patient, but not the Encounter; erase the \
                          patient, and take this line out";
            Err(reason.into())
        }
        Some(_) => Ok(()),
    }
}

pub(crate) fn bad_line(path: &Path, line: usize, reason: impl Into<String>) -> ExportError {
    ExportError::Line {
        path: path.into(),
        line,
        reason: reason.into(),
    }
}
