//! What one request for an export asked for, as its manifest or its log quotes it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use percent_encoding::percent_decode_str;
use tamsin_records::digest_of;

use crate::moment::Moment;

/// Servers count milliseconds, so no change lies between an export's last one and the next.
pub(crate) const TICK: SignedDuration = SignedDuration::from_millis(1);

/// The types of resource that a stay is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Patient,
    Encounter,
    Observation,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Patient => "Patient",
            Self::Encounter => "Encounter",
            Self::Observation => "Observation",
        }
    }
}

/// An export without a manifest or a log has one of these too, of which nothing is known.
#[derive(Clone, Default)]
pub(crate) struct Request {
    /// The manifest or log.
    pub file: PathBuf,
    pub url: Option<String>,
    /// Its `transactionTime`, if that can be read.
    pub taken: Option<Timestamp>,
}

impl Request {
    /// The values of one of its parameters.
    pub fn parameter<'a>(&'a self, name: &'a str) -> impl Iterator<Item = String> {
        parameter(self.url.as_deref().unwrap_or_default(), name)
    }

    /// The `_since` of an increment, as it is written.
    pub fn since(&self) -> Option<String> {
        self.parameter("_since").next()
    }

    /// Whether it is quoted, and has no `_since`.
    pub fn seems_full(&self) -> bool {
        self.url.is_some() && self.since().is_none()
    }

    /// Whether no parameter is quoted. A manifest leaves out those of a POST, so it may be an increment.
    pub fn is_bare(&self) -> bool {
        self.url.as_ref().is_none_or(|url| !url.contains('='))
    }

    /// The time up to which it has every change. Some servers call `_until` `_till`.
    pub fn as_of(&self) -> Option<Timestamp> {
        let mut limits = self.parameter("_until").chain(self.parameter("_till"));
        let until = limits.next().as_deref().and_then(moment).and_then(|until| {
            let start_of_day = || Some(until.day.to_zoned(TimeZone::UTC).ok()?.timestamp());
            until.instant.or_else(start_of_day)
        });
        let taken = self.taken?;
        Some(until.map_or(taken, |until| until.min(taken)))
    }

    /// Whether `kind` is among its types, as every one is if it names none.
    pub fn asks_for(&self, kind: Kind) -> bool {
        let mut lists = self.parameter("_type").peekable();
        lists.peek().is_none()
            || lists.any(|list| list.split([',', ' ', '+']).any(|it| it == kind.name()))
    }

    /// Whether it asks for only the Observations of some period, which may cut through a stay.
    pub fn cuts_by_time(&self) -> bool {
        let cuts = |search: &str| {
            let has = |name| parameter(search, name).next().is_some();
            search.starts_with("Observation?") && (has("date") || has("_lastUpdated"))
        };
        let mut filters = self.parameter("_typeFilter");
        filters.any(|filter| cuts(&filter) || filter.split(',').any(cuts))
    }

    pub fn selection(&self, kind: Kind) -> Selection {
        let url = self.url.as_deref().unwrap_or_default();
        let path = url.split('?').next().unwrap_or_default();
        let group = path.rfind("Group/").map(|start| path[start..].to_owned());
        let search = format!("{}?", kind.name());
        let filters = self.parameter("_typeFilter");
        Selection([
            group.into_iter().collect(),
            self.parameter("patient").collect(),
            filters.filter(|it| it.contains(&search)).collect(),
        ])
    }
}

/// How a request chooses its resources of one type, apart from their time: by its Group, its patients and its
/// filters. Each lists alternatives, and is empty if it leaves nothing out.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Selection([BTreeSet<String>; 3]);

impl Selection {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeSet::is_empty)
    }

    /// Whether it is known to choose every resource that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        std::iter::zip(&self.0, &other.0)
            .all(|(own, other)| own.is_empty() || (!other.is_empty() && other.is_subset(own)))
    }

    /// Names it, for resources of this `kind`. Sites store the name.
    pub fn scope(&self, kind: Kind) -> u64 {
        digest_of(
            serde_json::json!([kind.name(), self.0])
                .to_string()
                .as_bytes(),
        )
    }
}

/// The values of the parameter `name` in a URL.
fn parameter<'a>(url: &'a str, name: &'a str) -> impl Iterator<Item = String> {
    let query = url.split_once('?').unwrap_or_default().1;
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    let values = pairs.filter(move |(given, _)| *given == name);
    values.map(|(_, value)| percent_decode_str(value).decode_utf8_lossy().into_owned())
}

/// Reads a parameter's time. A server may quote the `+` of its zone as a space.
pub(crate) fn moment(text: &str) -> Option<Moment> {
    Moment::parse(&text.replace(' ', "+"))
}
