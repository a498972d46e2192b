//! Reads what an EHR prefetched for a CDS Hooks call.
//!
//! The rule: all that was sent is either used, or ends in a refusal, a [`Caveat`] or a note. A
//! thing that is absent or cannot be read never counts as being in order.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use tamsin_records::{GAP_HOURS, Row};

use crate::chart::Chart;
use crate::error::ChartError;
use crate::mapping::{Mapping, column_index};
use crate::naming::Naming;
use crate::resources::{
    Bundle, Encounter, Identifier, LOINC, Observation, Patient, Reference, Resource, Target,
    refuse_modifiers,
};
use crate::subject::has_number;
use crate::version::Age;

/// The search finds the patient's earlier stays too. What precedes admission by less than this may
/// be of the same illness, as an emergency department's lactate is.
const LEAD_UP: SignedDuration = SignedDuration::from_hours(24);
/// How far the clock of an EHR or a monitor may be ahead of the site's.
const CLOCK_SKEW: SignedDuration = SignedDuration::from_mins(5);
const CODES_SHOWN: usize = 10;
const OTHER_PATIENT: &str = "the EHR sent data of another patient";
const WITHDRAWN_ENCOUNTER: &str =
    "the EHR says that this encounter is cancelled or entered in error";

/// The ids in a call's context, and the resources that came with it.
pub struct Prefetched<'a> {
    /// Whose chart is open.
    pub patient_id: &'a str,
    /// Which of their encounters, if the call says.
    pub encounter_id: Option<&'a str>,
    /// Should be a Patient.
    pub patient: Option<Resource>,
    /// Should be an Encounter.
    pub encounter: Option<Resource>,
    /// Should be a Bundle, unless there are no observations.
    pub observations: Option<Resource>,
}

/// A reason to doubt a risk that the rows cannot show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caveat {
    /// The search says that it found, or could have found, more.
    Incomplete,
    /// There is no Encounter, or its start cannot be read.
    NoAdmission,
    /// The newest reading is too long before now, or before the end of an encounter that is over.
    Stale,
    /// A measurement was left out, because its time is still to come.
    Postdated,
    /// There is no Patient, or its date of birth cannot be read.
    UnknownAge,
    /// A resource was used that does not say whose it is.
    Unattributed,
    /// A measurement from around the stay was left out, for its time or its encounter.
    OutsideStay,
    /// Something was left out that might have been one of the model's measurements.
    Unrecognised,
}

impl Caveat {
    /// The code of its warning, and the text.
    pub fn warning(self) -> (&'static str, &'static str) {
        use tamsin_records::Doubt;
        match self {
            Self::Incomplete => (
                Doubt::MissingHistory.code(),
                "The EHR says that it may have sent only a part of the observations.",
            ),
            Self::NoAdmission => (
                Doubt::MissingHistory.code(),
                "The EHR sent no time of admission, so the stay is taken to begin at its first \
                 observation.",
            ),
            Self::Stale => (
                Doubt::MissingHistory.code(),
                "The latest hours of this stay have no measurement, so the risk is out of date.",
            ),
            Self::Postdated => (
                "outside_stay",
                "Left out: results that are dated in the future.",
            ),
            Self::UnknownAge => (
                "unknown_age",
                "The EHR sent no readable date of birth, and the model is made for adults.",
            ),
            Self::Unattributed => (
                "unattributed_data",
                "Some data does not say whose it is, and was taken to be this patient's.",
            ),
            Self::OutsideStay => (
                "outside_stay",
                "Left out: recent results of another encounter, or from before this encounter's \
                 start or after its end.",
            ),
            Self::Unrecognised => (
                Doubt::UNREADABLE_CODE,
                "Left out: results that are not Observations, or have no LOINC code.",
            ),
        }
    }
}

/// What a call says of a stay.
#[derive(Default)]
pub struct ChartedStay {
    /// At least one.
    pub rows: Vec<Row>,
    /// The time of its newest reading.
    pub as_of: Timestamp,
    /// When the encounter ended, if it is over.
    ended: Option<Timestamp>,
    /// Why the rows may mislead.
    pub caveats: BTreeSet<Caveat>,
    /// The first error of each measurement, which bounds a card.
    pub unreadable: BTreeMap<Option<String>, ChartError>,
    /// How many observations are of the time before this stay and its lead-up.
    earlier: usize,
    /// The LOINC codes that the mapping does not list.
    unlisted: BTreeSet<String>,
}

impl ChartedStay {
    /// The stay, or why no risk can be given.
    pub fn read(mapping: &Mapping, call: Prefetched<'_>) -> Result<Self, String> {
        let (mut stay, patient_id) = (Self::default(), call.patient_id);
        let patient = match call.patient {
            Some(Resource::Patient(patient)) => {
                stay.attribute(patient.id.as_deref().map(|id| id == patient_id))?;
                refuse_modifiers(&patient.modifier_extension)?;
                patient
            }
            _ => Patient::default(),
        };
        let encounter = match call.encounter {
            Some(Resource::Encounter(encounter)) => Some(encounter),
            _ => None,
        };
        let sent_id = encounter.as_ref().and_then(|sent| sent.id.as_deref());
        if let Some(encounter) = &encounter {
            let is_asked_for = call.encounter_id.zip(sent_id).map(|(own, id)| own == id);
            if is_asked_for == Some(false) {
                return Err("the EHR sent another encounter than the one that is open".into());
            }
            if encounter.is_withdrawn() {
                return Err(WITHDRAWN_ENCOUNTER.into());
            }
            refuse_modifiers(&encounter.modifier_extension)?;
            let by_context = is_asked_for.filter(|_| !encounter.subject.is_uuid());
            stay.attribute(names(&encounter.subject, patient_id, &patient).or(by_context))?;
            if call.encounter_id.is_some() && sent_id.is_none() {
                stay.caveats.insert(Caveat::Unattributed);
            }
        }
        let bounds = Bounds {
            patient_id,
            patient: &patient,
            encounter_id: call.encounter_id.or(sent_id),
            start: encounter.as_ref().and_then(Encounter::start),
            end: encounter.as_ref().and_then(Encounter::end),
            now: Timestamp::now(),
        };
        let chart = match call.observations {
            Some(Resource::Bundle(bundle)) => stay.read_bundle(mapping, &bounds, bundle)?,
            Some(_) => return Err("the EHR could not supply the observations".into()),
            None => Chart::default(),
        };
        let Some(latest) = chart.latest() else {
            let reason = "this stay has no vital sign or laboratory result that the model can use";
            let errors = stay.unreadable.values().map(|error| format!("; {error}"));
            let postdated = stay.caveats.contains(&Caveat::Postdated);
            let postdated = postdated.then(|| "; results are dated in the future".into());
            let errors = String::from_iter(errors.chain(postdated));
            return Err(format!("{reason}{errors}"));
        };
        stay.ended = bounds.end.filter(|&end| end <= bounds.now);
        let unmeasured = stay.ended.unwrap_or(bounds.now).duration_since(latest);
        if unmeasured.as_hours() >= GAP_HOURS.into() {
            stay.caveats.insert(Caveat::Stale);
        }
        (stay.as_of, stay.rows) = (latest, chart.into_rows(bounds.start, &patient));
        let age = column_index("Age").expect("age is a standard column");
        if stay.rows.iter().all(|row| row.values[age].is_nan()) {
            stay.caveats.insert(Caveat::UnknownAge);
        }
        if bounds.start.is_none() {
            stay.caveats.insert(Caveat::NoAdmission);
        }
        Ok(stay)
    }

    /// What a reader should know that is no reason for doubt: that the encounter is over, and what
    /// was left out that nearly every chart has.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        if let Some(ended) = self.ended {
            let ended = ended.strftime("%Y-%m-%d %H:%M UTC");
            notes.push(format!(
                "This encounter ended at {ended}, so the risk is not the patient's present one."
            ));
        }
        if self.earlier > 0 {
            let (count, hours) = (self.earlier, LEAD_UP.as_hours());
            notes.push(format!(
                "Not used: observations from over {hours} hours before admission ({count})."
            ));
        }
        if !self.unlisted.is_empty() {
            let shown = Vec::from_iter(self.unlisted.iter().take(CODES_SHOWN).cloned());
            notes.push(format!(
                "Not used: LOINC codes that the model does not take ({}), such as {}.",
                self.unlisted.len(),
                shown.join(", ")
            ));
        }
        notes
    }

    /// Refuses a resource that is another patient's, and doubts one that does not say.
    fn attribute(&mut self, is_own: Option<bool>) -> Result<(), String> {
        match is_own {
            Some(true) => {}
            Some(false) => return Err(OTHER_PATIENT.into()),
            None => _ = self.caveats.insert(Caveat::Unattributed),
        }
        Ok(())
    }

    fn read_bundle(
        &mut self,
        mapping: &Mapping,
        bounds: &Bounds<'_>,
        bundle: Bundle,
    ) -> Result<Chart, String> {
        let (is_partial, total) = (bundle.is_partial(), bundle.total);
        let (mut observations, mut errors) = (Vec::new(), Vec::new());
        for resource in bundle.into_resources() {
            match resource {
                Ok(Resource::Observation(observation)) => observations.push(*observation),
                Ok(Resource::Patient(included)) => {
                    self.attribute(included.id.map(|id| id == bounds.patient_id))?;
                }
                Ok(Resource::Encounter(included)) => {
                    self.attribute(names(&included.subject, bounds.patient_id, bounds.patient))?;
                    let is_own =
                        included.id.is_some() && included.id.as_deref() == bounds.encounter_id;
                    if is_own && included.is_withdrawn() {
                        return Err(WITHDRAWN_ENCOUNTER.into());
                    }
                }
                Ok(Resource::OperationOutcome) => _ = self.caveats.insert(Caveat::Incomplete),
                Ok(Resource::Bundle(_) | Resource::Other) => {
                    self.caveats.insert(Caveat::Unrecognised);
                }
                Err(error) => errors.push(error),
            }
        }
        if is_partial || total.is_some_and(|total| total > observations.len() as u64) {
            self.caveats.insert(Caveat::Incomplete);
        }
        let mut chart = Chart::default();
        for observation in newest_versions(observations)? {
            if self.admits(mapping, bounds, &observation)? {
                errors.extend(chart.add(mapping, &observation));
            }
        }
        for error in errors {
            let column = error.column().map(|column| column.to_string());
            self.unreadable.entry(column).or_insert(error);
        }
        Ok(chart)
    }

    /// Whether an observation is of this stay. Also accounts for what the chart will not take of it.
    fn admits(
        &mut self,
        mapping: &Mapping,
        bounds: &Bounds<'_>,
        observation: &Observation,
    ) -> Result<bool, String> {
        let encounters = observation.encounter().zip(bounds.encounter_id);
        let is_of_encounter = encounters.map(|(id, own)| id == own);
        let is_of_patient = names(&observation.subject, bounds.patient_id, bounds.patient);
        // A uuid that is not the patient's id may be a stranger's, whatever the encounter.
        let by_encounter =
            is_of_encounter.filter(|&is_own| is_own && !observation.subject.is_uuid());
        self.attribute(is_of_patient.or(by_encounter))?;
        if observation.is_withdrawn() {
            return Ok(false);
        }
        let since = |bound: Option<Timestamp>| Some(observation.time()?.duration_since(bound?));
        let stay_time = since(bounds.start).unwrap_or_default();
        if stay_time < -LEAD_UP && is_of_encounter != Some(true) {
            self.earlier += 1;
            return Ok(false);
        }
        let is_after_end = since(bounds.end).is_some_and(|time| time.is_positive());
        // A result that names this encounter may come in after its end.
        let is_inside = !stay_time.is_negative() && is_of_encounter.unwrap_or(!is_after_end);
        let is_postdated = since(Some(bounds.now)).is_some_and(|ahead| ahead > CLOCK_SKEW);
        let caveat = match (is_postdated, is_inside) {
            (true, _) => Some(Caveat::Postdated),
            (false, false) => Some(Caveat::OutsideStay),
            (false, true) => None,
        };
        for value in mapping.values(observation) {
            if mapping.rule(observation, value.code).is_some() {
                self.caveats.extend(caveat);
            } else if let Some(code) = value.code.codes_in(LOINC).find(|code| is_loinc(code)) {
                self.unlisted.insert(code.into());
            } else {
                self.caveats.insert(Caveat::Unrecognised);
            }
        }
        Ok(caveat.is_none())
    }
}

/// Only the newest version of each Observation counts, as in an export.
fn newest_versions(observations: Vec<Observation>) -> Result<Vec<Observation>, &'static str> {
    let age = |observation: &Observation| Age {
        updated: observation.updated(),
        export: 0,
        is_withdrawn: observation.is_withdrawn(),
    };
    let (mut newest, mut places) = (Vec::new(), BTreeMap::new());
    for observation in observations {
        let place = match observation.id.clone() {
            Some(id) => *places.entry(id).or_insert(newest.len()),
            None => newest.len(),
        };
        let Some(earlier) = newest.get_mut(place) else {
            newest.push(observation);
            continue;
        };
        match age(&observation).supersedes(age(earlier)) {
            Some(true) => *earlier = observation,
            None if *earlier != observation => {
                return Err(
                    "the EHR sent two versions of an observation, and does not say which is newer",
                );
            }
            _ => {}
        }
    }
    Ok(newest)
}

/// What marks an observation as this stay's.
struct Bounds<'a> {
    patient_id: &'a str,
    patient: &'a Patient,
    encounter_id: Option<&'a str>,
    start: Option<Timestamp>,
    end: Option<Timestamp>,
    /// By the site's clock.
    now: Timestamp,
}

/// Whether `subject` is the patient. `None` if the call does not show that.
fn names(subject: &Reference, patient_id: &str, patient: &Patient) -> Option<bool> {
    let is_no_patient = ["Group", "Device", "Location"]
        .iter()
        .any(|kind| subject.id_of(kind).is_some());
    let is_own = subject.id_of("Patient").map(|id| id == patient_id);
    let by_number = |given: &Identifier| has_number(patient, given, &Naming::default());
    let otherwise = match subject.target() {
        Some(Target::Uuid(id)) if id == patient_id => Some(true),
        Some(Target::Identified(given)) => by_number(&given),
        _ => subject.number().as_ref().and_then(by_number),
    };
    is_own.or(is_no_patient.then_some(false)).or(otherwise)
}

/// Whether `code` has the form of a LOINC code, which also makes it safe to show in Markdown.
fn is_loinc(code: &str) -> bool {
    let is_number = |text: &str, digits_max| {
        (1..=digits_max).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())
    };
    code.split_once('-')
        .is_some_and(|(number, check)| is_number(number, 7) && is_number(check, 1))
}
