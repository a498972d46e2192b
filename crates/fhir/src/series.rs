//! What the manifests and logs of a series of exports say that it covers, by the requests that they quote.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;

use jiff::{SignedDuration, Timestamp};

use crate::moment::Moment;
use crate::request::{Kind, Request, Selection, TICK, moment};

const HOUR: SignedDuration = SignedDuration::from_hours(1);

/// What the exports so far have of a server's resources of one type. An export continues only those
/// that chose them as it does.
pub(crate) struct Coverage {
    pub kind: Kind,
    strands: Vec<Strand>,
    /// For each export of that type, by its number, an index into `strands` for each of its requests.
    strands_of: HashMap<usize, BTreeSet<usize>>,
    /// The `_since` of the first export, unless a full export has followed it.
    from: Option<String>,
    /// The manifests of the exports that may be increments, and do not show where they begin.
    unplaced: Vec<PathBuf>,
    /// The `_since` of each increment of a Group, by its export's number.
    group_sinces: HashMap<usize, Moment>,
}

/// The exports of one selection.
struct Strand {
    selection: Selection,
    /// The time of the last that has one.
    until: Option<Timestamp>,
    /// Whether that is the last of all.
    is_dated: bool,
    holes: Vec<Hole>,
    /// The strand that its first export is an increment of.
    parent: Option<usize>,
    /// The `_since` of that increment, unless some export is known to have the selection's earlier results.
    unproven_since: Option<Moment>,
}

/// What the resources of an export show of how it stands to the exports before it.
#[derive(Clone, Copy)]
pub(crate) enum Relation {
    /// It repeats one of their resources, so no time lies between them.
    Overlaps,
    /// It repeats nothing, and has a result of a stay that they have results of.
    ContinuesAStay,
    Unknown,
}

/// How a labelled stay with results begins, and where the series has it.
pub(crate) struct Beginning {
    pub start: Moment,
    pub first_result: Moment,
    /// The number of the first export of results that has its Encounter or a result.
    pub first_export: usize,
    /// The time of the first export of any type that has its Encounter.
    pub first_seen: Option<Timestamp>,
}

/// A stretch of time whose changes no export has.
struct Hole {
    start: Moment,
    end: Moment,
    /// The manifest or log of the export after it.
    shown_by: PathBuf,
}

impl Coverage {
    pub fn new(kind: Kind) -> Self {
        Self {
            kind,
            strands: Vec::new(),
            strands_of: HashMap::new(),
            from: None,
            unplaced: Vec::new(),
            group_sinces: HashMap::new(),
        }
    }

    /// Whether the export with this `number` has a request for the type.
    pub fn has(&self, number: usize) -> bool {
        self.strands_of.contains_key(&number)
    }

    /// Takes the next request for the type, which is one of the export with this `number`.
    pub fn extend(&mut self, number: usize, request: &Request, relation: Relation) {
        let first = self.strands.first().map(|it| it.selection.clone());
        let stated = (request.url.is_some()).then(|| request.selection(self.kind));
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
        if let Some(since) = since.as_deref().and_then(moment)
            && known.is_some()
            && selection.has_group()
        {
            self.group_sinces.insert(number, since);
        }
        let index = known.unwrap_or(self.strands.len());
        // A Group may get a new id each night, and a first wider filter may continue a narrower one.
        let is_akin = |it: &Strand| it.selection.may_include(&selection);
        let has_kin = self.strands.iter().any(is_akin);
        let continued = self.strands.iter().filter(|it| match known {
            Some(_) => it.selection.includes(&selection),
            None => is_akin(it) || !has_kin,
        });
        let until = continued.filter_map(|it| it.until).max();
        let is_sequel = match relation {
            Relation::Overlaps => false,
            Relation::ContinuesAStay => true,
            Relation::Unknown => known.is_some(),
        };
        let follows = !self.has(number) && until.is_some() && request.taken > until;
        if request.is_bare() && is_sequel && follows {
            self.unplaced.push(request.file.clone());
        }
        if known.is_none() {
            let latest = (0..index).max_by_key(|&it| self.strands[it].until);
            let is_proven = self.strands.iter().any(|earlier| {
                earlier.unproven_since.is_none() && earlier.selection.includes(&selection)
            });
            let is_in_doubt = latest.is_some() && !is_proven;
            self.strands.push(Strand {
                unproven_since: since.as_deref().filter(|_| is_in_doubt).and_then(moment),
                parent: latest.filter(|&it| {
                    since.is_some() && selection.may_include(&self.strands[it].selection)
                }),
                selection,
                until,
                is_dated: false,
                holes: Vec::new(),
            });
        }
        self.strands_of.entry(number).or_default().insert(index);

        let strand = &mut self.strands[index];
        strand.is_dated = request.as_of().is_some();
        strand.until = request.as_of().or(strand.until);
        if is_full && !request.is_bare() && self.kind != Kind::Observation {
            strand.holes.clear();
        }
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
        let unplaced = self.unplaced.iter().map(|path| {
            format!(
                "{} quotes no parameter, as after a POST, and its export repeats nothing of those \
                 before it, so an increment may be missing. Keep the download's log, or add \
                 `?_since=TIME` to the manifest's `request`, or `?_type=TYPES` if it is a full export",
                path.display()
            )
        });
        unplaced.chain(holes.map(|Hole { start, end, shown_by }| {
            format!(
                "{} has the changes that begin {end}, but the export before it ends {start}, so \
                 an increment is missing",
                shown_by.display()
            )
        }))
    }

    /// The time of the last export that continues these `exports`, which have a stay's results. Any
    /// selection could have had the results of a stay that has none.
    pub fn whole_until(&self, exports: &BTreeSet<usize>) -> Option<Timestamp> {
        let mut ends = Vec::from_iter(
            self.strands
                .iter()
                .map(|it| it.until.filter(|_| it.is_dated)),
        );
        for (index, strand) in self.strands.iter().enumerate().rev() {
            if let Some(parent) = strand.parent {
                ends[parent] = ends[parent].max(ends[index]);
            }
        }
        let own = exports.iter().filter_map(|it| self.strands_of.get(it));
        let own = own.flatten().map(|&index| ends[index]).min();
        own.or_else(|| ends.into_iter().min())?
    }

    /// Whether a stay lacks its first hours because a new Group or filter has no full export, or its
    /// patient was not in the Group then.
    ///
    /// Some servers give a Group a new id each night, so its first increment may continue any export. It
    /// covers a stay that an earlier export has, and one of which it has the first hour itself.
    pub fn lacks_beginning_of(&self, stay: &Beginning) -> bool {
        let first = self
            .strands_of
            .get(&stay.first_export)
            .into_iter()
            .flatten();
        // A server need not send the earlier results of a patient who has joined the Group since.
        let has_joined = |since: &Moment| {
            stay.first_seen
                .is_some_and(|seen| Moment::from(seen).since(*since) >= HOUR)
        };
        let joined = self
            .group_sinces
            .get(&stay.first_export)
            .copied()
            .filter(has_joined);
        let mut sinces = first
            .filter_map(|&index| self.strands[index].unproven_since)
            .chain(joined);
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
