//! What one request for an export asked for, as its manifest or its log quotes it.
//!
//! A request covers everybody only if its path and all its parameters are understood. Any other
//! makes it a part, which stands in for no other request.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde_json::Value;
use tamsin_records::digest_of;

use crate::moment::Moment;
use crate::resources::is_withdrawn;

/// Servers count milliseconds, so no change lies between an export's last one and the next.
pub(crate) const TICK: SignedDuration = SignedDuration::from_millis(1);

/// Some servers call `_until` `_till`.
const TIMES: [&str; 3] = ["_since", "_until", "_till"];
/// The other parameters that are read, and those that leave no resource out.
#[rustfmt::skip]
const UNDERSTOOD: [&str; 16] = [
    "_type", "_typeFilter", "patient", "_elements", "_outputFormat", "_format", "includeAssociatedData",
    "organizeOutputBy", "allowPartialManifests", "_count", "_maxCount", "_container", "_isParallel",
    "_exportId", "_mdm", "_pretty",
];
/// The types of resource on one of which an export may be asked for, apart from a Group.
#[rustfmt::skip]
const OWNERS: [&str; 12] = [
    "Patient", "Encounter", "EpisodeOfCare", "Practitioner", "PractitionerRole", "Organization",
    "Location", "List", "CareTeam", "ResearchStudy", "Device", "RelatedPerson",
];
/// The searches that choose whole measurements or whole stays, and so cut through neither.
#[rustfmt::skip]
const WHOLE_SEARCHES: [&str; 9] = [
    "category", "code", "combo-code", "component-code", "patient", "subject", "encounter", "_profile", "_count",
];
/// A resource that is retracted or merged stops matching these searches, so no increment would have it.
const CHANGING_SEARCHES: [&str; 4] = ["status", "active", "_lastUpdated", "end-date"];

/// The types of resource that a stay is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Kind {
    Patient,
    Encounter,
    Location,
    Observation,
}

impl Kind {
    pub const ALL: [Self; 4] = [
        Self::Patient,
        Self::Encounter,
        Self::Location,
        Self::Observation,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Patient => "Patient",
            Self::Encounter => "Encounter",
            Self::Location => "Location",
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
    /// Its `transactionTime` as it is written.
    pub time: Option<String>,
    /// The same, if it can be read.
    pub taken: Option<Timestamp>,
    /// A log has recorded all its parameters, even if there were none.
    pub is_quoted_whole: bool,
}

impl Request {
    pub fn new(file: &Path, url: Option<String>, time: Option<String>) -> Self {
        Self {
            file: file.into(),
            taken: time.as_ref().and_then(|time| time.parse().ok()),
            url,
            time,
            is_quoted_whole: false,
        }
    }

    fn parameters(&self) -> impl Iterator<Item = (String, String)> {
        let pairs = pairs(self.url.as_deref().unwrap_or_default());
        pairs.map(|(name, value)| (decoded(name), decoded(value)))
    }

    /// The values of one of its parameters.
    pub fn parameter<'a>(&'a self, name: &'a str) -> impl Iterator<Item = String> {
        let named = self.parameters().filter(move |(given, _)| given == name);
        named.map(|(_, value)| value)
    }

    fn unknown_parameters(&self) -> impl Iterator<Item = (String, String)> {
        let is_known = |name: &str| TIMES.contains(&name) || UNDERSTOOD.contains(&name);
        self.parameters().filter(move |(name, _)| !is_known(name))
    }

    /// The `_since` of an increment, as it is written. Of several, the latest counts.
    pub fn since(&self) -> Option<String> {
        (self.parameter("_since")).max_by_key(|since| moment(since).map(Moment::order))
    }

    /// Whether it is quoted, and has no `_since`.
    pub fn seems_full(&self) -> bool {
        self.url.is_some() && self.since().is_none()
    }

    /// Whether no parameter is quoted. A manifest leaves out those of a POST, so it may be an increment.
    pub fn is_bare(&self) -> bool {
        !self.is_quoted_whole && self.parameters().next().is_none()
    }

    /// The time up to which it has every change.
    pub fn as_of(&self) -> Option<Timestamp> {
        let limits = self.parameter("_until").chain(self.parameter("_till"));
        let limits = limits.filter_map(|until| {
            let until = moment(&until)?;
            let start_of_day = || Some(until.day.to_zoned(TimeZone::UTC).ok()?.timestamp());
            until.instant.or_else(start_of_day)
        });
        Some(limits.fold(self.taken?, Ord::min))
    }

    /// Whether `_type` lists `kind`.
    pub fn names(&self, kind: Kind) -> bool {
        let mut lists = self.parameter("_type");
        lists.any(|list| list.split([',', ' ', '+']).any(|it| it == kind.name()))
    }

    /// Whether `kind` is among its types, as every one is if it names none.
    pub fn asks_for(&self, kind: Kind) -> bool {
        self.parameter("_type").next().is_none() || self.names(kind)
    }

    /// Whether it asks for all that `other` does, apart from their times. Nothing is known of one that
    /// is not quoted.
    pub fn covers(&self, other: &Self) -> bool {
        let covers =
            |kind| self.asks_for(kind) && self.selection(kind).includes(&other.selection(kind));
        let mut kinds = Kind::ALL.into_iter().filter(|&kind| other.asks_for(kind));
        other.url.is_none() || (self.url.is_some() && kinds.all(covers))
    }

    /// Whether this, from a log, is the request that a `manifest` answers.
    pub fn is_quoted_by(&self, manifest: &Self) -> bool {
        let is_alike = manifest.url.is_none() || manifest.covers(self) || self.covers(manifest);
        self.taken.is_some() && self.taken == manifest.taken && is_alike
    }

    /// Why its answer may have only a part of a stay or of its changes, or an unknown time.
    pub fn fault(&self) -> Option<String> {
        let path = self.file.display();
        let is_unreadable = |name: &&str| self.parameter(name).any(|it| moment(&it).is_none());
        if self.time.is_some() && self.taken.is_none() {
            return Some(format!(
                "{path}: transactionTime is not a time with its zone, so the export may be outdated"
            ));
        } else if let Some(name) = TIMES.into_iter().find(is_unreadable) {
            return Some(format!("{path}: the request's {name} is not a time"));
        }
        let is_time = |value: &str| moment(value.trim_start_matches(char::is_alphabetic)).is_some();
        let dated = self.unknown_parameters().find(|(name, value)| {
            value.contains('-') && is_time(value) && !name.to_lowercase().contains("version")
        });
        let name = (dated.map(|(name, _)| name)).or_else(|| {
            self.searches()
                .into_iter()
                .find_map(|it| self.cutting_name(&it))
        })?;
        Some(format!(
            "{path} says that the request chose resources by `{}`. Choosing them by their time, their \
             status or their value leaves out parts of stays, or their corrections",
            name.escape_debug()
        ))
    }

    /// Each search in `_typeFilter`, such as `Observation?category=laboratory`.
    fn searches(&self) -> Vec<String> {
        let (mut searches, mut is_open) = (Vec::<String>::new(), false);
        for (name, value) in pairs(self.url.as_deref().unwrap_or_default()) {
            let (name, mut filter) = (decoded(name), decoded(value));
            if name != "_typeFilter" {
                // A filter that is quoted without its encoding runs on into the next parameters.
                is_open &= !TIMES.contains(&name.as_str()) && !UNDERSTOOD.contains(&name.as_str());
                if let Some(last) = searches.last_mut().filter(|_| is_open) {
                    *last += &format!("&{name}={filter}");
                }
                continue;
            }
            is_open = value.contains('?');
            if !filter.contains('?') {
                filter = decoded(&filter);
            }
            for (place, part) in filter.split(',').enumerate() {
                match searches
                    .last_mut()
                    .filter(|_| place > 0 && !part.contains('?'))
                {
                    Some(last) => *last += &format!(",{part}"),
                    None => searches.push(part.trim_matches([' ', '+']).into()),
                }
            }
        }
        searches
    }

    /// The parameter by which a `search` may leave out a part of a stay, or one of its changes.
    fn cutting_name(&self, search: &str) -> Option<String> {
        let Some((kind, _)) = search.split_once('?') else {
            return Some("_typeFilter".into());
        };
        let kind = (Kind::ALL.into_iter()).find(|it| it.name() == kind && self.asks_for(*it))?;
        let is_increment = self.since().is_some();
        let cuts = |(name, value): &(&str, &str)| {
            let plain = name.split([':', '.']).next().unwrap_or_default();
            let lists = |status| value.split(',').any(|it| it == status);
            let has_all_in_force = match *name {
                "status" => ["final", "amended", "corrected"].into_iter().all(lists),
                "status:not" => value.split(',').all(|it| is_withdrawn(Some(it))),
                _ => false,
            };
            match kind {
                Kind::Observation if has_all_in_force => is_increment,
                Kind::Observation => !WHOLE_SEARCHES.contains(&plain),
                _ => is_increment && CHANGING_SEARCHES.contains(&plain),
            }
        };
        pairs(search).find(cuts).map(|(name, _)| name.into())
    }

    pub fn selection(&self, kind: Kind) -> Selection {
        let url = self.url.as_deref().unwrap_or_default();
        let path = url.split('?').next().unwrap_or_default();
        let group = path.rfind("Group/").map(|start| path[start..].to_owned());
        let unknown = self.unknown_parameters();
        let mut others =
            BTreeSet::from_iter(unknown.map(|(name, value)| format!("{name}={value}")));
        let mut patients = BTreeSet::from_iter(self.parameter("patient"));
        let path = decoded(path);
        match Vec::from_iter(path.trim_end_matches('/').rsplit('/').take(3))[..] {
            _ if group.is_some() || path.is_empty() => {}
            ["$export", id, "Patient"] => _ = patients.insert(format!("Patient/{id}")),
            ["$export", id, owner] if is_owner(owner) => _ = others.insert(format!("{owner}/{id}")),
            ["$export", ..] => {}
            _ => _ = others.insert(path.clone()),
        }
        let search = format!("{}?", kind.name());
        let filters = self.parameter("_typeFilter");
        Selection {
            group: group.into_iter().collect(),
            patients,
            filters: filters.filter(|it| decoded(it).contains(&search)).collect(),
            others,
        }
    }
}

fn is_owner(name: &str) -> bool {
    (OWNERS.iter().chain(&["Group"])).any(|owner| owner.eq_ignore_ascii_case(name))
}

/// How a request chooses its resources of one type, apart from their time.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Selection {
    /// This and the next two list alternatives, and are empty if they leave nothing out.
    group: BTreeSet<String>,
    patients: BTreeSet<String>,
    filters: BTreeSet<String>,
    /// What is not understood, and may leave out anything.
    others: BTreeSet<String>,
}

impl Selection {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_group(&self) -> bool {
        !self.group.is_empty()
    }

    /// Whether it is known to choose every resource that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        has_alternatives(&self.group, &other.group) && self.may_include(other)
    }

    /// The same, if their Groups are one under two ids.
    pub fn may_include(&self, other: &Self) -> bool {
        has_alternatives(&self.patients, &other.patients)
            && has_alternatives(&self.filters, &other.filters)
            && self.others.is_subset(&other.others)
    }

    /// Names it, for resources of this `kind`. Sites store the name.
    pub fn scope(&self, kind: Kind) -> u64 {
        let mut parts = vec![&self.group, &self.patients, &self.filters];
        parts.extend((!self.others.is_empty()).then_some(&self.others));
        digest_of(
            serde_json::json!([kind.name(), parts])
                .to_string()
                .as_bytes(),
        )
    }
}

fn has_alternatives(own: &BTreeSet<String>, other: &BTreeSet<String>) -> bool {
    own.is_empty() || (!other.is_empty() && other.is_subset(own))
}

/// The names and values of the parameters in a URL, as they are written. An empty one asks for nothing.
fn pairs(url: &str) -> impl Iterator<Item = (&str, &str)> {
    let query = url.split_once('?').unwrap_or_default().1;
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    pairs.filter(|(_, value)| !value.is_empty())
}

fn decoded(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// The `url` with the parameters of a request's `body`, which lists them by name or is FHIR's Parameters.
pub(crate) fn with_parameters(mut url: String, body: Option<Value>) -> String {
    let body = body.unwrap_or_default();
    let given: Vec<(&str, &Value)> = match body["parameter"].as_array() {
        Some(list) => Vec::from_iter(list.iter().filter_map(|it| {
            let (_, value) = it.as_object()?.iter().find(|(key, _)| *key != "name")?;
            Some((it["name"].as_str()?, value))
        })),
        None => Vec::from_iter(
            body.as_object()
                .into_iter()
                .flatten()
                .map(|(a, b)| (&**a, b)),
        ),
    };
    for (name, value) in given
        .into_iter()
        .filter(|(name, _)| *name != "resourceType")
    {
        for value in value
            .as_array()
            .map_or(std::slice::from_ref(value), Vec::as_slice)
        {
            let text = match value.get("reference").unwrap_or(value) {
                Value::Null | Value::Bool(false) => continue,
                Value::String(text) => text.clone(),
                other => other.to_string(),
            };
            let separator = if url.contains('?') { '&' } else { '?' };
            url += &format!(
                "{separator}{name}={}",
                utf8_percent_encode(&text, NON_ALPHANUMERIC)
            );
        }
    }
    url
}

/// Reads a parameter's time. A server may quote the `+` of its zone as a space, and a year or a month
/// stands for its first day.
pub(crate) fn moment(text: &str) -> Option<Moment> {
    let rest = match text.len() {
        4 => "-01-01",
        7 => "-01",
        _ => "",
    };
    Moment::parse(&(text.replace(' ', "+") + rest))
}
