//! Random series of exports of a changing server, through the real reader and the real store.
//!
//! The judge knows only the server's true state at each time, and which exports a site has accepted.

use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::{Value, json};
use tamsin_fhir::Mapping;
use tamsin_protocol::Pseudonym;
use tamsin_records::{MEASUREMENTS, Row};
use tamsin_store::{AsOf, Chart, Exported, Frame, Secret};

use crate::support::*;

const NIGHTS: usize = 6;
/// Each has an hour of its own. The first is never deleted, and the last two are of the laboratory.
const RESULTS: usize = 5;
/// The Patient's sex is the fact after the results.
const SEX: usize = RESULTS;
const STAY: u128 = 1;
const SECRET: Secret = Secret([7; 32]);

/// Each fact on one night. A result that is 0 does not exist, and a sex is 1 or 2.
type State = [u8; RESULTS + 1];

/// A server's state on each night, and whether it marks a wrong result or deletes it.
#[derive(Clone, Debug)]
struct History {
    states: Vec<State>,
    keeps_errors: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Everything,
    Laboratory,
    Patients,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Download {
    night: usize,
    scope: Scope,
    /// The night after which an increment begins.
    since: Option<usize>,
}

impl Download {
    fn covers(self, fact: usize) -> bool {
        match self.scope {
            Scope::Everything => true,
            Scope::Laboratory => (RESULTS - 2..RESULTS).contains(&fact),
            Scope::Patients => fact == SEX,
        }
    }

    fn manifest(self) -> Value {
        let query = match self.scope {
            Scope::Everything => "_type=Patient,Encounter,Observation",
            Scope::Laboratory => {
                "_type=Observation&_typeFilter=Observation%3Fcategory%3Dlaboratory"
            }
            Scope::Patients => "_type=Patient",
        };
        let time = |night| at(24.0 * (night + 1) as f64);
        let since = self.since.map(|night| format!("&_since={}", time(night)));
        let request = format!("$export?{query}{}", since.unwrap_or_default());
        json!({"request": request, "transactionTime": time(self.night)})
    }

    fn resources(self, history: &History) -> Vec<Value> {
        let (states, mut resources) = (&history.states[..=self.night], Vec::new());
        for fact in (0..=SEX).filter(|&fact| self.covers(fact)) {
            let value = states[self.night][fact];
            let has_changed = |since: usize| states[since..].iter().any(|it| it[fact] != value);
            if !self.since.is_none_or(has_changed) {
                continue;
            }
            let id = format!("o{fact}");
            let result = |changes| with(pulse(fact as f64 + 0.5, value.into()), changes);
            if fact == SEX {
                let gender = ["female", "male"][usize::from(value) - 1];
                resources.push(with(patient(), json!({"gender": gender})));
            } else if value > 0 {
                resources.push(result(json!({"id": id})));
            } else if history.keeps_errors && states.iter().any(|it| it[fact] > 0) {
                resources.push(result(json!({"id": id, "status": "entered-in-error"})));
            } else if self.since.is_some() {
                let entry =
                    json!({"request": {"method": "DELETE", "url": format!("Observation/{id}")}});
                resources.push(json!({"resourceType": "Bundle", "entry": [entry]}));
            }
        }
        if (self.scope, self.since) == (Scope::Everything, None) {
            resources.push(encounter(json!({})));
        }
        resources
    }
}

/// One site's records of the stay.
#[derive(Default)]
struct Site(Chart);

impl Site {
    /// Loads as `tamsin load` does, and says whether the stay was accepted.
    fn load(&mut self, history: &History, job: &[Download], is_dated: bool, replace: bool) -> bool {
        let names = Vec::from_iter(
            (0..job.len())
                .map(|place| [format!("{place}.ndjson"), format!("manifest-{place}.json")]),
        );
        let files = Vec::from_iter(job.iter().zip(&names).map(|(download, [data, manifest])| {
            [
                (data.as_str(), ndjson(&download.resources(history))),
                (
                    manifest.as_str(),
                    listing(download.manifest(), &download.resources(history)),
                ),
            ]
        }));
        let exports = Vec::from_iter(files.iter().map(|it| &it[..1 + usize::from(is_dated)]));
        let read = read_files(&Mapping::default(), LABELS, &exports).ok();
        let Some(export) = read.filter(|export| export.gaps.is_empty()) else {
            return false;
        };
        let sent = Exported {
            stay: &export.stays[0],
            provenance: &export.provenance[0],
            export_times_ms: &export.export_times_ms,
            is_vouched_for: replace,
        };
        let as_of = AsOf {
            values_ms: export.times_ms[0],
            labels_ms: None,
            received_ms: u64::MAX / 2,
        };
        let taken = self.0.take_exported(&SECRET, STAY, &sent, as_of);
        let frame = Frame::new(&SECRET, Pseudonym([1; 16]), 1, &self.0, &Default::default());
        self.0 = frame.chart_with_history();
        taken.is_ok()
    }

    fn state(&self) -> State {
        let rows = self.0.stays.get(&STAY).map_or(&[][..], Vec::as_slice);
        let column = |name| {
            MEASUREMENTS
                .iter()
                .position(|it| *it == name)
                .expect("a known column")
        };
        let value = |row: &Row, name| row.values[column(name)];
        let mut state = State::default();
        for row in rows {
            state[row.hour as usize - 1] = value(row, "HR") as u8;
            state[SEX] = value(row, "Gender") as u8 + 1;
        }
        state
    }
}

/// Values often return to what they were, which is what makes an older export look like a newer one.
fn histories() -> impl Strategy<Value = History> {
    let changes = vec(vec((0..=SEX, 0..3_usize), 0..3), NIGHTS);
    (changes, any::<bool>()).prop_map(|(nights, keeps_errors)| {
        let mut state = [80, 80, 0, 80, 0, 1];
        let states = nights.into_iter().map(|changes| {
            for (fact, choice) in changes {
                state[fact] = match fact {
                    0 => [80, 140, 140],
                    SEX => [1, 2, 1],
                    _ => [0, 80, 140],
                }[choice];
            }
            state
        });
        History {
            states: states.collect(),
            keeps_errors,
        }
    })
}

/// The full export of night `first`, and each increment up to night `last`.
fn series(first: usize, last: usize) -> Vec<Download> {
    let download = |night| Download {
        night,
        scope: Scope::Everything,
        since: (night > first).then(|| night - 1),
    };
    (first..=last.max(first)).map(download).collect()
}

/// A series, with perhaps one export missing and any others beside it, and whether it is vouched for.
fn jobs() -> impl Strategy<Value = (Vec<Download>, bool)> {
    let scopes = [Scope::Everything, Scope::Laboratory, Scope::Patients];
    let any_download =
        (0..NIGHTS, 0..3_usize, 0..3_usize).prop_map(move |(night, scope, back)| Download {
            night,
            scope: scopes[scope],
            since: night.checked_sub(back).filter(|_| back > 0),
        });
    let parts = (0..NIGHTS, 0..NIGHTS, 0..2 * NIGHTS, vec(any_download, 0..3));
    (parts, proptest::bool::weighted(0.3)).prop_map(|((first, last, lost, others), replace)| {
        let mut job = series(first, last);
        job.retain(|download| download.night != lost);
        job.extend(others);
        job.sort();
        job.dedup();
        let is_full = |it: &Download| (it.scope, it.since) == (Scope::Everything, None);
        let replace = replace && job.first().is_some_and(is_full);
        (job, replace)
    })
}

/// The night up to which a job has a fact for certain. An increment after a hole shows only what it has.
fn known_until(job: &[Download], fact: usize) -> Option<usize> {
    let covering = job.iter().filter(|download| download.covers(fact));
    covering.fold(None, |until, download| match download.since <= until {
        true => Some(download.night),
        false => until,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_job_stores_an_older_value_or_loses_one(history in histories(), jobs in vec(jobs(), 2..7)) {
        let (mut site, mut floors) = (Site::default(), [None; RESULTS + 1]);
        for (job, replace) in jobs {
            let before = site.state();
            if !site.load(&history, &job, true, replace) {
                prop_assert_eq!(site.state(), before);
                continue;
            }
            for (fact, floor) in floors.iter_mut().enumerate() {
                let (stored, was_changed) = (site.state()[fact], site.state()[fact] != before[fact]);
                // A full export of some results cannot show that one which another export has is gone.
                let is_narrow = |it: &Download| it.scope == Scope::Laboratory && it.since.is_none();
                let telling = Vec::from_iter(job.iter().copied().filter(|it| {
                    !is_narrow(it) || history.states[it.night][fact] > 0
                }));
                *floor = known_until(&telling, fact).max(*floor);
                let since = &history.states[floor.unwrap_or(0)..];
                prop_assert!(
                    since.iter().any(|state| state[fact] == stored) || (floor.is_none() && !was_changed),
                    "fact {} is {} after {:?}, but was known on night {:?}", fact, stored, job, floor
                );
            }
        }
    }

    #[test]
    fn the_longest_part_of_one_series_counts_with_or_without_manifests(
        history in histories(),
        lasts in vec(0..NIGHTS, 2..7),
        is_dated: bool,
    ) {
        let (mut site, mut longest) = (Site::default(), 0);
        for last in lasts {
            let is_accepted = site.load(&history, &series(0, last), is_dated, false);
            prop_assert!(is_accepted || last < longest, "night {} is refused", last);
            longest = last.max(longest);
            prop_assert_eq!(site.state(), history.states[longest]);
        }
    }

    #[test]
    fn a_copy_that_is_joined_brings_its_exports_and_takes_none_away(
        history in histories(),
        (old, new) in (0..2_usize, 2..NIGHTS - 1),
        is_dated: bool,
    ) {
        let loaded = |last| {
            let mut site = Site::default();
            site.load(&history, &series(0, last), is_dated, false);
            site.0
        };
        let mut site = Site::default();
        for copy in [loaded(new), loaded(old)] {
            site.0.fill_from(&copy);
            site.0.join_sources(&copy, &SECRET);
        }
        for last in [old, new + 1] {
            site.load(&history, &series(0, last), is_dated, false);
            prop_assert_eq!(site.state(), history.states[last.max(new)]);
        }
    }

    #[test]
    fn a_fresh_start_and_its_increments_load_after_any_jobs(
        history in histories(),
        jobs in vec(jobs(), 0..4),
    ) {
        let (mut site, fresh) = (Site::default(), NIGHTS - 2);
        for (mut job, replace) in jobs {
            job.retain(|download| download.night <= fresh);
            site.load(&history, &job, true, replace);
        }
        prop_assert!(site.load(&history, &series(fresh, fresh), true, true));
        prop_assert!(site.load(&history, &series(fresh, fresh + 1), true, false));
        prop_assert_eq!(site.state(), history.states[fresh + 1]);
    }
}
