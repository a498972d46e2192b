//! The few fields of FHIR R4 that Tamsin reads. None of these types can be printed.

use jiff::Timestamp;
use jiff::civil::Date;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tamsin_records::is_padded;

use crate::error::ChartError;

pub(crate) const LOINC: &str = "http://loinc.org";
const UCUM: &str = "http://unitsofmeasure.org";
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
    Encounter(Encounter),
    /// The result of a search.
    Bundle(Bundle),
    /// The server's word that it could not answer.
    OperationOutcome,
    /// Of no use to the model.
    #[serde(other)]
    Other,
}

/// A FHIR Bundle.
#[derive(Default, Deserialize)]
pub struct Bundle {
    #[serde(default)]
    entry: Vec<Entry>,
    #[serde(default)]
    link: Vec<BundleLink>,
    /// How many resources the search found.
    pub(crate) total: Option<u64>,
    meta: Option<BundleMeta>,
}

#[derive(Deserialize)]
struct BundleMeta {
    #[serde(default)]
    tag: Vec<Coding>,
}

#[derive(Deserialize)]
struct Entry {
    resource: Option<Lenient<Resource>>,
}

#[derive(Deserialize)]
struct BundleLink {
    relation: Option<String>,
}

/// Lets one malformed part be left out without losing all that surrounds it.
#[derive(PartialEq, Deserialize)]
#[serde(untagged)]
pub(crate) enum Lenient<T> {
    Read(T),
    Malformed(IgnoredAny),
}

impl Bundle {
    /// Whether it says that it is one page of several, or that the server left parts out.
    pub(crate) fn is_partial(&self) -> bool {
        let mut relations = self.link.iter().filter_map(|link| link.relation.as_deref());
        let mut tags = self.meta.iter().flat_map(|meta| &meta.tag);
        relations.any(|relation| matches!(relation, "next" | "previous" | "prev"))
            || tags.any(|tag| matches!(tag.code.as_deref(), Some("SUBSETTED" | "REDACTED")))
    }

    /// The resource of each entry.
    pub(crate) fn into_resources(self) -> impl Iterator<Item = Result<Resource, ChartError>> {
        self.entry.into_iter().map(|entry| match entry.resource {
            Some(Lenient::Read(resource)) => Ok(resource),
            Some(Lenient::Malformed(_)) | None => Err(ChartError::Malformed),
        })
    }
}

/// A FHIR Patient.
#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Patient {
    /// The server's id for the patient.
    pub id: Option<String>,
    pub(crate) gender: Option<String>,
    birth_date: Option<String>,
    multiple_birth_boolean: Option<bool>,
    multiple_birth_integer: Option<i64>,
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

/// A FHIR Encounter.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Encounter {
    /// The server's id for the encounter.
    pub id: Option<String>,
    status: Option<String>,
    #[serde(default)]
    pub(crate) subject: Reference,
    period: Option<Period>,
    #[serde(default)]
    pub(crate) modifier_extension: Vec<IgnoredAny>,
}

/// FHIR forbids the use of a resource by a reader that does not know one of its modifiers.
pub(crate) fn refuse_modifiers(modifiers: &[IgnoredAny]) -> Result<(), &'static str> {
    let reason =
        "a Patient or an Encounter has a modifierExtension, which may change all that it says";
    modifiers.is_empty().then_some(()).ok_or(reason)
}

/// Whether a resource's `status` takes it back.
pub(crate) fn is_withdrawn(status: Option<&str>) -> bool {
    matches!(status, Some("entered-in-error" | "cancelled"))
}

impl Encounter {
    pub(crate) fn is_withdrawn(&self) -> bool {
        is_withdrawn(self.status.as_deref())
    }

    /// When it began, if that is known to the second.
    pub fn start(&self) -> Option<Timestamp> {
        self.period.as_ref()?.start.as_ref()?.parse().ok()
    }

    /// When it ended, if that is known to the second.
    pub(crate) fn end(&self) -> Option<Timestamp> {
        self.period.as_ref()?.end.as_ref()?.parse().ok()
    }
}

/// A FHIR Observation.
#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Observation {
    pub(crate) id: Option<String>,
    meta: Option<Meta>,
    status: Option<String>,
    #[serde(default)]
    category: Vec<Concept>,
    code: Concept,
    #[serde(default)]
    pub(crate) subject: Reference,
    #[serde(default)]
    pub(crate) encounter: Reference,
    #[serde(default)]
    focus: Vec<IgnoredAny>,
    #[serde(default)]
    modifier_extension: Vec<IgnoredAny>,
    effective_date_time: Option<String>,
    effective_instant: Option<String>,
    effective_period: Option<Period>,
    value_quantity: Option<Quantity>,
    data_absent_reason: Option<IgnoredAny>,
    #[serde(default)]
    component: Vec<Component>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Meta {
    last_updated: Option<String>,
}

/// The value of an observation, or of one of its components.
pub(crate) struct Value<'a> {
    pub code: &'a Concept,
    pub quantity: Option<&'a Quantity>,
    /// The source itself says that there is no result.
    pub is_absent: bool,
    /// It is of somebody or something other than the subject, such as a foetus, or an extension
    /// changes its meaning. FHIR forbids reading such a value as the patient's plain measurement.
    pub is_qualified: bool,
}

impl Observation {
    /// The id of the encounter that it belongs to, if it says.
    pub fn encounter(&self) -> Option<&str> {
        self.encounter.id_of("Encounter")
    }

    /// When the server last changed it, if it says.
    pub(crate) fn updated(&self) -> Option<Timestamp> {
        self.meta.as_ref()?.last_updated.as_ref()?.parse().ok()
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        is_withdrawn(self.status.as_deref())
    }

    /// Whatever the system: the standard one has had two addresses, and some servers give none.
    pub(crate) fn has_category(&self, code: &str) -> bool {
        let mut codings = self.category.iter().flat_map(|category| &category.coding);
        codings.any(|coding| coding.code.as_deref() == Some(code))
    }

    /// When it held true, if that is known to the second.
    pub(crate) fn time(&self) -> Option<Timestamp> {
        let period = self
            .effective_period
            .as_ref()
            .and_then(|period| period.end.as_ref().or(period.start.as_ref()));
        self.effective_date_time
            .as_ref()
            .or(self.effective_instant.as_ref())
            .or(period)?
            .parse()
            .ok()
    }

    /// The value that goes with its own code, which a panel lacks.
    pub(crate) fn own_value(&self) -> Value<'_> {
        let is_absent = self.is_pending() || self.data_absent_reason.is_some();
        Value {
            code: &self.code,
            quantity: self.value_quantity.as_ref().filter(|_| !is_absent),
            is_absent,
            is_qualified: self.is_qualified(),
        }
    }

    /// The values of its components, as blood pressure has them. That a panel has no value of its
    /// own does not take theirs back.
    pub(crate) fn components(&self) -> impl Iterator<Item = Value<'_>> {
        self.component.iter().map(|component| {
            let is_absent = self.is_pending() || component.data_absent_reason.is_some();
            Value {
                code: &component.code,
                quantity: component.value_quantity.as_ref().filter(|_| !is_absent),
                is_absent: is_absent || self.data_absent_reason.is_some(),
                is_qualified: self.is_qualified() || !component.modifier_extension.is_empty(),
            }
        })
    }

    fn is_qualified(&self) -> bool {
        !self.focus.is_empty() || !self.modifier_extension.is_empty()
    }

    fn is_pending(&self) -> bool {
        self.status.as_deref() == Some("registered")
    }
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Component {
    code: Concept,
    #[serde(default)]
    modifier_extension: Vec<IgnoredAny>,
    value_quantity: Option<Quantity>,
    data_absent_reason: Option<IgnoredAny>,
}

#[derive(PartialEq, Deserialize)]
struct Period {
    start: Option<String>,
    end: Option<String>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub(crate) struct Reference {
    reference: Option<String>,
    #[serde(rename = "type")]
    kind: Option<String>,
    pub(crate) identifier: Option<Box<Identifier>>,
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

    pub(crate) fn is_uuid(&self) -> bool {
        matches!(self.target(), Some(Target::Uuid(_)))
    }

    /// The id in `Patient/7`, `https://ehr.example/Patient/7` or `Patient/7/_history/2`.
    pub(crate) fn id_of(&self, resource_type: &str) -> Option<&str> {
        self.reference
            .as_deref()?
            .split('/')
            .skip_while(|segment| *segment != resource_type)
            .nth(1)
    }
}

#[derive(Clone, PartialEq, Deserialize)]
pub(crate) struct Concept {
    #[serde(default)]
    coding: Vec<Coding>,
}

impl Concept {
    pub(crate) fn codes_in(&self, system: &'static str) -> impl Iterator<Item = &str> {
        let codings = self
            .coding
            .iter()
            .filter(move |coding| coding.system.as_deref() == Some(system));
        codings.filter_map(|coding| coding.code.as_deref())
    }

    /// For a report: its LOINC code, or else `system|code`. Text for people is left out, as it may
    /// name one.
    pub(crate) fn name(&self) -> String {
        let other = || {
            let named = |Coding { system, code }: &Coding| {
                Some(format!(
                    "{}|{}",
                    system.as_deref().unwrap_or_default(),
                    code.as_ref()?
                ))
            };
            self.coding
                .iter()
                .find_map(named)
                .unwrap_or("(uncoded)".into())
        };
        printable(&self.codes_in(LOINC).next().map_or_else(other, String::from))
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
struct Coding {
    system: Option<String>,
    code: Option<String>,
}

#[derive(PartialEq, Deserialize)]
pub(crate) struct Quantity {
    /// With a `comparator`, as in "<0.01", this is the assay's limit, which is the best value that
    /// there is.
    pub(crate) value: Option<Lenient<f64>>,
    unit: Option<String>,
    system: Option<String>,
    code: Option<String>,
}

impl Quantity {
    /// The UCUM code if there is one, else the unit as written for people.
    pub(crate) fn unit(&self) -> &str {
        let ucum = self
            .code
            .as_deref()
            .filter(|_| self.system.as_deref().is_none_or(|system| system == UCUM));
        ucum.or(self.unit.as_deref()).unwrap_or_default()
    }
}
