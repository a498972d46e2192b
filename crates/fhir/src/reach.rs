//! Up to when a series of exports has the changes to one stay, for each kind of request that has some of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use jiff::Timestamp;
use tamsin_records::Reach;

use crate::request::{Kind, Request, Selection, TICK, moment};

/// What one export has of one stay.
#[derive(Clone, Default)]
pub(crate) struct Presence {
    pub kinds: BTreeSet<Kind>,
    /// It has the Patient or the Encounter just as an earlier export does, which an increment would not.
    pub repeats_a_resource: bool,
}

/// What each export that has any of a stay has of it, by the export's number.
type Presences = BTreeMap<usize, Presence>;

/// The requests of each export of a series, oldest first.
pub(crate) struct Timeline {
    exports: Vec<Vec<Asked>>,
    /// The time of the exports that state none, if the operator has given one.
    assumed: Option<Timestamp>,
}

/// A request, with what is needed of it for every stay worked out once.
struct Asked {
    request: Request,
    as_of: Option<Timestamp>,
    seems_full: bool,
    is_bare: bool,
    /// How it chooses each type that it asks for.
    selections: BTreeMap<Kind, Selection>,
    /// For an increment, the earliest time that an export must reach for it to continue that one.
    continues: Option<Timestamp>,
    /// The types of which it is known to have all that its filters choose, whoever the patient is.
    exhausts: BTreeSet<Kind>,
}

impl Asked {
    fn new(request: Request, has: impl Fn(Kind) -> bool, repeats_people: bool) -> Self {
        let kinds = [Kind::Patient, Kind::Encounter, Kind::Observation].into_iter();
        let kinds = kinds.filter(|&kind| request.asks_for(kind));
        let continues = request.since().map(|since| {
            let since = moment(&since).map(|since| since.instant.ok_or(since.day));
            match since {
                Some(Ok(instant)) => instant.saturating_sub(TICK).unwrap_or(instant),
                // The check for missing increments has judged these as well as can be.
                Some(Err(_)) | None => Timestamp::MIN,
            }
        });
        let is_for_everybody = request.selection(Kind::Patient).is_empty()
            && request.selection(Kind::Encounter).is_empty();
        let is_full = request.seems_full() && (!request.is_bare() || repeats_people);
        // An export of results alone may leave `_type` out.
        let is_asked = |&kind: &Kind| request.names(kind) || has(kind);
        let exhausts = kinds
            .clone()
            .filter(|kind| is_full && is_for_everybody && is_asked(kind));
        Self {
            exhausts: exhausts.collect(),
            as_of: request.as_of(),
            seems_full: request.seems_full(),
            is_bare: request.is_bare(),
            selections: kinds.map(|kind| (kind, request.selection(kind))).collect(),
            continues,
            request,
        }
    }

    fn includes(&self, kind: Kind, selection: &Selection) -> bool {
        let own = self.selections.get(&kind);
        own.is_some_and(|own| own.includes(selection))
    }

    /// Whether it has all that it chose of a stay, of which its export has `presence`.
    ///
    /// A patient may have left the Group, and a bare request may be an increment that was asked for by POST.
    fn is_full_for(&self, presence: Option<&Presence>) -> bool {
        let Some(presence) = presence.filter(|_| self.seems_full) else {
            return false;
        };
        let has = |kind| presence.kinds.contains(&kind);
        !self.is_bare || presence.repeats_a_resource || (has(Kind::Patient) && has(Kind::Encounter))
    }
}

impl Timeline {
    pub fn new(assumed: Option<Timestamp>) -> Self {
        Self {
            exports: Vec::new(),
            assumed,
        }
    }

    /// Takes the next export, which was made by these `requests` and `has` some types. If it
    /// `repeats_people`, it has a Patient or an Encounter just as an earlier one does.
    pub fn push(
        &mut self,
        mut requests: Vec<Request>,
        has: impl Fn(Kind) -> bool,
        repeats_people: bool,
    ) {
        if requests.is_empty() {
            requests.push(Request::default());
        }
        let asked = |request| Asked::new(request, &has, repeats_people);
        self.exports.push(requests.into_iter().map(asked).collect());
    }

    /// The time up to which an export says that it has every change.
    pub fn as_of(&self, export: usize) -> Option<Timestamp> {
        self.exports[export].iter().filter_map(|it| it.as_of).min()
    }

    /// The manifest or log of an export.
    pub fn description(&self, export: usize) -> &Path {
        &self.exports[export][0].request.file
    }

    /// The time of each export that has one.
    pub fn times_ms(&self) -> Vec<u64> {
        let times = (0..self.exports.len()).filter_map(|export| self.as_of(export));
        times.map(milliseconds).collect()
    }

    /// The time of the first export that has any of a stay, if all that do have a time.
    pub fn first_ms(&self, presences: &Presences) -> Option<u64> {
        let times = presences.keys().map(|&export| self.as_of(export));
        times.min()?.map(milliseconds)
    }

    /// The ways in which an export may have chosen a resource of this `kind`.
    fn selections(&self, export: usize, kind: Kind) -> Vec<Selection> {
        let requests = &self.exports[export];
        let asked = requests.iter().filter_map(|it| it.selections.get(&kind));
        match Vec::from_iter(asked.cloned()) {
            none if none.is_empty() => vec![requests[0].request.selection(kind)],
            some => some,
        }
    }

    /// The first export after `export` that would have that one's resources of this `kind`, if they still existed.
    pub fn full_export_after(
        &self,
        export: usize,
        kind: Kind,
        presences: &Presences,
    ) -> Option<usize> {
        let selections = self.selections(export, kind);
        (export + 1..self.exports.len()).find(|number| {
            // An export of results alone may leave `_type` out, so only one that has the Patient shows an Encounter gone.
            let presence = presences.get(number).filter(|presence| {
                kind != Kind::Encounter || presence.kinds.contains(&Kind::Patient)
            });
            let is_full = |it: &&Asked| it.exhausts.contains(&kind) || it.is_full_for(presence);
            selections.iter().all(|selection| {
                let mut full = self.exports[*number].iter().filter(is_full);
                full.any(|it| it.includes(kind, selection))
            })
        })
    }

    /// How far the series reaches for each selection that has brought some of a stay.
    pub fn reaches(&self, presences: &Presences) -> Vec<Reach> {
        let mut firsts = BTreeMap::new();
        for (&export, presence) in presences {
            for &kind in &presence.kinds {
                for selection in self.selections(export, kind) {
                    firsts.entry((kind, selection)).or_insert(export);
                }
            }
        }
        let reach = |((kind, selection), first)| self.reach(kind, &selection, first, presences);
        firsts.into_iter().map(reach).collect()
    }

    /// Follows one selection from export `first`, which is the first to have had any of the stay under it.
    fn reach(&self, kind: Kind, selection: &Selection, first: usize, has: &Presences) -> Reach {
        let has_kind = |export| has.get(&export).is_some_and(|it| it.kinds.contains(&kind));
        let (mut whole, mut latest) = (None::<Timestamp>, None);
        // A full export says nothing of what an earlier and wider one has, which may be outdated.
        let mut earlier = Vec::<&Selection>::new();
        for (number, requests) in self.exports.iter().enumerate() {
            for asked in requests.iter().filter(|it| it.includes(kind, selection)) {
                let own = &asked.selections[&kind];
                let is_whole = match (asked.as_of, asked.continues) {
                    (None, _) if !has_kind(number) => continue,
                    _ if whole.is_none() => true,
                    (None, _) => true,
                    (_, Some(continues)) => whole >= Some(continues),
                    (_, None) => {
                        let is_widest = earlier.iter().all(|other| own.includes(other));
                        number <= first && earlier.is_empty()
                            || (is_widest && asked.is_full_for(has.get(&number)))
                    }
                };
                latest = asked.as_of.or(self.assumed);
                whole = if is_whole { latest } else { whole.min(latest) };
                if has_kind(number) && !earlier.contains(&own) {
                    earlier.push(own);
                }
            }
        }
        // The export has a type that it did not ask for.
        let unasked = self.as_of(first).filter(|_| earlier.is_empty());
        Reach {
            scope: selection.scope(kind),
            whole_ms: whole.or(unasked).map(milliseconds),
            latest_ms: latest.max(unasked).map(milliseconds),
        }
    }
}

pub(crate) fn milliseconds(time: Timestamp) -> u64 {
    time.as_millisecond().max(0) as u64
}
