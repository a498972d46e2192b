//! What each export of a series has made of a stay.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use jiff::Timestamp;
use tamsin_records::{Day, Row};

use crate::chart::{Chart, label};
use crate::download::FolderTimes;
use crate::labels::Labels;
use crate::moment::Moment;
use crate::resources::Patient;
use crate::series::{Beginning, Coverage};
use crate::server::{Observed, Server};
use crate::sorting::Sorting;
use crate::version::{Retracted, Version};

/// The times that the manifests give a stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StayTimes {
    /// No result or retraction in the stay is newer than this.
    pub newest: SystemTime,
    /// It lacks no result from up to this time. That is earlier than `newest` if a later export
    /// has only some of its results, or only the status of its Encounter.
    pub whole: SystemTime,
}

#[derive(Clone, Default)]
pub(crate) struct Past {
    /// Each hour's versions, oldest first.
    pub hours: BTreeMap<u32, Vec<Row>>,
    /// The dates of admission, oldest first.
    pub dates: Vec<Day>,
    /// When the first hour now begins.
    pub admitted: Option<Timestamp>,
    /// If any export has withdrawn the Encounter or an Observation, those of them that have an id.
    retracted: Option<BTreeSet<Retracted>>,
    /// Whether any export has withdrawn the Encounter.
    was_withdrawn: bool,
    is_withdrawn: bool,
    /// The numbers of the exports that have the newest versions of its Observations.
    sources: BTreeSet<usize>,
    /// The files that have those versions, each after the number of its export.
    files: Vec<(usize, Arc<Path>)>,
    /// The numbers of the exports that show the Encounter as withdrawn or reinstated.
    turns: BTreeSet<usize>,
    /// The number of the first export of results that has its Encounter or a result.
    first_export: Option<usize>,
    /// The time of its earliest result in any export.
    first_result: Option<Moment>,
}

impl Past {
    /// Nothing if the stay, which is on this `line` of the labels, has no start or no result.
    pub fn beginning(&self, line: usize, start: Option<Moment>) -> Option<Beginning> {
        Some(Beginning {
            line,
            start: start?,
            first_result: self.first_result?,
            first_export: self.first_export?,
            exports: self.sources.clone(),
        })
    }

    /// Notes that the export of results with this `number` has something of the stay.
    pub fn note_export(&mut self, number: usize) {
        self.first_export = Some(self.first_export.map_or(number, |first| first.min(number)));
    }

    fn note_source(&mut self, Version { export, path, .. }: &Version) {
        self.sources.insert(*export);
        if !self
            .files
            .iter()
            .rev()
            .any(|(_, file)| Arc::ptr_eq(file, path))
        {
            self.files.push((*export, path.clone()));
        }
    }

    fn note_result(&mut self, observed: &Observed) {
        self.note_source(&observed.version);
        self.note_export(observed.version.export);
        let times = self.first_result.into_iter().chain(observed.time);
        self.first_result = times.min_by_key(|time| time.order());
    }

    /// `exported` has the times of each export.
    pub fn times(&self, coverage: &Coverage, exported: &[FolderTimes]) -> Option<StayTimes> {
        let of_files = self.files.iter().filter_map(|(export, file)| {
            file.ancestors()
                .find_map(|folder| exported[*export].get(folder))
        });
        let exports = self.sources.union(&self.turns);
        let newest = exports
            .filter_map(|&export| exported[export].values().min())
            .chain(of_files)
            .copied()
            .fold(coverage.whole_until(&self.sources, true)?, Ord::max);
        // A withdrawn stay has no results that could be outdated.
        let whole = coverage
            .whole_until(&self.sources, false)
            .filter(|_| !self.is_withdrawn)
            .unwrap_or(newest);
        Some(StayTimes {
            newest: newest.into(),
            whole: whole.into(),
        })
    }

    /// Each hour's versions, and the rows that show the retractions even if the exports lack what they
    /// take back.
    ///
    /// A stay without values then withdraws the hour before admission, so the site notes it as removed,
    /// and takes values for it only from a stay that has an empty version of that hour. Every later
    /// series with a retraction sends one.
    pub fn take_rows(&mut self) -> Vec<Row> {
        let mut rows = Vec::from_iter(std::mem::take(&mut self.hours).into_values().flatten());
        if let Some(retracted) = self.retracted.take() {
            let mut marker = Row::empty(0);
            if rows.is_empty() {
                marker.values[0] = Row::WITHDRAWN;
            }
            rows.insert(0, marker);
            rows.extend(retracted.into_iter().map(Retracted::row));
        }
        rows
    }

    /// Takes the hours as they now are. A version keeps the label that `onset` last gave it, which shows
    /// a site that a label has moved only because the stay's start has.
    fn add_versions(&mut self, rows: Vec<Row>, onset: Option<Timestamp>) {
        let mut present = BTreeMap::new();
        for row in rows {
            self.hours.entry(row.hour).or_default();
            present.insert(row.hour, row);
        }
        for (hour, versions) in &mut self.hours {
            let mut row = present.remove(hour).unwrap_or(Row::empty(*hour));
            row.label = Some(label(*hour, self.admitted, onset));
            versions.pop_if(|last| *last == row);
            versions.push(row);
        }
    }
}

/// Exports for research move their dates into the future. Those stays load without a date.
pub(crate) fn date_of_admission(server: &Server, stay: usize) -> Option<Day> {
    let start = server.admissions.get(&stay)?.encounter.start()?;
    Day::of_admission(start.day).ok()
}

/// Adds to `pasts` all that the export which was read last has changed.
pub(crate) fn add_export<'a>(
    server: &'a Server,
    labels: &Labels,
    sorting: &Sorting<'a>,
    pasts: &mut [Past],
) {
    let mut charts = Vec::from_iter(pasts.iter().map(|_| Chart::default()));
    for past in pasts.iter_mut() {
        past.sources.clear();
        past.files.clear();
    }
    for (index, observed) in server.observations.iter().enumerate() {
        for stay in sorting.stays_of(observed) {
            charts[stay].extend(&observed.readings);
            pasts[stay].note_result(observed);
        }
        // A stay keeps these even if a later export moves its end, since a site may demand them.
        let retraction = server.retracted.get(&index);
        if retraction.is_some() || observed.version.is_withdrawn {
            for stay in observed
                .stay()
                .into_iter()
                .chain(sorting.stays_of(observed))
            {
                pasts[stay].note_source(&observed.version);
                pasts[stay]
                    .retracted
                    .get_or_insert_default()
                    .extend(retraction);
            }
        }
    }
    for (index, (chart, past)) in charts.into_iter().zip(pasts).enumerate() {
        let (stay, mut rows) = (&labels.stays[index], Vec::new());
        past.admitted = None;
        match &sorting.periods[index] {
            Some(period) if period.start.is_some() => {
                past.admitted = chart.admitted(period);
                let (located, nobody) = (
                    server.patients.get(stay.patient.expose()),
                    Patient::default(),
                );
                let person = located.map_or(&nobody, |located| &located.patient);
                rows = chart.into_rows(past.admitted, person);
            }
            None if !past.was_withdrawn => {
                let id = format!("Encounter/{}", stay.encounter.as_str());
                let retraction = Retracted::new(&id, !past.hours.is_empty());
                past.retracted.get_or_insert_default().insert(retraction);
                past.was_withdrawn = true;
            }
            _ => {}
        }
        past.add_versions(rows, stay.onset);
        let date = date_of_admission(server, index).filter(|day| past.dates.last() != Some(day));
        past.dates.extend(date);
        past.is_withdrawn = sorting.periods[index].is_none();
        let admission = server.admissions.get(&index).filter(|_| past.was_withdrawn);
        past.turns
            .extend(admission.map(|admission| admission.version.export));
    }
}
