//! What each export of a series has said of a stay, and what that has made of it.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use tamsin_records::{Day, Provenance, Row, Statement, digest_of_values};

use crate::chart::{Chart, label};
use crate::labels::Labels;
use crate::moment::Moment;
use crate::reach::{Presence, Timeline};
use crate::request::Kind;
use crate::resources::Patient;
use crate::series::{Beginning, Coverage};
use crate::server::{Observed, Server};
use crate::sorting::Sorting;
use crate::version::Version;

/// One labelled stay, as far as the exports have been read.
#[derive(Clone, Default)]
pub(crate) struct Past {
    /// The hours as they now are.
    rows: Vec<Row>,
    /// Each hour that has ever had a value, with those cells withdrawn.
    ever: BTreeMap<u32, Row>,
    corrected: Vec<(u32, u8)>,
    /// When the first hour now begins.
    admitted: Option<Timestamp>,
    provenance: Provenance,
    /// The last statement of each part. One that only repeats it is left out.
    last_said: BTreeMap<Part, u64>,
    /// Each Observation that was ever the stay's, by its index, with the hash of its last version.
    observations: BTreeMap<usize, u64>,
    /// What each export has of the stay, by its number.
    presence: BTreeMap<usize, Presence>,
    /// Whether any export has withdrawn the Encounter.
    was_withdrawn: bool,
    /// The numbers of the exports that have the newest versions of its Observations.
    sources: BTreeSet<usize>,
    /// The numbers of the exports that show the Encounter as withdrawn or reinstated.
    turns: BTreeSet<usize>,
    /// The number of the first export of results that has its Encounter or a result.
    first_export: Option<usize>,
    /// The time of its earliest result in any export.
    first_result: Option<Moment>,
}

/// What an export's lines of one stay are hashed by. No part depends on the labels of other stays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Patient,
    Encounter,
    /// The Observations that name the Encounter.
    OwnResults,
    /// Those that join the stay by their patient and their time.
    OtherResults,
}

/// What the export that was read last has of one stay.
#[derive(Default)]
struct Said {
    /// The sum of the hashes of each part's lines, which no order of the lines changes.
    parts: BTreeMap<Part, u64>,
    /// The hash of each version that retracts an Observation, or moves it away.
    departures: BTreeSet<u64>,
    chart: Chart,
}

impl Past {
    /// Nothing if the stay has no start or no result.
    pub fn beginning(&self, start: Option<Moment>, timeline: &Timeline) -> Option<Beginning> {
        let mut exports = self.presence.iter();
        let first = exports.find(|(_, it)| it.kinds.contains(&Kind::Encounter));
        Some(Beginning {
            start: start?,
            first_result: self.first_result?,
            first_export: self.first_export?,
            first_seen: first.and_then(|(&export, _)| timeline.as_of(export)),
        })
    }

    /// The first hour that has a value now.
    pub fn first_hour(&self) -> Option<u32> {
        self.rows.first().map(|row| row.hour)
    }

    /// The last hour that has ever had a value.
    pub fn last_hour(&self) -> Option<u32> {
        self.ever.keys().copied().next_back().filter(|&it| it > 0)
    }

    /// The last date of admission that any export gave it.
    pub fn last_date(&self) -> Option<Day> {
        self.provenance.dates.last().copied()
    }

    /// Notes that the export of results with this `number` has something of the stay.
    pub fn note_export(&mut self, number: usize) {
        self.first_export = Some(self.first_export.map_or(number, |first| first.min(number)));
    }

    fn note_result(&mut self, observed: &Observed) {
        self.sources.insert(observed.version.export);
        self.note_export(observed.version.export);
        let times = self.first_result.into_iter().chain(observed.time);
        self.first_result = times.min_by_key(|time| time.order());
    }

    /// The time as of which the exports have the stay's results, if they say.
    pub fn as_of(&self, coverage: &Coverage, timeline: &Timeline) -> Option<Timestamp> {
        let times = self.sources.union(&self.turns);
        let times = times.filter_map(|&export| timeline.as_of(export));
        Some(times.fold(coverage.whole_until(&self.sources)?, Ord::max))
    }

    /// The first full export that has the stay, and lacks one of its resources which no export deletes.
    pub fn first_export_that_lacks_something(
        &self,
        server: &Server,
        index: usize,
        timeline: &Timeline,
    ) -> Option<usize> {
        let known = self.observations.keys();
        let results = Vec::from_iter(known.map(|&it| &server.observations[it].version));
        // An Observation without an id is not superseded by its repeat.
        let mut last_seen = BTreeMap::new();
        for version in results.iter().filter(|it| !it.is_withdrawn) {
            let export = last_seen.entry(version.text).or_insert(version.export);
            *export = version.export.max(*export);
        }
        let encounter = server.admissions.get(&index).map(|it| &it.version);
        let encounter = encounter.filter(|it| !it.is_withdrawn)?;
        let had_results = |export: &usize| self.sources.contains(export);
        let results = last_seen.into_values().filter(had_results);
        let last_had = results.map(|export| (Kind::Observation, export));
        BTreeSet::from_iter(last_had.chain([(Kind::Encounter, encounter.export)]))
            .into_iter()
            .filter_map(|(kind, export)| timeline.full_export_after(export, kind, &self.presence))
            .min()
    }

    /// The stay's labelled rows, in which each value that an export has taken back is withdrawn, and where
    /// they came from. There are no rows if the exports have neither a value nor a retraction.
    pub fn finish(
        mut self,
        onset: Option<Timestamp>,
        timeline: &Timeline,
    ) -> (Vec<Row>, Provenance) {
        for row in &self.rows {
            let cells = &mut self.ever.entry(row.hour).or_insert(*row).values;
            for (cell, value) in cells.iter_mut().zip(row.values) {
                if value.is_finite() {
                    *cell = value;
                }
            }
        }
        self.corrected.sort_unstable();
        let labelled = self.ever.into_values().map(|row| Row {
            label: Some(label(row.hour, self.admitted, onset)),
            ..row
        });
        let provenance = Provenance {
            reaches: timeline.reaches(&self.presence),
            first_ms: timeline.first_ms(&self.presence),
            corrected: self.corrected,
            onset_ms: onset.map(Timestamp::as_millisecond),
            ..self.provenance
        };
        (labelled.collect(), provenance)
    }

    /// Takes the hours as they now are, and says whether that changes or removes a value.
    fn set_rows(&mut self, rows: Vec<Row>) -> bool {
        let mut revises = false;
        for old in &self.rows {
            let new = rows.binary_search_by_key(&old.hour, |row| row.hour);
            let new = new.map_or(Row::empty(old.hour), |place| rows[place]);
            for (column, (old_value, value)) in (0..).zip(old.values.into_iter().zip(new.values)) {
                if old_value.is_finite() && old_value.to_bits() != value.to_bits() {
                    self.corrected.push((old.hour, column));
                    revises = true;
                }
            }
        }
        for row in &rows {
            let ever = self.ever.entry(row.hour).or_insert(Row::empty(row.hour));
            for (cell, value) in ever.values.iter_mut().zip(row.values) {
                if value.is_finite() {
                    *cell = Row::WITHDRAWN;
                }
            }
        }
        self.rows = rows;
        revises
    }

    /// Takes what export `number` has `said`, after which the stay has these `rows` and this `date`.
    fn advance(&mut self, number: usize, said: &Said, rows: Vec<Row>, date: Option<Day>) {
        let (state, mut revises) = (digest_of_values(&rows), false);
        let is_changed = rows != self.rows;
        if is_changed {
            revises = self.set_rows(rows);
            self.provenance.states.push(state);
        }
        if let Some(date) = date.filter(|&date| self.last_date() != Some(date)) {
            revises |= self.last_date().is_some();
            self.provenance.dates.push(date);
        }
        let mut presence = Presence::default();
        let statements = &mut self.provenance.statements;
        let before = statements.len();
        for (&part, &digest) in &said.parts {
            let is_repeat = self.last_said.insert(part, digest) == Some(digest);
            let is_result = part >= Part::OwnResults;
            presence.kinds.insert(match part {
                Part::Patient => Kind::Patient,
                Part::Encounter => Kind::Encounter,
                Part::OwnResults | Part::OtherResults => Kind::Observation,
            });
            presence.repeats_a_resource |= is_repeat && !is_result;
            let revises = revises || (part == Part::Encounter && self.was_withdrawn);
            statements.extend((!is_repeat).then_some(Statement { digest, revises }));
        }
        for &digest in &said.departures {
            presence.kinds.insert(Kind::Observation);
            self.last_said.retain(|&part, _| part < Part::OwnResults);
            statements.push(Statement {
                digest,
                revises: true,
            });
        }
        // A Location or another Encounter has changed the stay.
        if is_changed && statements.len() == before {
            presence.kinds.insert(Kind::Encounter);
            statements.push(Statement {
                digest: state,
                revises,
            });
        }
        if !presence.kinds.is_empty() {
            self.presence.insert(number, presence);
        }
        // A site notes a stay as removed by its hours, so one that has none withdraws the hour before admission.
        if self.ever.is_empty() && (self.was_withdrawn || !said.departures.is_empty()) {
            let mut before_admission = Row::empty(0);
            before_admission.values[0] = Row::WITHDRAWN;
            self.ever.insert(0, before_admission);
        }
    }
}

impl Said {
    fn add(&mut self, part: Part, version: &Version) {
        let sum = self.parts.entry(part).or_default();
        *sum = sum.wrapping_add(version.text);
    }
}

/// Exports for research move their dates into the future. Those stays load without a date.
pub(crate) fn date_of_admission(server: &Server, stay: usize) -> Option<Day> {
    let start = server.admissions.get(&stay)?.encounter.start()?;
    Day::of_admission(start.day).ok()
}

/// Adds to `pasts` all that export `number`, which was read last, has said.
pub(crate) fn add_export<'a>(
    number: usize,
    server: &'a Server,
    labels: &Labels,
    sorting: &Sorting<'a>,
    pasts: &mut [Past],
) {
    let mut all_said = Vec::from_iter(pasts.iter().map(|_| Said::default()));
    pasts.iter_mut().for_each(|past| past.sources.clear());
    for (index, observed) in server.observations.iter().enumerate() {
        let (version, own) = (&observed.version, observed.stay());
        let mut has_joined = |stay: usize, part| {
            let known = &mut pasts[stay].observations;
            if version.is_withdrawn {
                known.entry(index).or_default();
            } else if known.insert(index, version.text).is_none() || version.export == number {
                all_said[stay].add(part, version);
            }
        };
        own.into_iter()
            .for_each(|stay| has_joined(stay, Part::OwnResults));
        if let Some(stay) = sorting.stay_of(observed) {
            if Some(stay) != own {
                has_joined(stay, Part::OtherResults);
            }
            all_said[stay].chart.extend(&observed.readings);
            pasts[stay].note_result(observed);
        }
    }
    for (index, (mut said, past)) in all_said.into_iter().zip(pasts).enumerate() {
        for (&known, text) in &mut past.observations {
            let version = &server.observations[known].version;
            past.sources
                .extend(version.is_withdrawn.then_some(version.export));
            if std::mem::replace(text, version.text) != version.text {
                said.departures.insert(version.text);
            }
        }
        let located = server.patients.get(labels.stays[index].patient.expose());
        let admission = server.admissions.get(&index).map(|it| &it.version);
        let versions = [
            (Part::Patient, located.map(|it| &it.version)),
            (Part::Encounter, admission),
        ];
        for (part, version) in versions {
            if let Some(version) = version.filter(|version| version.export == number) {
                said.add(part, version);
            }
        }
        said.chart.drop_voided();
        let (chart, period) = (std::mem::take(&mut said.chart), &sorting.periods[index]);
        past.was_withdrawn |= period.is_none();
        let turn = admission.filter(|_| past.was_withdrawn);
        past.turns.extend(turn.map(|version| version.export));
        let period = period.as_ref().filter(|period| period.start.is_some());
        past.admitted = period.and_then(|period| chart.admitted(period));
        let nobody = Patient::default();
        let person = located.map_or(&nobody, |located| &located.patient);
        let rows = period.map(|_| chart.into_rows(past.admitted, person));
        let date = date_of_admission(server, index);
        past.advance(number, &said, rows.unwrap_or_default(), date);
    }
}
