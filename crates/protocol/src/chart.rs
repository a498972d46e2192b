//! What a hospital's chart says about who its patient is.
//!
//! A link is somebody's statement that two identifiers are one person. A number on a chart is only
//! evidence of that, since clerks mistype numbers and families share them. So a chart *asserts* its
//! numbers, and the leader judges the evidence when somebody is erased.

use serde::{Deserialize, Serialize};

use crate::{Identifier, Position, Pseudonym, SiteId, Tag};

/// A number that more charts than this carry is taken for a placeholder, and joins nobody.
pub const CARRIERS_MAX: usize = 64;

/// Keyed hashes of a chart's sex, its year, month and day of birth, and its place in a multiple
/// birth. Each hash also covers the number that it comes with, so hubs can compare only charts that
/// carry the same number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Traits(pub [Option<Tag>; 5]);

impl Traits {
    /// The short hash by which release 58204880 noted a chart's traits in the audit trail.
    pub fn digest(self) -> u32 {
        let bytes = postcard::to_stdvec(&self).expect("traits are plain data");
        let crate::Digest([a, b, c, d, ..]) = crate::Digest::of("tamsin traits 1", &[&bytes]);
        u32::from_be_bytes([a, b, c, d])
    }

    /// The place of the year of birth.
    pub const YEAR: usize = 1;

    /// Stands for a trait on which two versions of `chart` differ. It agrees with no other chart's.
    pub fn disputed(chart: Pseudonym) -> Tag {
        Tag(std::array::from_fn(|at| chart.0[at]))
    }

    /// Whether both charts state some trait, and state it differently.
    pub fn contradict(self, other: Self) -> bool {
        let mut both = std::iter::zip(self.0, other.0).filter_map(|(one, other)| one.zip(other));
        both.any(|(one, other)| one != other)
    }

    /// The same, unless the two may be one date in two spellings. A text that a site cannot read as a date
    /// takes the place of the year, so only dates with more than a year are sure to be comparable.
    pub fn surely_differ(mut self, other: Self) -> bool {
        let is_readable = |Self([_, _, month, day, _]): Self| month.or(day).is_some();
        if !is_readable(self) || !is_readable(other) {
            self.0[Self::YEAR] = None;
        }
        self.contradict(other)
    }

    /// Whether the chart states at least a year of birth.
    pub fn has_birth_date(self) -> bool {
        let [_sex, year, ..] = self.0;
        year.is_some()
    }

    /// Whether both charts state at least a year of birth, and nothing that they state differs.
    pub fn agree_on_birth(self, other: Self) -> bool {
        self.has_birth_date() && other.has_birth_date() && !self.contradict(other)
    }

    /// One bit for each trait that the chart states.
    pub fn stated(self) -> u8 {
        let bits = self.0.iter().map(|tag| u8::from(tag.is_some()));
        bits.fold(0, |all, bit| all << 1 | bit)
    }
}

/// What an identifier is to a chart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Relation {
    /// It is the chart's own id.
    Own,
    /// The hospital has merged the chart with the one that has this id or number.
    Merged,
    /// The chart carries this number.
    Number,
    /// The chart once had this number or merge. It may have been a mistake, and records may still
    /// lie under it, so it only ever leads to a draft.
    Former,
}

impl Relation {
    /// The one of the two by which an erasure gets less far.
    pub fn weaker(self, other: Self) -> Self {
        self.max(other)
    }
}

/// One identifier in an [`Assertion`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asserted {
    /// The chart's id, or one of its numbers.
    pub identifier: Identifier,
    /// What it is to the chart.
    pub relation: Relation,
    /// The chart's traits, hashed with this identifier.
    pub traits: Traits,
    /// Whether the site knew that the identifier's system names a person.
    pub names_person: bool,
    /// Whether the chart's own hospital gives out such numbers, so that no clerk has copied it.
    pub is_local: bool,
}

/// All that one chart says now. It replaces what the same hospital said of that chart before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assertion {
    /// The chart's own id.
    pub chart: Asserted,
    /// Its numbers and merges, each once, and perhaps the mark of an [assumed time](Self::assume_time).
    pub others: Vec<Asserted>,
    /// When the hospital last changed the chart, in seconds since 1970, if it says. An assertion that
    /// is older than the ledger's changes nothing, and only a later one brings back what the chart has lost.
    pub updated_s: Option<u32>,
}

impl Assertion {
    /// Says that the chart may be much older than its time. That time orders it, but brings nothing back.
    ///
    /// The mark is the chart's own id once more, since hubs of earlier releases skip an id that comes twice.
    pub fn assume_time(&mut self) {
        self.others.push(self.chart);
    }

    /// See [`Self::assume_time`].
    pub fn has_assumed_time(&self) -> bool {
        self.others.last() == Some(&self.chart)
    }

    /// How many numbers and merges it has, former ones included.
    pub fn numbers_and_merges(&self) -> usize {
        self.others.len() - usize::from(self.has_assumed_time())
    }
}

/// What the ledger keeps of an [`Asserted`] identifier, as a remark on its pair with the chart. The
/// chart's own id is paired with itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Evidence {
    /// Whether the chart is the lesser end of the pair.
    pub chart_is_lesser: bool,
    /// The hospital that asserted it, named by the first of its sites.
    pub hospital: SiteId,
    /// When. Only a hospital's last word on a chart and a number counts.
    pub position: Position,
    /// See [`Asserted::relation`].
    pub relation: Relation,
    /// See [`Asserted::traits`].
    pub traits: Traits,
    /// See [`Asserted::names_person`].
    pub names_person: bool,
    /// See [`Asserted::is_local`].
    pub is_local: bool,
    /// See [`LinkChange::is_limited`](crate::LinkChange::is_limited).
    pub is_limited: bool,
    /// With the chart's own id, the [time](Assertion::updated_s) of its last version.
    pub updated_s: Option<u32>,
}
