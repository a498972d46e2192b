//! What a list may call a hospital or an identifier system.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_client::shapes::hospital_label;
use tamsin_protocol::SiteId;
use tamsin_protocol::systems::SHARED;
use tamsin_records::headings::plain;

use super::text;

const TWO_MEANINGS: &str = "this name was given two meanings while the ledger was lost; write \
    another name that `tamsin systems list` shows for the system that you mean";

/// The names that a federation has for its hospitals and systems.
#[derive(Default)]
pub struct Names {
    /// The systems that each exact name may mean, such as `site-2` or a FHIR system's URI. There is
    /// one, unless two histories of the ledger disagree.
    systems: BTreeMap<String, BTreeSet<String>>,
    /// The systems of the hospitals that have each [`plain`] name.
    hospitals: BTreeMap<String, BTreeSet<String>>,
    /// The built-in systems that have no other name, and under which nobody was ever loaded, linked
    /// or erased.
    unused: BTreeSet<String>,
    /// The federation's name for each of a file's own names.
    renamed: BTreeMap<String, String>,
    /// The [`plain`] forms of the names in `systems` and `renamed`.
    plain: BTreeSet<String>,
    /// The names in `systems`, except URIs, by their spelling in lower case.
    lower_case: BTreeMap<String, BTreeSet<String>>,
}

impl Names {
    /// From each system that a name may mean, the systems that are `unused`, and the code and name
    /// of each hospital.
    pub fn new<'a>(
        meanings: impl IntoIterator<Item = (&'a str, &'a str)>,
        unused: Vec<String>,
        hospitals: impl IntoIterator<Item = (String, String)>,
    ) -> Self {
        let mut names = Self::default();
        names.unused.extend(unused);
        for (name, system) in meanings {
            let systems = names.systems.entry(name.into()).or_default();
            systems.insert(system.into());
            names.plain.insert(plain(name));
            if !name.contains(':') {
                let spellings = names.lower_case.entry(name.to_lowercase()).or_default();
                spellings.insert(name.into());
            }
            // A hospital that declares a name for its own system says that it has its own numbers.
            // Names that begin with `site-` are built in, and say nothing.
            if name != system && !name.starts_with("site-") {
                names.unused.remove(system);
            }
        }
        for (code, name) in hospitals {
            let Some(systems) = names.systems.get(&code) else {
                continue;
            };
            let spellings = [plain(&name), plain(&hospital_label(&code, Some(&name)))];
            for spelling in spellings.into_iter().filter(|text| !text.is_empty()) {
                let meanings = names.hospitals.entry(spelling).or_default();
                meanings.extend(systems.iter().cloned());
            }
        }
        names
    }

    /// Reads a file's name `theirs` as the federation's name `ours`.
    pub fn rename(&mut self, theirs: &str, ours: &str) {
        self.renamed.insert(theirs.into(), ours.into());
        self.plain.insert(plain(theirs));
    }

    pub(super) fn renaming(&self, name: &str) -> Option<&str> {
        self.renamed.get(name).map(String::as_str)
    }

    pub(super) fn knows(&self, name: &str) -> bool {
        self.renamed.contains_key(name)
            || self.systems.contains_key(name)
            || self.hospitals.contains_key(&plain(name))
    }

    /// The one system's name that `heading` is, if their capitals do not count.
    pub(super) fn in_any_case(&self, heading: &str) -> Option<&String> {
        let spellings = self.lower_case.get(&heading.to_lowercase())?;
        spellings.first().filter(|_| spellings.len() == 1)
    }

    /// Whether `cell` is any hospital's or system's name, whatever its capitals and punctuation. A
    /// file's code of digits alone does not count, since a patient may have the same number. Any
    /// `site-N` counts, since this site may not have heard of that hospital yet.
    pub(super) fn resembles(&self, cell: &str) -> bool {
        let is_code = is_hospital(&cell.to_lowercase());
        let cell = plain(cell);
        cell.contains(char::is_alphabetic)
            && (is_code || self.plain.contains(&cell) || self.hospitals.contains_key(&cell))
    }

    /// Whether `name` is a system's declared URI, which cannot be a place of treatment.
    pub(super) fn is_uri(&self, name: &str) -> bool {
        name.contains(':') && self.systems.contains_key(name)
    }

    /// The system that an id is in if it has `name` before its `|`.
    pub(super) fn meaning(&self, name: &str) -> Result<&str, &'static str> {
        let mut systems = self.systems.get(name).into_iter().flatten();
        match (systems.next(), systems.next()) {
            (Some(system), None) => Ok(system),
            (Some(_), Some(_)) => Err(TWO_MEANINGS),
            (None, _) => Err("the id names an unknown system before its `|`"),
        }
    }

    /// The one system that `name` means. The message quotes nothing, since a cell that has slipped
    /// from its column may be a patient's id.
    pub(super) fn system(&self, name: &str) -> Result<&str, &'static str> {
        if name.is_empty() {
            return Err("the hospital or system is empty");
        } else if text::is_garbled(name) {
            return Err(text::NOT_UTF8);
        }
        let name = self.renaming(name).unwrap_or(name);
        let of_hospitals = self.hospitals.get(&plain(name)).into_iter().flatten();
        let exact = self.systems.get(name);
        let mut meanings: BTreeSet<_> = of_hospitals.chain(exact.into_iter().flatten()).collect();
        match meanings.pop_first() {
            Some(system) if meanings.is_empty() => Ok(system),
            Some(_) if exact.is_some_and(|systems| systems.len() > 1) => Err(TWO_MEANINGS),
            Some(_) => Err("several hospitals have this name; write the code, such as site-2"),
            None => Err(
                "no hospital or system has this name; write the hospital's full name, or its code, \
                 such as site-2",
            ),
        }
    }

    /// The system of a bare id on a row that names a place, which may be where the patient was
    /// treated rather than who gave the number.
    pub(super) fn system_at<'a>(&self, place: &'a str) -> Result<&'a str, &'static str> {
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

    /// The system of a bare id that an index's heading, or a renaming, assigns to `system`. Where
    /// ids are shared and the hospital has no numbers of its own, nobody would hold such an id.
    pub(super) fn system_assigned<'a>(&self, system: &'a str) -> Result<&'a str, &'static str> {
        match self.system_at(system) {
            Ok(SHARED) if system != SHARED => Err(
                "this hospital has no numbers of its own; give `--system THEIRS=shared`, or \
                 declare its system first",
            ),
            _ => Ok(system),
        }
    }
}

pub fn is_hospital(system: &str) -> bool {
    system.parse::<SiteId>().is_ok()
}
