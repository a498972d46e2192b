//! Which Encounter a reference names, and how Encounters are a part of one another.
//!
//! A reference that cannot be followed names some other Encounter. It never counts as naming none,
//! since a result that names none joins a stay by its time.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use crate::encounter::Encounter;

/// How many times `partOf` is followed, which also ends a circle.
pub(crate) const DEPTH_MAX: usize = 8;
/// `partOf` is not followed to a longer id, which would be costly to look up for each observation.
/// FHIR allows 64 bytes.
pub(crate) const ID_BYTES_MAX: usize = 256;
/// An admission and its parts may share a number. One that more Encounters share names none of them.
const CARRIERS_MAX: usize = 64;

/// An Encounter's number, as `SYSTEM|VALUE`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct VisitNumber(Box<str>);

impl VisitNumber {
    pub fn new(system: Option<&str>, value: &str) -> Option<Self> {
        let text = format!("{}|{value}", system.unwrap_or_default());
        (text.len() <= ID_BYTES_MAX).then(|| Self(text.into()))
    }
}

/// How a reference names an Encounter.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum NamedEncounter {
    Id(Box<str>),
    Number(VisitNumber),
    /// In words alone, as a contained resource, or in another form that is not read.
    Unreadable,
}

impl NamedEncounter {
    pub fn id(&self) -> Option<&str> {
        match self {
            Self::Id(id) => Some(id),
            _ => None,
        }
    }
}

/// The Encounter under which an observation is filed, as seen from one stay. The nearest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Filing {
    Own,
    /// None at all, one that the stay is a part of, or a part of the stay.
    Around,
    Unrelated,
}

/// What the newest version of each Encounter says of itself.
#[derive(Default)]
pub(crate) struct Visits {
    /// For the id of each Encounter that is a part of another, that one.
    parents: HashMap<String, NamedEncounter>,
    numbers: HashMap<String, Vec<VisitNumber>>,
    /// The ids of the Encounters that have each number.
    carriers: HashMap<VisitNumber, BTreeSet<String>>,
    withdrawn: HashSet<String>,
}

impl Visits {
    /// Takes what an Encounter says of itself, in place of what was known under its id.
    pub fn add(&mut self, id: &str, encounter: &Encounter, is_withdrawn: bool) {
        let is_short =
            |parent: &NamedEncounter| parent.id().is_none_or(|id| id.len() <= ID_BYTES_MAX);
        match encounter.part_of.encounter().filter(is_short) {
            Some(parent) => self.parents.insert(id.into(), parent),
            None => self.parents.remove(id),
        };
        match is_withdrawn {
            true => self.withdrawn.insert(id.into()),
            false => self.withdrawn.remove(id),
        };
        let numbers = Vec::from_iter(encounter.numbers().filter(|_| id.len() <= ID_BYTES_MAX));
        // A deletion has no fields, and what was filed under its number is still not another visit's.
        if numbers.is_empty() && is_withdrawn {
            return;
        }
        for former in self.numbers.remove(id).into_iter().flatten() {
            self.carriers.entry(former).or_default().remove(id);
        }
        for number in &numbers {
            let carriers = self.carriers.entry(number.clone()).or_default();
            carriers.insert(id.into());
        }
        self.numbers.insert(id.into(), numbers);
    }

    /// How the Encounter that is `named` stands to that of `stay`. Of several with one number, the
    /// furthest counts.
    pub fn filing(&self, named: Option<&NamedEncounter>, stay: Option<&str>) -> Filing {
        match named {
            None => Filing::Around,
            Some(NamedEncounter::Id(id)) => self.filing_of(id, stay),
            Some(named) => {
                let furthest = self
                    .carriers(named)
                    .map(|id| self.filing_of(id, stay))
                    .max();
                // The admission may be known only by the number in the stay's `partOf`.
                let is_around = stay.is_none_or(|stay| {
                    *named != NamedEncounter::Unreadable && self.wholes(stay).any(|it| it == named)
                });
                furthest.unwrap_or(match is_around {
                    true => Filing::Around,
                    false => Filing::Unrelated,
                })
            }
        }
    }

    /// How the Encounter with this `id` stands to that of `stay`.
    pub fn filing_of(&self, id: &str, stay: Option<&str>) -> Filing {
        let is_related = |stay| self.is_part_of(stay, id) || self.is_part_of(id, stay);
        if Some(id) == stay {
            Filing::Own
        } else if stay.is_none_or(is_related) && !self.withdrawn.contains(id) {
            Filing::Around
        } else {
            Filing::Unrelated
        }
    }

    /// The ids of the Encounters that have the number which is `named`.
    fn carriers(&self, named: &NamedEncounter) -> impl Iterator<Item = &str> + use<'_> {
        let carriers = match named {
            NamedEncounter::Number(number) => self.carriers.get(number),
            _ => None,
        };
        let carriers = carriers.filter(|ids| ids.len() <= CARRIERS_MAX);
        carriers.into_iter().flatten().map(String::as_str)
    }

    /// The id of the one Encounter that `partOf` names. A part may have the number of its whole.
    fn id_of_whole<'a>(&'a self, whole: &'a NamedEncounter) -> Option<&'a str> {
        let is_no_part = |id: &&str| self.parents.get(*id) != Some(whole);
        let mut carriers = self.carriers(whole).filter(is_no_part);
        let only = carriers.next().filter(|_| carriers.next().is_none());
        whole.id().or(only)
    }

    /// The Encounters that `part` lies in, from the nearest.
    fn wholes(&self, part: &str) -> impl Iterator<Item = &NamedEncounter> + use<'_> {
        let first = (part.len() <= ID_BYTES_MAX).then(|| self.parents.get(part));
        let next = |whole: &&'_ NamedEncounter| self.parents.get(self.id_of_whole(whole)?);
        successors(first.flatten(), next).take(DEPTH_MAX)
    }

    fn is_part_of(&self, part: &str, whole: &str) -> bool {
        self.wholes(part)
            .any(|it| self.id_of_whole(it) == Some(whole))
    }
}
