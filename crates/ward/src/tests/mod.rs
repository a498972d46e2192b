//! Messages as real senders write them, through the ward's own intake and files.

mod disorder;
mod files;
mod identity;
mod messages;

use std::fs;
use std::sync::{Arc, Mutex};

use jiff::tz::TimeZone;
use tamsin_fhir::Mapping;
use tamsin_records::MEASUREMENTS;
use tempfile::TempDir;

use crate::alarms::Watch;
use crate::board::{Selection, board};
use crate::census::Census;
use crate::event::{HOUR, Millis, now};
use crate::hl7::message::Reader;
use crate::mllp::{self, Frame, MESSAGE_BYTES_MAX};
use crate::state::{State, Ward};

struct Rig {
    folder: TempDir,
    ward: Ward,
    reader: Reader,
}

impl Rig {
    fn open(folder: TempDir) -> Self {
        let mapping = Arc::new(Mapping::default());
        let census = Census::open(folder.path(), mapping.clone(), HOUR).unwrap();
        census.folder().beat().unwrap();
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let reader = Reader {
            mapping: mapping.clone(),
            zone,
        };
        let state = State {
            census,
            mapping,
            scores: Default::default(),
            feed: Default::default(),
            watch: Watch::new(Vec::new(), 0),
            alerts: 0,
        };
        let ward = Ward {
            state: Mutex::new(state),
            stay_changed: Default::default(),
            alert_raised: Default::default(),
            has_webhook: false,
            snooze: HOUR,
        };
        Self {
            folder,
            ward,
            reader,
        }
    }

    /// Patient `A` has been in bed 1 of the ICU since 08:00.
    fn new() -> Self {
        let rig = Self::open(TempDir::new().unwrap());
        rig.accept(&adt("A01", "A", "V1", "ICU^^1", "0800"));
        rig
    }

    fn restart(self) -> Self {
        drop(self.ward);
        Self::open(self.folder)
    }

    fn send(&self, message: impl AsRef<[u8]>) -> String {
        let frame = Frame {
            bytes: message.as_ref().into(),
            is_whole: true,
        };
        crate::intake::answer(&self.ward, &self.reader, &frame)
    }

    #[track_caller]
    fn accept(&self, message: &str) {
        let reply = self.send(message);
        assert!(
            reply.contains("\rMSA|AA|") && reply.ends_with('\r'),
            "{reply:?}"
        );
    }

    #[track_caller]
    fn blame(&self, message: &str, field: &str) {
        let reply = self.send(message);
        assert!(
            reply.contains("\rMSA|AE|") && reply.contains(field),
            "{reply:?}"
        );
    }

    /// Each stay in progress, as `id@bed hour:column=value ...`.
    fn stays(&self) -> String {
        let mut stays = self.ward.with(|state| {
            let present = state
                .census
                .patients()
                .values()
                .filter(|patient| patient.is_present());
            Vec::from_iter(present.map(|patient| {
                let registration = &patient.registration;
                let mut text = format!(
                    "{}@{}",
                    registration.person.ids[0].value,
                    registration.visits.current().unwrap().place().bed
                );
                for row in patient.rows() {
                    let measured = MEASUREMENTS
                        .iter()
                        .take_while(|name| **name != "Age")
                        .zip(row.values);
                    text.extend(
                        measured
                            .filter(|(_, value)| !value.is_nan())
                            .map(|(name, value)| format!(" {}:{name}={value}", row.hour)),
                    );
                }
                text
            }))
        });
        stays.sort();
        stays.join(", ")
    }

    /// Checks the stays, also as a restart finds them.
    #[track_caller]
    fn shows(self, expected: &str) -> Self {
        assert_eq!(self.stays(), expected);
        let rig = self.restart();
        assert_eq!(rig.stays(), expected, "after a restart");
        rig
    }

    fn warnings(&self) -> String {
        let board = self
            .ward
            .with(|state| board(state, &Selection::default(), now()));
        board
            .beds
            .iter()
            .flat_map(|bed| &bed.warnings)
            .map(|warning| warning.detail.as_str())
            .collect()
    }

    fn forget_after(&self, elapsed: Millis) {
        self.ward.with(|state| {
            for key in Vec::from_iter(state.census.patients().keys().copied()) {
                state
                    .census
                    .forget_if_due(key, now() + elapsed, HOUR)
                    .unwrap();
            }
            state
                .census
                .unlinked
                .drain(..)
                .for_each(|file| file.overwrite().unwrap());
        });
    }

    fn files(&self) -> Vec<std::path::PathBuf> {
        let paths = self
            .folder
            .path()
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some()).collect()
    }
}

fn adt(event: &str, id: &str, visit: &str, place: &str, clock: &str) -> String {
    format!(
        "MSH|^~\\&|PAS|H|||20250301{clock}||ADT^{event}|7|P|2.5\rEVN|A08\rPID|||{id}||Doe^Jo||19500601|F\rPV1||I|{place}{}{visit}\r",
        "|".repeat(16)
    )
}

fn oru(id: &str, clock: &str, results: &str) -> String {
    format!(
        "MSH|^~\\&|LAB|H|||202503012300||ORU^R01|7|P|2.5\rPID|||{id}\rOBR|1||||||20250301{clock}\r{results}\r"
    )
}

fn pulse(id: &str, clock: &str, value: &str, status: &str) -> String {
    oru(
        id,
        clock,
        &format!("OBX|1|NM|8867-4^Pulse^LN||{value}|/min|||||{status}"),
    )
}

fn merge(survivor: &str, retired: &str) -> String {
    format!("MSH|^~\\&|PAS|H|||202503011200||ADT^A40|7|P|2.5\rPID|||{survivor}\rMRG|{retired}\r")
}
