//! Reads what an EHR prefetched for a CDS Hooks call.
//!
//! The rule: all that was sent is either used, or ends in a refusal, a [`Caveat`] or a note. A
//! thing that is absent or cannot be read never counts as being in order.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use jiff::Timestamp;
use tamsin_records::{Column, GAP_HOURS, Row};

use crate::chart::Chart;
use crate::encounter::{Encounter, Visit};
use crate::error::ChartError;
use crate::hospital::Hospital;
use crate::mapping::{Mapping, column_index};
use crate::moment::Moment;
use crate::naming::Naming;
use crate::observation::Observation;
use crate::origin::Origin;
use crate::resources::{
    Bundle, Entry, Identifier, Lenient, Patient, Reference, Resource, Target, refuse_modifiers,
};
use crate::stay::{CLOCK_SKEW, LEAD_UP, Placement, StayPeriod};
use crate::subject::has_number;
use crate::version::Age;
use crate::visits::Filing;

/// How many Observations the service asks for, newest first.
pub const OBSERVATIONS_ASKED: usize = 1000;
const CODES_SHOWN: usize = 40;
const OTHER_PATIENT: &str = "the EHR sent data of another patient";
const WITHDRAWN_ENCOUNTER: &str =
    "the EHR says that this encounter is cancelled or entered in error";

/// The ids in a call's context, and the resources that came with it.
#[derive(Default)]
pub struct Prefetched<'a> {
    /// Whose chart is open.
    pub patient_id: &'a str,
    /// Which of their encounters, if the call says.
    pub encounter_id: Option<&'a str>,
    /// The address of the FHIR server, if the call says.
    pub server: Option<&'a str>,
    /// Should be a Patient.
    pub patient: Option<Resource>,
    /// Should be an Encounter.
    pub encounter: Option<Resource>,
    /// Should be a Bundle with the Encounter's Locations.
    pub locations: Option<Resource>,
    /// Should be a Bundle, unless there are no observations.
    pub observations: Option<Resource>,
}

/// A reason to doubt a risk that the rows cannot show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caveat {
    /// The search says that it found, or could have found, more.
    Incomplete,
    /// The search found as many as were asked for, and they do not reach back to the stay's start.
    CutShort,
    /// There is no Encounter, or its start cannot be read.
    NoAdmission,
    /// The stay's start is known only to the day.
    NoTimeOfAdmission,
    /// The Encounter speaks of other places, and does not show when intensive care began.
    UnitInDoubt,
    /// The newest reading is too long before now, or before the end of an encounter that is over.
    Stale,
    /// A measurement was left out, because its time is still to come.
    Postdated,
    /// There is no Patient, or its date of birth cannot be read.
    UnknownAge,
    /// The Patient's gender is none of FHIR's.
    UnreadableSex,
    /// A resource was used that does not say whose it is.
    Unattributed,
    /// A measurement from around the stay was left out, for its time or its encounter.
    OutsideStay,
    /// Something was left out that might have been one of the model's measurements.
    Unrecognised,
    /// Observations within another were left out.
    Contained,
    /// An Encounter has a status or a time that cannot be read.
    UnreadableBounds,
    /// Two results for one measurement and time differ, and the times of their reports cannot be compared.
    Disputed,
    /// A resource's `meta` speaks of deletion in a form that is not read.
    PerhapsDeleted,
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
            Self::NoTimeOfAdmission => (
                Doubt::MissingHistory.code(),
                "The EHR sent the date of admission without a time of day and a time zone, so the \
                 stay is taken to begin at its first observation from that date on.",
            ),
            Self::UnitInDoubt => (
                Doubt::Child.code(),
                "The encounter does not show that the patient is in intensive care, or since when. \
                 The model is made for intensive care, and hours on another unit distort its risk.",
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
            Self::UnreadableSex => (
                Doubt::UNREADABLE_CODE,
                "Left out: the patient's sex, which is none of male, female, other and unknown.",
            ),
            Self::CutShort => (
                Doubt::MissingHistory.code(),
                "The EHR sent as many observations as one call asks for, so the earliest of this \
                 stay may be missing.",
            ),
            Self::Unattributed => (
                "unattributed_data",
                "Some data does not say whose it is, and was taken to be this patient's.",
            ),
            Self::OutsideStay => (
                "outside_stay",
                "Left out: recent results of another encounter, or from before this stay's start \
                 or after its end.",
            ),
            Self::Contained => (
                Doubt::UNREADABLE_CODE,
                "Left out: results that are contained in another Observation.",
            ),
            Self::UnreadableBounds => (
                Doubt::UNREADABLE_CODE,
                "An encounter has a status or a time that cannot be read, so results from outside \
                 this stay may have been used.",
            ),
            Self::Disputed => (
                Doubt::UNREADABLE_CODE,
                "Two results for one measurement and time differ, and the times at which they were \
                 issued cannot be compared, so the superseded one may have been used.",
            ),
            Self::PerhapsDeleted => (
                Doubt::UNREADABLE_CODE,
                "Some data has a mark that may say that it is deleted. The mark cannot be read, so \
                 the data was used.",
            ),
            Self::Unrecognised => (
                Doubt::UNREADABLE_CODE,
                "Left out: results that are not Observations, or have neither a LOINC code nor one \
                 that fhir.toml lists.",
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
    period: StayPeriod,
    /// When the stay ended, if it is over.
    ended: Option<Moment>,
    /// Why the rows may mislead.
    pub caveats: BTreeSet<Caveat>,
    /// The first error of each measurement, which bounds a card.
    pub unreadable: BTreeMap<Option<String>, ChartError>,
    /// For each measurement that a value which was left out may be, that value's LOINC code.
    pub suspected: BTreeMap<String, String>,
    /// How many observations are of the time before the patient came to intensive care.
    before_intensive_care: usize,
    /// How many values have a code that the hospital has said to ignore.
    ignored: usize,
    /// How many observations are of the time before this stay and its lead-up.
    earlier: usize,
    /// The LOINC codes that the mapping does not list.
    unlisted: BTreeSet<String>,
}

impl ChartedStay {
    /// The stay, or why no risk can be given.
    pub fn read(mapping: &Mapping, call: Prefetched<'_>) -> Result<Self, String> {
        // Some EHRs write a reference where CDS Hooks has the bare id.
        let patient_id = bare_id(call.patient_id, "Patient");
        let open_id = call.encounter_id.map(|id| bare_id(id, "Encounter"));
        let mut stay = Self::default();
        let sent = [&call.patient, &call.encounter, &call.observations];
        for resource in sent.into_iter().flatten() {
            stay.check_meta(resource);
        }
        let patient = match call.patient {
            Some(Resource::Patient(patient)) => {
                stay.attribute(patient.id.as_deref().map(|id| id == patient_id))?;
                refuse_modifiers(&patient.modifier_extension)?;
                if patient.meta.as_ref().is_some_and(|meta| meta.is_deleted) {
                    return Err("the EHR says that this patient's chart is deleted".into());
                }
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
            let is_asked_for = open_id.zip(sent_id).map(|(own, id)| own == id);
            if is_asked_for == Some(false) {
                return Err("the EHR sent another encounter than the one that is open".into());
            }
            if encounter.is_withdrawn() {
                return Err(WITHDRAWN_ENCOUNTER.into());
            }
            refuse_modifiers(&encounter.modifier_extension)?;
            let by_context = is_asked_for.filter(|_| !encounter.subject.is_opaque());
            stay.attribute(names(&encounter.subject, patient_id, &patient).or(by_context))?;
            if open_id.is_some() && sent_id.is_none() {
                stay.caveats.insert(Caveat::Unattributed);
            }
        }
        let bundle = match call.observations {
            Some(Resource::Bundle(bundle)) => bundle,
            Some(_) => return Err("the EHR could not supply the observations".into()),
            None => Bundle::default(),
        };
        stay.check_origin(mapping, call.server, encounter.as_deref(), &bundle)?;
        let (encounter_id, now) = (open_id.or(sent_id), Timestamp::now().into());
        let mut hospital = Hospital::new(mapping);
        if let Some(Resource::Bundle(locations)) = call.locations {
            for entry in locations.entry {
                if let Some(Lenient::Read(Resource::Location(location))) = entry.resource {
                    hospital.add_location(location);
                }
            }
        }
        let mut bounds = Bounds {
            patient_id,
            patient: &patient,
            encounter_id,
            hospital,
            encounters_by_uuid: HashMap::new(),
            visits: Vec::new(),
            now,
        };
        let cut_at = cut_of(&bundle);
        let observations = stay.read_bundle(&mut bounds, bundle)?;
        if let Some(encounter) = &encounter {
            bounds
                .hospital
                .visits
                .add(encounter_id.unwrap_or_default(), encounter, false);
            stay.check_bounds(encounter);
            stay.period = StayPeriod::present(encounter, &bounds.hospital, now);
        }
        let reaches_start = |oldest: Option<Moment>| {
            (oldest.zip(stay.period.start)).is_some_and(|(oldest, start)| oldest.precedes(start))
        };
        if cut_at.is_some_and(|oldest| !reaches_start(oldest)) {
            stay.caveats.insert(Caveat::CutShort);
        }
        if patient.has_unreadable_gender() {
            stay.caveats.insert(Caveat::UnreadableSex);
        }
        let mut chart = stay.chart(mapping, &bounds, &observations)?;
        if chart.disputes() > 0 {
            stay.caveats.insert(Caveat::Disputed);
        }
        let Some(latest) = chart.latest() else {
            let reason = "this stay has no vital sign or laboratory result that the model can use";
            let errors = stay.unreadable.values().map(|error| format!("; {error}"));
            let postdated = stay.caveats.contains(&Caveat::Postdated);
            let postdated = postdated.then(|| "; results are dated in the future".into());
            let errors = String::from_iter(errors.chain(postdated));
            return Err(format!("{reason}{errors}"));
        };
        stay.ended = stay.period.end.filter(|&end| !now.precedes(end));
        let unmeasured = stay.ended.unwrap_or(now).since(latest.into());
        if unmeasured.as_hours() >= GAP_HOURS.into() {
            stay.caveats.insert(Caveat::Stale);
        }
        let admitted = chart.admitted(&stay.period);
        (stay.as_of, stay.rows) = (latest, chart.into_rows(admitted, &patient));
        let age = column_index("Age").expect("age is a standard column");
        if stay.rows.iter().all(|row| row.values[age].is_nan()) {
            stay.caveats.insert(Caveat::UnknownAge);
        }
        stay.caveats.extend(match stay.period.start {
            Some(start) => start.instant.is_none().then_some(Caveat::NoTimeOfAdmission),
            None => Some(Caveat::NoAdmission),
        });
        if stay.period.is_unit_in_doubt {
            stay.caveats.insert(Caveat::UnitInDoubt);
        }
        Ok(stay)
    }

    /// What a reader should know that is no reason for doubt: when the stay began and ended, and
    /// what was left out that nearly every chart has.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        if let Some(start) = self.period.start.filter(|start| start.instant.is_some()) {
            notes.push(match self.period.is_shown_intensive {
                true => format!("Hours count from admission to intensive care {start}."),
                false => format!("Hours count from the encounter's start {start}, which is taken for admission to intensive care."),
            });
        }
        if let Some(ended) = self.ended {
            let what = match self.period.precedes_other_care {
                true => "Intensive care",
                false => "This encounter",
            };
            notes.push(format!(
                "{what} ended {ended}, so the risk is not the patient's present one."
            ));
        }
        if let count @ 1.. = self.before_intensive_care {
            notes.push(format!(
                "Not used: observations from before intensive care ({count})."
            ));
        }
        if let count @ 1.. = self.ignored {
            notes.push(format!(
                "Not used: results whose codes fhir.toml ignores ({count})."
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

    fn check_meta(&mut self, resource: &Resource) {
        let Some(meta) = resource.meta() else {
            return;
        };
        if meta.is_subset {
            self.caveats.insert(Caveat::Incomplete);
        }
        if meta.doubtful_mark.is_some() {
            self.caveats.insert(Caveat::PerhapsDeleted);
        }
    }

    fn check_bounds(&mut self, encounter: &Encounter) {
        if encounter.has_unreadable_bounds() {
            self.caveats.insert(Caveat::UnreadableBounds);
        }
    }

    /// Refuses a call in which the patient's id may be another server's.
    fn check_origin(
        &mut self,
        mapping: &Mapping,
        server: Option<&str>,
        encounter: Option<&Encounter>,
        bundle: &Bundle,
    ) -> Result<(), String> {
        let entries = bundle.entry.iter();
        let subject_of = |entry| Some((Entry::resource(entry)?.subject()?, entry.server()));
        let mut subjects = Vec::from_iter(entries.filter_map(subject_of));
        subjects.extend(encounter.map(|encounter| (&encounter.subject, None)));
        let origin = Origin::new(
            mapping
                .server_addresses
                .iter()
                .map(String::as_str)
                .chain(server),
            subjects.iter().map(|(subject, _)| *subject),
            subjects.iter().filter_map(|(_, address)| *address),
        );
        for (subject, address) in subjects {
            self.attribute(origin.confirms(subject, address)?.then_some(true))?;
        }
        Ok(())
    }

    /// Returns the newest version of each Observation, and adds to `bounds` what else was included.
    fn read_bundle(
        &mut self,
        bounds: &mut Bounds<'_>,
        bundle: Bundle,
    ) -> Result<Vec<Observation>, String> {
        let (mut is_partial, mut observations) = (bundle.is_partial(), Vec::new());
        for Entry { full_url, resource } in bundle.entry {
            let Some(Lenient::Read(resource)) = resource else {
                self.leave_out(ChartError::Malformed);
                continue;
            };
            self.check_meta(&resource);
            match resource {
                Resource::Observation(observation) => observations.push(*observation),
                Resource::Patient(included) => {
                    self.attribute(included.id.map(|id| id == bounds.patient_id))?;
                }
                Resource::Encounter(included) => {
                    self.attribute(names(&included.subject, bounds.patient_id, bounds.patient))?;
                    self.check_bounds(&included);
                    bounds.include(&included, full_url.as_deref())?;
                }
                Resource::Location(location) => bounds.hospital.add_location(location),
                Resource::OperationOutcome(outcome) => is_partial |= outcome.reports_loss(),
                Resource::Bundle(_) | Resource::Other => {
                    _ = self.caveats.insert(Caveat::Unrecognised)
                }
            }
        }
        if is_partial
            || bundle
                .total
                .is_some_and(|total| total > observations.len() as u64)
        {
            self.caveats.insert(Caveat::Incomplete);
        }
        Ok(newest_versions(observations)?)
    }

    fn leave_out(&mut self, error: ChartError) {
        let column = error.column().map(|column| column.to_string());
        self.unreadable.entry(column).or_insert(error);
    }

    /// The readings of this stay. Also accounts for all else in `observations`.
    fn chart(
        &mut self,
        mapping: &Mapping,
        bounds: &Bounds<'_>,
        observations: &[Observation],
    ) -> Result<Chart, String> {
        let mut standing = Vec::new();
        let is_postdated =
            |time: &Moment| time.instant.is_some() && time.since(bounds.now) > CLOCK_SKEW;
        for observation in observations {
            let filing = bounds.filing(observation);
            let is_of_patient = names(&observation.subject, bounds.patient_id, bounds.patient);
            // Another uuid or a contained Patient may be a stranger, whatever the encounter.
            let by_encounter = filing == Filing::Own && !observation.subject.is_opaque();
            self.attribute(is_of_patient.or(by_encounter.then_some(true)))?;
            if !observation.is_withdrawn() {
                let time = observation.time();
                if let (Filing::Own, Some(time)) = (filing, time.filter(|it| !is_postdated(it))) {
                    self.period.extend_to_own_observation(time);
                }
                standing.push((observation, filing, time));
            }
        }
        for (id, visit) in &bounds.visits {
            if bounds.hospital.visits.filing_of(id, bounds.encounter_id) == Filing::Unrelated {
                self.period.yield_to(*visit, None);
            }
        }
        let (mut chart, mut suspects) = (Chart::default(), Vec::new());
        for (observation, filing, time) in standing {
            let caveat = match self.period.place(filing, time) {
                Placement::LongBefore => {
                    self.earlier += 1;
                    continue;
                }
                Placement::BeforeIntensiveCare => {
                    self.before_intensive_care += 1;
                    continue;
                }
                _ if time.as_ref().is_some_and(is_postdated) => Some(Caveat::Postdated),
                Placement::Postdated => Some(Caveat::Postdated),
                Placement::Before | Placement::After | Placement::OtherEncounter => {
                    Some(Caveat::OutsideStay)
                }
                Placement::Within => None,
            };
            let suspected = self.account_for_codes(mapping, observation, caveat);
            let instant = time.and_then(|time| time.instant);
            suspects.extend(
                suspected
                    .into_iter()
                    .map(|(column, code)| (column, code, instant)),
            );
            if caveat.is_none() {
                for error in chart.add(mapping, observation) {
                    self.leave_out(error);
                }
            }
        }
        chart.drop_voided();
        // A corrected or calculated value comes beside the plain one, and then nothing is lost.
        let measured = chart.measured();
        for (column, code, instant) in suspects {
            if !column
                .index()
                .zip(instant)
                .is_some_and(|reading| measured.contains(&reading))
            {
                self.suspected
                    .entry(column.to_string())
                    .or_insert(code.into());
            }
        }
        Ok(chart)
    }

    /// Raises `caveat` if the observation has one of the model's measurements, and notes the codes
    /// that the mapping lacks. Returns those of them that may be a measurement.
    fn account_for_codes<'a>(
        &mut self,
        mapping: &Mapping,
        observation: &'a Observation,
        caveat: Option<Caveat>,
    ) -> Vec<(Column, &'a str)> {
        let mut suspected = Vec::new();
        if observation.contains_results() {
            self.caveats.insert(Caveat::Contained);
        }
        for value in mapping.values(observation) {
            if mapping.rule(observation, value.code).is_some() {
                self.caveats.extend(caveat);
            } else if mapping.ignores(value.code) {
                self.ignored += 1;
            } else if let Some(suspect) = mapping.suspects(value.code) {
                suspected.extend((value.quantity.is_some() || !value.is_absent).then_some(suspect));
            } else if let Some(code) = value.code.loinc_codes().find(|code| is_loinc(code)) {
                self.unlisted.insert(code.into());
            } else {
                self.caveats.insert(Caveat::Unrecognised);
            }
        }
        suspected
    }
}

/// If the search may have stopped at the count that was asked for, the time back to which it has all.
/// That is unknown unless the server has sorted it.
fn cut_of(bundle: &Bundle) -> Option<Option<Moment>> {
    let times = Vec::from_iter(
        bundle
            .entry
            .iter()
            .filter_map(|entry| match entry.resource()? {
                Resource::Observation(observation) => Some(observation.time()),
                _ => None,
            }),
    );
    let is_full = [times.len(), bundle.entry.len()].contains(&OBSERVATIONS_ASKED);
    (is_full && bundle.total.is_none()).then(|| {
        let times = Vec::from_iter(times.into_iter().flatten());
        let is_sorted = times.is_sorted_by(|one, next| !one.precedes(*next));
        times.last().copied().filter(|_| is_sorted)
    })
}

/// `7` for both `7` and `Patient/7`, if that is the `resource_type`.
fn bare_id<'a>(id: &'a str, resource_type: &str) -> &'a str {
    let rest = id.strip_prefix(resource_type);
    rest.and_then(|rest| rest.strip_prefix('/')).unwrap_or(id)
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
    hospital: Hospital<'a>,
    /// The id of each Encounter that the bundle includes under a `urn:uuid:`.
    encounters_by_uuid: HashMap<String, String>,
    /// The id and the time of each Encounter that the bundle includes.
    visits: Vec<(String, Visit)>,
    /// By the site's clock.
    now: Moment,
}

impl Bounds<'_> {
    /// Takes an Encounter that came with the observations.
    fn include(
        &mut self,
        encounter: &Encounter,
        full_url: Option<&str>,
    ) -> Result<(), &'static str> {
        let Some(id) = encounter.id.as_deref() else {
            return Ok(());
        };
        if Some(id) == self.encounter_id && encounter.is_withdrawn() {
            return Err(WITHDRAWN_ENCOUNTER);
        }
        self.hospital
            .visits
            .add(id, encounter, encounter.is_withdrawn());
        self.visits
            .extend(encounter.visit().map(|visit| (id.into(), visit)));
        let uuid = full_url.and_then(|url| url.strip_prefix("urn:uuid:"));
        self.encounters_by_uuid
            .extend(uuid.map(|uuid| (uuid.into(), id.into())));
        Ok(())
    }

    fn filing(&self, observation: &Observation) -> Filing {
        let named = observation.encounter();
        let by_uuid = named
            .as_ref()
            .and_then(|it| self.encounters_by_uuid.get(it.id()?));
        let visits = &self.hospital.visits;
        match by_uuid {
            Some(id) => visits.filing_of(id, self.encounter_id),
            None => visits.filing(named.as_ref(), self.encounter_id),
        }
    }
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
