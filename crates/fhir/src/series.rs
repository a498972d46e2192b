//! What the manifests and logs of a series of exports say that it covers, by the requests that they quote.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use percent_encoding::percent_decode_str;

use crate::moment::Moment;

/// Servers count milliseconds, so no change lies between an export's last one and the next.
const TICK: SignedDuration = SignedDuration::from_millis(1);

/// An Encounter that is entered this soon after its start may well have had no result meanwhile.
const REGISTRATION: SignedDuration = SignedDuration::from_hours(1);

/// The values of the parameter `name` in the URL of a request for an export.
pub(crate) fn parameter<'a>(request: &'a str, name: &'a str) -> impl Iterator<Item = String> {
    let query = request.split_once('?').unwrap_or_default().1;
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    let values = pairs.filter(move |(given, _)| *given == name);
    values.map(|(_, value)| percent_decode_str(value).decode_utf8_lossy().into_owned())
}

/// Whether a request has Observations among its types, as one does that names none.
pub(crate) fn asks_for_results(request: &str) -> bool {
    let mut lists = parameter(request, "_type").peekable();
    lists.peek().is_none()
        || lists.any(|list| list.split([',', ' ', '+']).any(|it| it == "Observation"))
}

/// Whether a request asks for only the Observations of some period, which may cut through a stay.
pub(crate) fn cuts_by_time(request: &str) -> bool {
    let cuts = |search: &str| {
        let has = |name| parameter(search, name).next().is_some();
        search.starts_with("Observation?") && (has("date") || has("_lastUpdated"))
    };
    parameter(request, "_typeFilter").any(|filter| cuts(&filter) || filter.split(',').any(cuts))
}

/// How a request chooses its Observations, apart from their time: by its Group, its patients and its filters.
/// Each lists alternatives, and is empty if it leaves nothing out.
#[derive(Clone, Default, PartialEq)]
struct Selection([BTreeSet<String>; 3]);

impl Selection {
    fn of(request: &str) -> Self {
        let path = request.split('?').next().unwrap_or_default();
        let group = path.rfind("Group/").map(|start| path[start..].to_owned());
        let filters = parameter(request, "_typeFilter").filter(|it| it.contains("Observation?"));
        let patients = parameter(request, "patient").collect();
        Self([group.into_iter().collect(), patients, filters.collect()])
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeSet::is_empty)
    }

    /// Whether it is known to choose every Observation that `other` does.
    fn includes(&self, other: &Self) -> bool {
        std::iter::zip(&self.0, &other.0)
            .all(|(own, other)| own.is_empty() || (!other.is_empty() && other.is_subset(own)))
    }
}

/// The time after which a request leaves all changes out, if it has one. Some servers call that `_till`.
pub(crate) fn asked_until(request: &str) -> Option<Timestamp> {
    let mut values = parameter(request, "_until").chain(parameter(request, "_till"));
    let until = moment(&values.next()?)?;
    let start_of_day = || Some(until.day.to_zoned(TimeZone::UTC).ok()?.timestamp());
    until.instant.or_else(start_of_day)
}

/// What the exports so far have of a server's results. An export continues only those that chose
/// their Observations as it does.
#[derive(Default)]
pub(crate) struct Coverage {
    strands: Vec<Strand>,
    /// For each export of results, by its number, an index into `strands`.
    strand_of: HashMap<usize, usize>,
    /// The `_since` of the first export, unless a full export has followed it.
    from: Option<String>,
    /// The numbers of the exports whose requests have no `_since`.
    full: BTreeSet<usize>,
}

/// The exports of one selection.
struct Strand {
    selection: Selection,
    /// The time of the last.
    until: Option<Timestamp>,
    holes: Vec<Hole>,
    /// The strand that its first export is an increment of.
    parent: Option<usize>,
    /// The `_since` of that increment, unless some export is known to have the selection's earlier results.
    unproven_since: Option<Moment>,
}

/// How a labelled stay with results begins, and where the series has it.
pub(crate) struct Beginning {
    /// Its line in the file of labels.
    pub line: usize,
    pub start: Moment,
    pub first_result: Moment,
    /// The number of the first export of results that has its Encounter or a result.
    pub first_export: usize,
    /// The numbers of the exports that have its results.
    pub exports: BTreeSet<usize>,
}

/// A stretch of time whose changes no export has.
struct Hole {
    start: Moment,
    end: Moment,
    /// The manifest or log of the export after it.
    shown_by: PathBuf,
}

impl Coverage {
    /// Takes the next export of results, which has this `number`, is of the time `as_of`, and may have
    /// a manifest that quotes its `request`.
    pub fn extend(
        &mut self,
        number: usize,
        request: Option<(&Path, &str)>,
        as_of: Option<Timestamp>,
    ) {
        let first = self.strands.first().map(|it| it.selection.clone());
        let stated = request.map(|(_, request)| Selection::of(request));
        let selection = stated.or(first.clone()).unwrap_or_default();
        let since = request.and_then(|(_, request)| parameter(request, "_since").next());
        let is_full = request.is_some() && since.is_none();
        self.full.extend(is_full.then_some(number));
        if first.is_none_or(|first| is_full && (selection.is_empty() || selection == first)) {
            self.from.clone_from(&since);
        }
        for strand in &mut self.strands {
            if is_full && selection.includes(&strand.selection) {
                strand.unproven_since = None;
            }
        }

        let known = self.strands.iter().position(|it| it.selection == selection);
        let index = known.unwrap_or(self.strands.len());
        // An export of everything is continued by any, and a new selection may continue any export.
        let continued = self
            .strands
            .iter()
            .filter(|it| known.is_none() || it.selection.is_empty() || it.selection == selection);
        let until = continued.filter_map(|it| it.until).max();
        if known.is_none() {
            let latest = (0..index).max_by_key(|&it| self.strands[it].until);
            let is_proven = self.strands.iter().any(|earlier| {
                earlier.unproven_since.is_none() && earlier.selection.includes(&selection)
            });
            let is_in_doubt = latest.is_some() && !is_proven;
            self.strands.push(Strand {
                unproven_since: since.as_deref().filter(|_| is_in_doubt).and_then(moment),
                parent: latest.filter(|_| since.is_some()),
                selection,
                until,
                holes: Vec::new(),
            });
        }
        self.strand_of.insert(number, index);

        let strand = &mut self.strands[index];
        strand.until = as_of;
        if let Some(((file, _), end)) = request.zip(since.as_deref().and_then(moment)) {
            let shown_by = file.into();
            strand.holes.extend(until.map(|until| Hole {
                start: until.into(),
                end,
                shown_by,
            }));
            strand.holes.retain(|hole| end.since(hole.start) > TICK);
        }
    }

    /// Describes each stretch of time that the series lacks.
    pub fn holes(&self) -> impl Iterator<Item = String> {
        let holes = self.strands.iter().flat_map(|strand| &strand.holes);
        holes.map(|Hole { start, end, shown_by }| {
            format!(
                "{} has the changes that begin {end}, but the export before it ends {start}, so \
                 an increment is missing",
                shown_by.display()
            )
        })
    }

    /// The time up to which the series has every change to a stay whose results are from these
    /// `exports`. Any selection could have had the results of a stay that has none.
    ///
    /// A Group may get a new id each night, but another selection may also lack changes to the stay. So its
    /// increments count only `across_selections`, unless it is known to include the one that it continues.
    pub fn whole_until(
        &self,
        exports: &BTreeSet<usize>,
        across_selections: bool,
    ) -> Option<Timestamp> {
        let mut ends = Vec::from_iter(self.strands.iter().map(|it| it.until));
        for (index, strand) in self.strands.iter().enumerate().rev() {
            if let Some(parent) = strand.parent
                && (across_selections || strand.selection.includes(&self.strands[parent].selection))
            {
                ends[parent] = ends[parent].max(ends[index]);
            }
        }
        let own = exports.iter().filter_map(|it| self.strand_of.get(it));
        let own = own.map(|&index| ends[index]).min();
        own.or_else(|| ends.into_iter().min())?
    }

    /// The lines of the `stays` that lack their first hours because a new Group has no full export.
    ///
    /// Some servers give a Group a new id each night, so only the stays that were under way at its `_since`
    /// show whether it is another unit. It is, if more of them lack their beginning than continue an earlier export.
    pub fn cut_by_new_groups(&self, stays: &[Beginning]) -> BTreeSet<usize> {
        let mut lines = BTreeSet::new();
        for (index, strand) in self.strands.iter().enumerate() {
            let Some(since) = strand.unproven_since else {
                continue;
            };
            let is_own = |export: &usize| self.strand_of.get(export) == Some(&index);
            let under_way = stays
                .iter()
                .filter(|stay| stay.start.precedes(since) && stay.exports.iter().any(is_own));
            let (mut new, continued): (Vec<_>, Vec<_>) =
                under_way.partition(|stay| is_own(&stay.first_export));
            new.retain(|stay| {
                // A result from shortly before `_since` may have been charted after it, and is no beginning.
                let unobserved = stay.first_result.since(stay.start);
                let is_late = unobserved > REGISTRATION.max(since.since(stay.first_result));
                since.since(stay.start) >= REGISTRATION
                    && (is_late || !stay.first_result.precedes(since))
            });
            if new.len() > continued.len() {
                lines.extend(new.iter().map(|stay| stay.line));
            }
        }
        lines
    }

    /// Whether the export with this `number` was asked for everything that the `earlier` one has.
    pub fn repeats(&self, number: usize, earlier: usize) -> bool {
        let selection = |export| Some(&self.strands[*self.strand_of.get(&export)?].selection);
        let selections = selection(number).zip(selection(earlier));
        self.full.contains(&number) && selections.is_some_and(|(own, other)| own.includes(other))
    }

    /// Whether the series is known to lack the full export.
    pub fn lacks_beginning(&self) -> bool {
        self.from.is_some()
    }

    /// Whether the series may lack the first results of a stay that began at `start`.
    pub fn begins_after(&self, start: Moment) -> bool {
        let is_covered = |from: Moment| match from.instant.zip(start.instant) {
            Some((from, start)) => from <= start,
            None => from.day < start.day || (from.day == start.day && from.instant.is_none()),
        };
        self.from
            .as_ref()
            .is_some_and(|from| !moment(from).is_some_and(is_covered))
    }
}

/// A server may quote the `+` of a time zone as a space.
fn moment(since: &str) -> Option<Moment> {
    Moment::parse(&since.replace(' ', "+"))
}
