//! What the manifests and logs of a series of exports say that it covers, by the requests that they quote.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;

use jiff::{SignedDuration, Timestamp};

use crate::moment::Moment;
use crate::request::{Kind, Request, Selection, TICK, moment};

const HOUR: SignedDuration = SignedDuration::from_hours(1);

/// What the exports so far have of a server's results. An export continues only those that chose
/// their Observations as it does.
#[derive(Default)]
pub(crate) struct Coverage {
    strands: Vec<Strand>,
    /// For each export of results, by its number, an index into `strands` for each of its requests.
    strands_of: HashMap<usize, BTreeSet<usize>>,
    /// The `_since` of the first export, unless a full export has followed it.
    from: Option<String>,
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
    pub start: Moment,
    pub first_result: Moment,
    /// The number of the first export of results that has its Encounter or a result.
    pub first_export: usize,
}

/// A stretch of time whose changes no export has.
struct Hole {
    start: Moment,
    end: Moment,
    /// The manifest or log of the export after it.
    shown_by: PathBuf,
}

impl Coverage {
    /// Takes the next request for results, which is one of the export with this `number`.
    pub fn extend(&mut self, number: usize, request: &Request) {
        let first = self.strands.first().map(|it| it.selection.clone());
        let stated = (request.url.is_some()).then(|| request.selection(Kind::Observation));
        let selection = stated.or(first.clone()).unwrap_or_default();
        let (since, is_full) = (request.since(), request.seems_full());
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
        self.strands_of.entry(number).or_default().insert(index);

        let strand = &mut self.strands[index];
        strand.until = request.as_of();
        if let Some(end) = since.as_deref().and_then(moment) {
            let shown_by = request.file.clone();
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

    /// The time of the last export that continues these `exports`, which have a stay's results. Any
    /// selection could have had the results of a stay that has none.
    pub fn whole_until(&self, exports: &BTreeSet<usize>) -> Option<Timestamp> {
        let mut ends = Vec::from_iter(self.strands.iter().map(|it| it.until));
        for (index, strand) in self.strands.iter().enumerate().rev() {
            if let Some(parent) = strand.parent {
                ends[parent] = ends[parent].max(ends[index]);
            }
        }
        let own = exports.iter().filter_map(|it| self.strands_of.get(it));
        let own = own.flatten().map(|&index| ends[index]).min();
        own.or_else(|| ends.into_iter().min())?
    }

    /// Whether a stay lacks its first hours because a new Group or filter has no full export.
    ///
    /// Some servers give a Group a new id each night, so its first increment may continue any export. It
    /// covers a stay that an earlier export has, and one of which it has the first hour itself.
    pub fn lacks_beginning_of(&self, stay: &Beginning) -> bool {
        let first = self
            .strands_of
            .get(&stay.first_export)
            .into_iter()
            .flatten();
        let mut sinces = first.filter_map(|&index| self.strands[index].unproven_since);
        stay.first_result.since(stay.start) >= HOUR
            && sinces.any(|since| since.since(stay.start) >= HOUR)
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
