//! What a server's resources say of a hospital: which Locations give intensive care, and which
//! Encounters are parts of others.

use std::collections::HashMap;
use std::iter::successors;

use crate::encounter::{Encounter, Location, Place, Whereabouts};
use crate::mapping::Mapping;
use crate::resources::{Concept, Lenient, SNOMED, referenced_id};
use crate::visits::{DEPTH_MAX, ID_BYTES_MAX, Visits};

/// HL7's roles of a location, in the system that has had two addresses which end so.
const ROLE_SYSTEM: &str = "RoleCode";
const INTENSIVE_ROLES: [&str; 4] = ["ICU", "CCU", "PEDICU", "PEDNICU"];
/// An intensive care unit, and admission to one.
const INTENSIVE_SNOMED: [&str; 2] = ["309904001", "305351004"];
const INTENSIVE_PHRASES: [&str; 4] = [
    "intensive care",
    "critical care",
    "coronary care",
    "intensive therapy",
];
#[rustfmt::skip]
const INTENSIVE_WORDS: [&str; 17] = [
    "icu", "itu", "ccu", "csru", "cicu", "csicu", "cticu", "cvicu", "micu", "msicu", "nicu", "nsicu",
    "picu", "sicu", "sticu", "ticu", "tsicu",
];
/// Words that turn such a name into that of another place, as in "ICU step-down".
#[rustfmt::skip]
const OTHER_WORDS: [&str; 11] = [
    "non", "post", "pre", "step", "stepdown", "intermediate", "outreach", "follow", "followup", "waiting", "office",
];

/// What kind of care a place gives. Of two things that are said of one place, the greater counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Care {
    /// Only a reference to it is known.
    Unknown,
    /// It has a name or a type, and neither speaks of intensive care.
    Other,
    /// The same, and it lies in another Location that is known and is no unit of intensive care.
    Elsewhere,
    Intensive,
}

/// What is kept of a Location.
struct KnownLocation {
    care: Care,
    /// The reference to the Location that it lies in.
    part_of: Option<String>,
    /// Whether it has such a reference, which does not give that Location's name.
    has_unnamed_whole: bool,
}

pub(crate) struct Hospital<'a> {
    mapping: &'a Mapping,
    locations: HashMap<String, KnownLocation>,
    pub visits: Visits,
}

impl<'a> Hospital<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        Self {
            mapping,
            locations: HashMap::new(),
            visits: Visits::default(),
        }
    }

    /// Takes a Location, in place of any with the same id.
    pub fn add_location(&mut self, location: Location) {
        let known = self.examine(&location);
        self.locations.extend(location.id.map(|id| (id, known)));
    }

    /// Each place where the patient has been during `encounter`, with its care. A place gives
    /// intensive care if it, or a Location that it lies in, is known to.
    pub fn visited<'e>(&self, encounter: &'e Encounter) -> Vec<(&'e Whereabouts, Care)> {
        let contained = encounter.contained_locations();
        let contained = contained
            .filter_map(|location| Some((location.id.as_deref()?, self.examine(location))));
        let contained: HashMap<_, _> = contained.collect();
        let find = |reference: &Option<String>| {
            let reference = reference.as_deref()?;
            match reference.strip_prefix('#') {
                Some(id) => contained.get(id),
                None => self.locations.get(referenced_id(reference, "Location")?),
            }
        };
        let care_at = |place: &Place| {
            let enclosing = successors(find(&place.reference), |inner| find(&inner.part_of));
            let cares = enclosing
                .take(DEPTH_MAX)
                .enumerate()
                .map(|(depth, location)| match (depth, location.care) {
                    (1.., Care::Other) => Care::Elsewhere,
                    (_, care) => care,
                });
            cares.fold(self.care_by_reference(place), Care::max)
        };
        let begun = encounter.location.iter().filter(|entry| entry.has_begun());
        begun
            .map(|entry| (entry, care_at(&entry.location)))
            .collect()
    }

    /// Whether `place` lies in a Location of which nothing is known, as a bed does in a unit that the
    /// server has not sent.
    pub fn lies_in_unknown_place(&self, place: &Place) -> bool {
        let find = |reference: &Option<String>| {
            self.locations
                .get(referenced_id(reference.as_deref()?, "Location")?)
        };
        let enclosing = successors(find(&place.reference), |inner| find(&inner.part_of));
        enclosing
            .take(DEPTH_MAX)
            .last()
            .is_some_and(|outermost| outermost.has_unnamed_whole)
    }

    fn examine(&self, location: &Location) -> KnownLocation {
        let by_types = listed(&location.kinds)
            .iter()
            .map(|kind| match is_intensive_care(kind) {
                true => Care::Intensive,
                false => Care::Other,
            });
        let whole = location.part_of.as_ref();
        let cares = by_types.chain(whole.map(|whole| self.care_by_reference(whole)));
        let part_of = whole.and_then(|whole| whole.reference.clone());
        KnownLocation {
            care: cares.fold(self.care_by_name(location.name.as_deref()), Care::max),
            has_unnamed_whole: whole.is_some_and(|whole| whole.display.is_none()),
            part_of: part_of.filter(|reference| reference.len() <= ID_BYTES_MAX),
        }
    }

    fn care_by_reference(&self, place: &Place) -> Care {
        let id = place
            .reference
            .as_deref()
            .and_then(|reference| referenced_id(reference, "Location"));
        let mut declared = self.mapping.intensive_care.iter();
        match id.is_some() && declared.any(|unit| referenced_id(unit, "Location") == id) {
            true => Care::Intensive,
            false => self.care_by_name(place.display.as_deref()),
        }
    }

    fn care_by_name(&self, name: Option<&str>) -> Care {
        let Some(name) = name.map(str::trim) else {
            return Care::Unknown;
        };
        let mut declared = self.mapping.intensive_care.iter();
        match declared.any(|unit| unit.eq_ignore_ascii_case(name)) || names_intensive_care(name) {
            true => Care::Intensive,
            false => Care::Other,
        }
    }
}

/// What an Encounter's own type, service and class say of it.
pub(crate) fn care_during(encounter: &Encounter) -> Care {
    let service = encounter.service_type.as_ref().and_then(Lenient::read);
    let class = encounter.class.as_ref().and_then(Lenient::read);
    if listed(&encounter.kinds)
        .iter()
        .chain(service)
        .any(is_intensive_care)
    {
        return Care::Intensive;
    }
    match class.and_then(|class| class.code.as_deref()) {
        // These are the classes of visit in which a patient has no bed for acute care.
        Some("AMB" | "EMER" | "FLD" | "HH" | "NONAC" | "OBSENC" | "PRENC" | "SS" | "VR") => {
            Care::Other
        }
        _ if matches!(encounter.class, Some(Lenient::Malformed(_))) => Care::Other,
        _ => Care::Unknown,
    }
}

fn listed(kinds: &Option<Lenient<Vec<Concept>>>) -> &[Concept] {
    kinds
        .as_ref()
        .and_then(Lenient::read)
        .map_or(&[], Vec::as_slice)
}

fn is_intensive_care(kind: &Concept) -> bool {
    let is_coded_so = |(system, code): (&str, &str)| {
        (system.ends_with(ROLE_SYSTEM) && INTENSIVE_ROLES.contains(&code))
            || (system == SNOMED && INTENSIVE_SNOMED.contains(&code))
            || names_intensive_care(code)
    };
    kind.codes().any(is_coded_so) || kind.texts().any(names_intensive_care)
}

fn names_intensive_care(name: &str) -> bool {
    let name = name.to_lowercase();
    let words = name.split(|c: char| !c.is_alphabetic());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let has_any = |wanted: &[&str]| words.iter().any(|word| wanted.contains(word));
    let text = words.join(" ");
    let has_phrase = INTENSIVE_PHRASES.iter().any(|phrase| text.contains(phrase));
    (has_phrase || has_any(&INTENSIVE_WORDS)) && !has_any(&OTHER_WORDS)
}
