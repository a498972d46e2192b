//! The fields of FHIR's Encounter and Location that say when and where a stay was.

use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::meta::Meta;
use crate::moment::Moment;
use crate::resources::{Coding, Concept, Identifier, Lenient, Reference, is_among, is_withdrawn};
use crate::visits::VisitNumber;

/// The statuses of an Encounter that is over, in FHIR R4 and R5.
const FINISHED: [&str; 4] = ["finished", "completed", "discharged", "discontinued"];
/// All the others but those that withdraw it.
#[rustfmt::skip]
const UNFINISHED: [&str; 7] = ["planned", "arrived", "triaged", "in-progress", "onleave", "on-hold", "unknown"];
const PLACE_STATUSES: [&str; 4] = ["planned", "reserved", "active", "completed"];

/// A FHIR Encounter.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Encounter {
    /// The server's id for the encounter.
    pub id: Option<String>,
    pub(crate) meta: Option<Meta>,
    identifier: Option<Lenient<Vec<Identifier>>>,
    status: Option<String>,
    pub(crate) subject: Reference,
    period: Option<Period>,
    pub(crate) class: Option<Lenient<Coding>>,
    #[serde(rename = "type")]
    pub(crate) kinds: Option<Lenient<Vec<Concept>>>,
    pub(crate) service_type: Option<Lenient<Concept>>,
    pub(crate) part_of: Reference,
    pub(crate) location: Vec<Whereabouts>,
    contained: Vec<Lenient<Contained>>,
    pub(crate) modifier_extension: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(tag = "resourceType")]
enum Contained {
    Location(Location),
}

/// Where the patient was during a part of an Encounter.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(crate) struct Whereabouts {
    pub location: Place,
    pub status: Option<String>,
    physical_type: Concept,
    pub period: Period,
}

/// The time of an Encounter that has begun.
#[derive(Clone, Copy)]
pub(crate) struct Visit {
    pub start: Moment,
    pub end: Option<Moment>,
}

/// A reference to a Location.
#[derive(Default, Deserialize)]
pub(crate) struct Place {
    pub reference: Option<String>,
    pub display: Option<String>,
}

/// A FHIR Location.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Location {
    pub(crate) id: Option<String>,
    pub(crate) name: Option<String>,
    #[serde(rename = "type")]
    pub(crate) kinds: Option<Lenient<Vec<Concept>>>,
    pub(crate) part_of: Option<Place>,
}

#[derive(Default, PartialEq, Deserialize)]
pub(crate) struct Period {
    start: Option<String>,
    end: Option<String>,
}

impl Period {
    pub fn start(&self) -> Option<Moment> {
        Moment::of_event(self.start.as_ref()?)
    }

    pub fn end(&self) -> Option<Moment> {
        Moment::of_event(self.end.as_ref()?)
    }

    /// Whether it has an end that is neither a date alone nor an instant.
    fn has_unreadable_end(&self) -> bool {
        self.end.as_deref().is_some_and(Moment::is_unreadable) && !self.has_placeholder_end()
    }

    /// Some servers write an open end as a day in 9999, or in 1900.
    fn has_placeholder_end(&self) -> bool {
        self.end.as_deref().and_then(Moment::parse).is_some() && self.end().is_none()
    }

    /// The text of its end, or else of its start.
    pub fn latest(&self) -> Option<&str> {
        let end = self.end.as_deref().filter(|_| !self.has_placeholder_end());
        end.or(self.start.as_deref())
    }
}

impl Encounter {
    pub(crate) fn is_withdrawn(&self) -> bool {
        is_withdrawn(self.status.as_deref()) || self.meta.as_ref().is_some_and(|it| it.is_deleted)
    }

    pub(crate) fn is_finished(&self) -> bool {
        is_among(self.status.as_deref(), &FINISHED)
    }

    /// Whether a status or a time that bounds a stay is given, and cannot be read. A start without a
    /// time zone does not count, since it is taken for a date alone.
    pub(crate) fn has_unreadable_bounds(&self) -> bool {
        let status = self.status.as_deref();
        let is_known = self.is_withdrawn() || self.is_finished() || is_among(status, &UNFINISHED);
        let mut place_statuses = self.location.iter().filter_map(|it| it.status.as_deref());
        let mut periods = self
            .location
            .iter()
            .map(|it| &it.period)
            .chain(&self.period);
        (status.is_some() && !is_known)
            || place_statuses.any(|status| !is_among(Some(status), &PLACE_STATUSES))
            || periods
                .any(|it| it.has_unreadable_end() || (it.start.is_some() && it.start().is_none()))
    }

    /// Its numbers, each also without its system, as a reference may give it.
    pub(crate) fn numbers(&self) -> impl Iterator<Item = VisitNumber> {
        let all = self.identifier.iter().filter_map(Lenient::read).flatten();
        let bare = |it: &Identifier| VisitNumber::new(None, it.value.as_deref()?);
        all.flat_map(move |it| [it.visit_number(), bare(it)])
            .flatten()
    }

    pub(crate) fn start(&self) -> Option<Moment> {
        self.period.as_ref()?.start()
    }

    pub(crate) fn end(&self) -> Option<Moment> {
        self.period.as_ref()?.end()
    }

    /// Its time, unless it is withdrawn, has no start or is only planned.
    pub(crate) fn visit(&self) -> Option<Visit> {
        let has_happened = !self.is_withdrawn() && !is_among(self.status.as_deref(), &["planned"]);
        Some(Visit {
            start: self.start().filter(|_| has_happened)?,
            end: self.end(),
        })
    }

    pub(crate) fn contained_locations(&self) -> impl Iterator<Item = &Location> {
        let readable = self.contained.iter().filter_map(Lenient::read);
        readable.map(|Contained::Location(location)| location)
    }
}

impl Whereabouts {
    /// Whether the patient has been there, and is not merely expected.
    pub fn has_begun(&self) -> bool {
        !is_among(self.status.as_deref(), &["planned", "reserved"])
    }

    /// Whether the patient is still there.
    pub fn is_active(&self) -> bool {
        is_among(self.status.as_deref(), &["active"])
    }

    /// Whether both are beds, or both rooms.
    pub fn is_of_the_size_of(&self, other: &Self) -> bool {
        let mut codes = self.physical_type.codes();
        codes.any(|(_, code)| other.physical_type.codes().any(|(_, its)| its == code))
    }

    /// Some servers list a room and a bed beside the unit that they are in.
    pub fn is_bed_or_room(&self) -> bool {
        self.physical_type
            .codes()
            .any(|(_, code)| matches!(code, "bd" | "ro"))
    }
}
