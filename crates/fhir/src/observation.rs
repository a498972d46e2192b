//! The fields of a FHIR Observation that Tamsin reads. None of these types can be printed.

use jiff::Timestamp;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::encounter::Period;
use crate::meta::Meta;
use crate::moment::Moment;
use crate::resources::{Concept, Lenient, Reference, is_among, is_withdrawn};
use crate::standing::{Reported, Stage, Standing};
use crate::visits::NamedEncounter;

const UCUM: &str = "http://unitsofmeasure.org";

/// A FHIR Observation.
#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Observation {
    pub(crate) id: Option<String>,
    pub(crate) meta: Option<Meta>,
    status: Option<String>,
    #[serde(default)]
    category: Vec<Concept>,
    pub(crate) code: Concept,
    body_site: Option<Lenient<Concept>>,
    issued: Option<Lenient<String>>,
    #[serde(default)]
    pub(crate) subject: Reference,
    #[serde(default)]
    encounter: Reference,
    /// What FHIR STU3 calls `encounter`.
    #[serde(default)]
    context: Reference,
    implicit_rules: Option<IgnoredAny>,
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
    #[serde(default)]
    pub(crate) has_member: Vec<IgnoredAny>,
    contained: Option<Lenient<Vec<Contained>>>,
}

/// A resource within an Observation.
#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Contained {
    resource_type: Option<String>,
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
    /// Nothing if its status is none of FHIR's, and so may be one that takes it back.
    pub(crate) fn standing(&self) -> Option<Standing> {
        let status = Some(self.status.as_deref().unwrap_or("unknown"));
        let stages = [
            (Stage::Preliminary, ["preliminary", "registered"]),
            (Stage::Final, ["final", "unknown"]),
            (Stage::Corrected, ["amended", "corrected"]),
        ];
        let (stage, _) = stages
            .into_iter()
            .find(|(_, codes)| is_among(status, codes))?;
        let issued = self.issued.as_ref();
        let issued = issued.map(|text| text.read().map_or("", String::as_str));
        // Two final results may be of two devices, and the order of their storing means nothing.
        let updated = self.meta.as_ref().filter(|_| stage != Stage::Final);
        let reported = issued
            .or_else(|| updated?.updated_text())
            .map(Reported::parse);
        Some(Standing { stage, reported })
    }

    pub(crate) fn body_site(&self) -> Option<&Concept> {
        self.body_site.as_ref()?.read()
    }

    /// The Encounter that it belongs to, if it says.
    pub(crate) fn encounter(&self) -> Option<NamedEncounter> {
        self.encounter
            .encounter()
            .or_else(|| self.context.encounter())
    }

    /// When the server last changed it, if it says.
    pub(crate) fn updated(&self) -> Option<Timestamp> {
        self.meta.as_ref()?.updated()
    }

    pub(crate) fn is_subset(&self) -> bool {
        self.meta.as_ref().is_some_and(|meta| meta.is_subset)
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        is_withdrawn(self.status.as_deref()) || self.meta.as_ref().is_some_and(|it| it.is_deleted)
    }

    /// Whatever the system: the standard one has had two addresses, and some servers give none.
    pub(crate) fn has_category(&self, code: &str) -> bool {
        let mut codes = self.category.iter().flat_map(Concept::codes);
        codes.any(|(_, given)| given == code)
    }

    /// When it held true, if that is known to the day or better.
    pub(crate) fn time(&self) -> Option<Moment> {
        Moment::of_event(self.effective()?)
    }

    /// Whether it gives no time of day, which FHIR allows, or only a placeholder.
    pub(crate) fn is_untimed(&self) -> bool {
        let is_placeholder = |text| Moment::parse(text).is_some() && self.time().is_none();
        (self.effective()).is_none_or(|text| Moment::is_date_alone(text) || is_placeholder(text))
    }

    fn effective(&self) -> Option<&str> {
        let period = self.effective_period.as_ref().and_then(Period::latest);
        let point = self
            .effective_date_time
            .as_deref()
            .or(self.effective_instant.as_deref());
        point.or(period)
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

    /// Whether other Observations lie within it, as a panel's results may. Those are not read.
    pub(crate) fn contains_results(&self) -> bool {
        let mut resources = self.contained.iter().filter_map(Lenient::read).flatten();
        resources.any(|resource| resource.resource_type.as_deref() == Some("Observation"))
    }

    fn is_qualified(&self) -> bool {
        !self.focus.is_empty()
            || !self.modifier_extension.is_empty()
            || self.implicit_rules.is_some()
    }

    fn is_pending(&self) -> bool {
        is_among(self.status.as_deref(), &["registered"])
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
pub(crate) struct Quantity {
    /// With a `comparator`, as in "<0.01", this is the assay's limit, which is the best value that
    /// there is.
    pub(crate) value: Option<Lenient<f64>>,
    unit: Option<String>,
    system: Option<String>,
    code: Option<String>,
}

impl Quantity {
    /// The UCUM code if there is one, else the unit as written for people, else any other code.
    pub(crate) fn unit(&self) -> &str {
        let ucum = self
            .code
            .as_deref()
            .filter(|_| self.system.as_deref().is_none_or(|system| system == UCUM));
        ucum.or(self.unit.as_deref())
            .or(self.code.as_deref())
            .unwrap_or_default()
    }
}
