//! The few fields of FHIR R4 that Tamsin reads. None of these types can be printed.

use jiff::Unit;
use jiff::civil::{Date, date};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tamsin_records::is_padded;

use crate::encounter::{Encounter, Location};
use crate::meta::Meta;
use crate::observation::Observation;
use crate::outcome::Outcome;
use crate::visits::{NamedEncounter, VisitNumber};

pub(crate) const LOINC: &str = "http://loinc.org";
pub(crate) const SNOMED: &str = "http://snomed.info/sct";
/// Other names that servers give LOINC: its secure address, its OID, and its name in HL7 v2.
const LOINC_ALIASES: [&str; 5] = [
    "http://loinc.org/",
    "https://loinc.org",
    "https://loinc.org/",
    "urn:oid:2.16.840.1.113883.6.1",
    "LN",
];
/// LOINC codes that say only "vital signs" or "laboratory results". Some servers put one beside
/// their own code on every result.
const LOINC_HEADINGS: [&str; 4] = ["8716-3", "85353-1", "26436-6", "30954-2"];
const NAME_CHARS_MAX: usize = 160;

/// Any resource.
#[derive(Deserialize)]
#[serde(tag = "resourceType")]
pub enum Resource {
    /// A measurement, or a panel of them.
    Observation(Box<Observation>),
    /// Gives age, sex and identifiers.
    Patient(Patient),
    /// Gives the time of admission.
    Encounter(Box<Encounter>),
    /// Says whether a place gives intensive care.
    Location(Location),
    /// The result of a search.
    Bundle(Bundle),
    /// The server's word that it could not answer in full, or a notice.
    OperationOutcome(Outcome),
    /// Of no use to the model.
    #[serde(other)]
    Other,
}

impl Resource {
    /// The name of its type, unless Tamsin has no use for that type.
    pub(crate) fn kind(&self) -> Option<&'static str> {
        Some(match self {
            Self::Observation(_) => "Observation",
            Self::Patient(_) => "Patient",
            Self::Encounter(_) => "Encounter",
            Self::Location(_) => "Location",
            Self::Bundle(_) => "Bundle",
            Self::OperationOutcome(_) => "OperationOutcome",
            Self::Other => return None,
        })
    }

    /// What the server notes on it, if a stay is made of its type.
    pub(crate) fn meta(&self) -> Option<&Meta> {
        match self {
            Self::Observation(observation) => observation.meta.as_ref(),
            Self::Patient(patient) => patient.meta.as_ref(),
            Self::Encounter(encounter) => encounter.meta.as_ref(),
            Self::Bundle(bundle) => bundle.meta.as_ref(),
            _ => None,
        }
    }

    /// Whom it says that it is about.
    pub(crate) fn subject(&self) -> Option<&Reference> {
        match self {
            Self::Observation(observation) => Some(&observation.subject),
            Self::Encounter(encounter) => Some(&encounter.subject),
            _ => None,
        }
    }
}

/// A FHIR Bundle.
#[derive(Default, Deserialize)]
pub struct Bundle {
    #[serde(default)]
    pub(crate) entry: Vec<Entry>,
    #[serde(default)]
    link: Vec<BundleLink>,
    /// How many resources the search found.
    pub(crate) total: Option<u64>,
    meta: Option<Meta>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Entry {
    pub full_url: Option<String>,
    pub resource: Option<Lenient<Resource>>,
}

impl Entry {
    pub fn resource(&self) -> Option<&Resource> {
        self.resource.as_ref()?.read()
    }

    /// The address of the server that has its resource, if `fullUrl` says.
    pub fn server(&self) -> Option<&str> {
        let kind = format!("/{}/", self.resource()?.kind()?);
        let (address, _) = self.full_url.as_ref()?.rsplit_once(&kind)?;
        address.contains("://").then_some(address)
    }
}

#[derive(Deserialize)]
struct BundleLink {
    relation: Option<String>,
}

/// Lets one malformed part be left out without losing all that surrounds it.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(untagged)]
pub(crate) enum Lenient<T> {
    Read(T),
    Malformed(IgnoredAny),
}

impl<T> Lenient<T> {
    pub fn read(&self) -> Option<&T> {
        match self {
            Self::Read(part) => Some(part),
            Self::Malformed(_) => None,
        }
    }
}

impl Bundle {
    /// Whether it says that it is one page of several.
    pub(crate) fn is_partial(&self) -> bool {
        let mut relations = self.link.iter().filter_map(|link| link.relation.as_deref());
        relations.any(|relation| matches!(relation, "next" | "previous" | "prev"))
    }
}

/// An older age comes from a placeholder, or from a date that was moved to hide the real one.
const AGE_MAX: i16 = 120;

/// A FHIR Patient.
#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Patient {
    /// The server's id for the patient.
    pub id: Option<String>,
    pub(crate) meta: Option<Meta>,
    pub(crate) gender: Option<String>,
    pub(crate) birth_date: Option<String>,
    multiple_birth_boolean: Option<bool>,
    pub(crate) multiple_birth_integer: Option<i64>,
    #[serde(default)]
    pub(crate) identifier: Vec<Identifier>,
    #[serde(default)]
    pub(crate) link: Vec<PatientLink>,
    #[serde(default)]
    pub(crate) modifier_extension: Vec<IgnoredAny>,
}

impl Patient {
    /// FHIR allows a bare year or month of birth, which is taken at its middle.
    pub(crate) fn born(&self) -> Option<Date> {
        let text = self.birth_date.as_deref()?;
        ["", "-15", "-07-01"]
            .iter()
            .find_map(|rest| format!("{text}{rest}").parse().ok())
    }

    /// The age in whole years on `day`, unless the date of birth is missing, later, or a placeholder.
    pub(crate) fn age_on(&self, day: Date) -> Option<i16> {
        let born = self
            .born()
            .filter(|&born| born <= day && born > date(1900, 1, 1))?;
        let years = day.since((Unit::Year, born)).ok()?.get_years();
        (years <= AGE_MAX).then_some(years)
    }

    /// Whether the patient is male, if the gender is male or female.
    pub(crate) fn is_male(&self) -> Option<bool> {
        let gender = self.gender.as_deref();
        is_among(gender, &["male", "female"]).then(|| is_among(gender, &["male"]))
    }

    /// Whether the gender is given, and is none of FHIR's.
    pub(crate) fn has_unreadable_gender(&self) -> bool {
        let gender = self.gender.as_deref();
        gender.is_some() && !is_among(gender, &["male", "female", "other", "unknown"])
    }

    /// Whether the two have one sex and date of birth, and neither is known to be a twin.
    pub(crate) fn resembles(&self, other: &Self) -> bool {
        let is_twin = |patient: &Self| {
            patient.multiple_birth_boolean == Some(true) || patient.multiple_birth_integer.is_some()
        };
        self.birth_date.is_some()
            && (&self.birth_date, &self.gender) == (&other.birth_date, &other.gender)
            && !(is_twin(self) || is_twin(other))
    }
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub(crate) struct Identifier {
    #[serde(rename = "use")]
    pub(crate) purpose: Option<String>,
    #[serde(rename = "type")]
    kind: Option<Concept>,
    pub(crate) system: Option<String>,
    pub(crate) value: Option<String>,
}

impl Identifier {
    /// The same, as the number of a visit.
    pub(crate) fn visit_number(&self) -> Option<VisitNumber> {
        VisitNumber::new(self.system.as_deref(), self.value.as_deref()?)
    }

    /// Its codes in HL7's table of identifier types, which has had two addresses.
    pub(crate) fn types(&self) -> impl Iterator<Item = &str> {
        let tables = [
            "http://terminology.hl7.org/CodeSystem/v2-0203",
            "http://hl7.org/fhir/v2/0203",
        ];
        (self.kind.iter())
            .flat_map(move |kind| tables.into_iter().flat_map(|table| kind.codes_in(table)))
    }
}

#[derive(Clone, Deserialize)]
pub(crate) struct PatientLink {
    #[serde(default)]
    pub(crate) other: Reference,
    #[serde(rename = "type")]
    pub(crate) kind: Option<String>,
}

/// FHIR forbids the use of a resource by a reader that does not know one of its modifiers.
pub(crate) fn refuse_modifiers(modifiers: &[IgnoredAny]) -> Result<(), &'static str> {
    let reason =
        "a Patient or an Encounter has a modifierExtension, which may change all that it says";
    modifiers.is_empty().then_some(()).ok_or(reason)
}

/// Whether a resource's `status` takes it back.
pub(crate) fn is_withdrawn(status: Option<&str>) -> bool {
    is_among(status, &["entered-in-error", "cancelled"])
}

/// Whether `code` is one of the `known`. Some servers write codes in capitals.
pub(crate) fn is_among(code: Option<&str>, known: &[&str]) -> bool {
    code.is_some_and(|code| known.iter().any(|each| each.eq_ignore_ascii_case(code)))
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub(crate) struct Reference {
    reference: Option<String>,
    #[serde(rename = "type")]
    kind: Option<String>,
    pub(crate) identifier: Option<Box<Identifier>>,
    display: Option<IgnoredAny>,
    extension: Option<Box<Lenient<Vec<Extension>>>>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct Extension {
    url: String,
}

/// How a reference names a Patient.
pub(crate) enum Target<'a> {
    /// `Patient/7`, perhaps after a server's address.
    Resource {
        server: Option<&'a str>,
        id: &'a str,
    },
    /// `urn:uuid:ID`.
    Uuid(&'a str),
    /// By `identifier`, or as `Patient?identifier=SYSTEM|VALUE`.
    Identified(Identifier),
}

/// Whether `id` can stand for a patient. As a bare id, one with a `|` would name another system.
pub(crate) fn is_resource_id(id: &str) -> bool {
    !id.is_empty() && !id.contains('|') && !is_padded(id)
}

/// The identifier in the value of a search, unless that asks for more than one thing.
fn searched(search: &str) -> Option<Identifier> {
    let mut parts = search.split('%');
    let mut bytes = parts.next()?.as_bytes().to_vec();
    for part in parts {
        let (code, rest) = part.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(code, 16).ok()?);
        bytes.extend(rest.bytes());
    }
    let decoded = String::from_utf8(bytes).ok()?;
    let (system, value) = decoded.split_once('|')?;
    let is_plain = !search.contains(['&', '+']) && !decoded.contains([',', '\\']);
    is_plain.then(|| Identifier {
        system: Some(system.into()),
        value: Some(value.into()),
        ..Identifier::default()
    })
}

impl Reference {
    /// The Patient that it names, unless it names something else or is of a form that is not read.
    pub(crate) fn target(&self) -> Option<Target<'_>> {
        let kind = self.kind.as_deref().unwrap_or("Patient");
        if kind.rsplit('/').next() != Some("Patient") {
            return None;
        }
        let Some(url) = self.reference.as_deref() else {
            return Some(Target::Identified(*self.identifier.clone()?));
        };
        if let Some(id) = url.strip_prefix("urn:uuid:") {
            return Some(Target::Uuid(id));
        }
        if let Some(search) = url.strip_prefix("Patient?identifier=") {
            return searched(search).map(Target::Identified);
        }
        let (before, id) = url.split("/_history/").next()?.rsplit_once('/')?;
        let server = match before {
            "Patient" | "/Patient" => None,
            _ => Some(before.strip_suffix("/Patient")?),
        };
        let is_plain = is_resource_id(id) && !url.contains(['?', '#']);
        is_plain.then_some(Target::Resource { server, id })
    }

    /// The number that it searches for at any address, or else the one that it carries.
    pub(crate) fn number(&self) -> Option<Identifier> {
        let url = self.reference.as_deref().unwrap_or_default();
        let search = url.split_once("/Patient?identifier=");
        let number = search.and_then(|(_, search)| searched(search));
        number.or_else(|| self.identifier.as_deref().cloned())
    }

    /// Whether it names a resource by a uuid or as a contained one, which shows nothing of who that is.
    pub(crate) fn is_opaque(&self) -> bool {
        let is_contained = self
            .reference
            .as_ref()
            .is_some_and(|url| url.starts_with('#'));
        is_contained || matches!(self.target(), Some(Target::Uuid(_)))
    }

    /// The id in `Patient/7`, `https://ehr.example/Patient/7` or `Patient/7/_history/2`.
    pub(crate) fn id_of(&self, resource_type: &str) -> Option<&str> {
        id_in_path(self.reference.as_deref()?, resource_type)
    }

    /// The Encounter that it names, unless it says nothing at all.
    pub(crate) fn encounter(&self) -> Option<NamedEncounter> {
        let url = self.reference.as_deref().unwrap_or_default();
        let by_id = referenced_id(url, "Encounter").map(|id| NamedEncounter::Id(id.into()));
        let search = url.split_once("Encounter?identifier=");
        let number = search.and_then(|(_, search)| searched(search));
        let number = number.as_ref().or(self.identifier.as_deref());
        let by_number = || number?.visit_number().map(NamedEncounter::Number);
        let says_absent = |it: &Extension| it.url.ends_with("/data-absent-reason");
        let is_absent =
            |all: &Lenient<Vec<_>>| all.read().is_some_and(|it| it.iter().all(says_absent));
        let says_nothing = (&self.reference, &self.kind, &self.identifier) == (&None, &None, &None)
            && self.display.is_none()
            && self.extension.as_deref().is_none_or(is_absent);
        let unreadable = (!says_nothing).then_some(NamedEncounter::Unreadable);
        by_id.or_else(by_number).or(unreadable)
    }
}

fn id_in_path<'a>(url: &'a str, resource_type: &str) -> Option<&'a str> {
    url.split('/')
        .skip_while(|segment| *segment != resource_type)
        .nth(1)
}

/// The id in a reference to a resource of this type, or in `urn:uuid:ID`.
pub(crate) fn referenced_id<'a>(url: &'a str, resource_type: &str) -> Option<&'a str> {
    url.strip_prefix("urn:uuid:")
        .or_else(|| id_in_path(url, resource_type))
}

/// The one name by which Tamsin knows a system of codes.
pub(crate) fn code_system(name: &str) -> &str {
    if LOINC_ALIASES.contains(&name) {
        LOINC
    } else {
        name
    }
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub(crate) struct Concept {
    #[serde(default)]
    coding: Vec<Coding>,
    text: Option<String>,
}

impl Concept {
    /// Each code after its system, which is empty if the server gives none.
    pub(crate) fn codes(&self) -> impl Iterator<Item = (&str, &str)> {
        self.coding.iter().filter_map(|coding| {
            let system = code_system(coding.system.as_deref().unwrap_or_default());
            Some((system, coding.code.as_deref()?.trim()))
        })
    }

    pub(crate) fn codes_in(&self, wanted: &'static str) -> impl Iterator<Item = &str> {
        let codes = self.codes().filter(move |(system, _)| *system == wanted);
        codes.map(|(_, code)| code)
    }

    /// Its LOINC codes that say what was measured.
    pub(crate) fn loinc_codes(&self) -> impl Iterator<Item = &str> {
        self.codes_in(LOINC)
            .filter(|code| !LOINC_HEADINGS.contains(code))
    }

    /// What it says in words. These may name a person, so they are never shown.
    pub(crate) fn texts(&self) -> impl Iterator<Item = &str> {
        let displays = self
            .coding
            .iter()
            .filter_map(|coding| coding.display.as_deref());
        displays.chain(self.text.as_deref())
    }

    /// For a report: its LOINC code, or else `system|code`, as a mapping would list it.
    pub(crate) fn name(&self) -> String {
        let other = self.codes().min_by_key(|(system, _)| *system == LOINC);
        let name = match (self.loinc_codes().next(), other) {
            (Some(code), _) => code.into(),
            (None, Some((system, code))) => format!("{system}|{code}"),
            (None, None) => "(uncoded)".into(),
        };
        let is_shown = |c: &char| c.is_alphanumeric() || c.is_ascii_graphic() || *c == ' ';
        name.chars().filter(is_shown).take(NAME_CHARS_MAX).collect()
    }
}

/// As much of a code or a system as is safe on a terminal.
pub(crate) fn printable(name: &str) -> String {
    name.chars()
        .filter(char::is_ascii_graphic)
        .take(NAME_CHARS_MAX)
        .collect()
}

#[derive(Clone, PartialEq, Deserialize)]
pub(crate) struct Coding {
    pub system: Option<String>,
    pub code: Option<String>,
    display: Option<String>,
}
