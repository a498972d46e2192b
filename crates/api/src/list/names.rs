//! What a list may call a hospital or an identifier system.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::SiteId;
use tamsin_protocol::systems::SHARED;
use tamsin_records::headings::plain;

#[derive(Default)]
pub struct Names {
    /// The system that each exact name means, such as `site-2` or a FHIR system's URI.
    pub systems: BTreeMap<String, String>,
    /// The systems of the hospitals that have each [`plain`] name.
    pub hospitals: BTreeMap<String, BTreeSet<String>>,
    /// The built-in systems under which nobody was ever loaded, linked or erased.
    pub unused: BTreeSet<String>,
}

impl Names {
    pub fn knows(&self, name: &str) -> bool {
        self.systems.contains_key(name) || self.hospitals.contains_key(&plain(name))
    }

    /// The one system that `name` means. The message quotes nothing, since a cell that has slipped
    /// from its column may be a patient's id.
    pub fn system(&self, name: &str) -> Result<&str, &'static str> {
        if name.is_empty() {
            return Err("the hospital or system is empty");
        }
        let of_hospitals = self.hospitals.get(&plain(name)).into_iter().flatten();
        let mut meanings: BTreeSet<_> = of_hospitals.chain(self.systems.get(name)).collect();
        match meanings.pop_first() {
            Some(system) if meanings.is_empty() => Ok(system),
            Some(_) => Err("several hospitals have this name; write the code, such as site-2"),
            None => Err(
                "no hospital or system has this name; write the hospital's full name, or its code, \
                 such as site-2",
            ),
        }
    }

    /// The system of a bare id on a row that names a place, which may be where the patient was
    /// treated rather than who gave the number.
    pub fn system_at<'a>(&self, place: &'a str) -> Result<&'a str, &'static str> {
        if !self.systems.contains_key(SHARED) || !is_hospital(place) {
            Ok(place)
        } else if self.unused.contains(place) {
            Ok(SHARED)
        } else {
            Err(
                "this hospital has its own numbers besides the shared ones; write `shared|` or its \
                 code and `|` before the id",
            )
        }
    }
}

pub fn is_hospital(system: &str) -> bool {
    system.parse::<SiteId>().is_ok()
}
