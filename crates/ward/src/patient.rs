//! What is known of one patient. It is a function of the patient's file: [`Patient::read`] defines
//! it, and [`Patient::take`] is a shortcut for the usual message, which contradicts nothing.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use jiff::Timestamp;
use tamsin_fhir::{Chart, Mapping, Stage};
use tamsin_records::Row;

use crate::alerting::Alerting;
use crate::event::{Event, Kind, Millis, Omission, Person, Status, now};
use crate::files::{Folder, Key, Record};
use crate::readings::Readings;
use crate::registration::{Objection, Registration};

#[derive(Default)]
pub struct Patient {
    pub registration: Registration,
    pub readings: Readings,
    /// The latest of each column.
    omissions: BTreeMap<u8, Omission>,
    pub alerting: Alerting,
    /// When the last message about the patient arrived.
    pub heard: Millis,
    /// When the last value of the stay did.
    pub value_heard: Option<Millis>,
    /// Whether a monitor has sent any under the bed alone.
    pub has_results_without_id: bool,
    /// Whether a part of the file cannot be read.
    pub is_damaged: bool,
    /// The time of the newest result that was kept out of the stay, and why it was.
    withheld: Option<(Millis, Objection)>,
    /// When the ward last started with a folder that may lack messages.
    pub gap: Option<Millis>,
    /// Whether this only stands for an erased patient, whose stay a reboot has taken.
    pub is_lost: bool,
    /// The files that merges have copied into this patient's.
    pub absorbed: Vec<Key>,
    /// The digests of the merges. A repeated one must not take in whoever has the retired id now.
    pub merges: Vec<[u8; 12]>,
}

impl Patient {
    /// Reads the file twice: first for the start of the stay and the results that are taken back,
    /// which decide what is worth keeping, and then for the readings. Repeats are skipped.
    pub fn read(folder: &Folder, key: Key, mapping: &Mapping) -> io::Result<Self> {
        let mut patient = Self::default();
        let (mut seen, mut retracted, mut newest) =
            (HashSet::new(), HashSet::new(), HashMap::new());
        let mut blanks = HashSet::new();
        folder.read(key, |record| {
            match record {
                Record::Event(event) if seen.insert(event.digest) => {
                    let visits = &patient.registration.visits;
                    let (had_left, visit_count) = (visits.current().is_none(), visits.0.len());
                    patient.registration.apply(&event, mapping);
                    if !event.retired.is_empty() {
                        patient.merges.push(event.digest);
                    }
                    // An alert or a snooze of the last stay must not silence the new one.
                    if patient.registration.visits.0.len() > visit_count {
                        let movement = event.movement.as_ref();
                        if had_left {
                            patient.alerting = Alerting::default();
                        } else if movement.is_some_and(|it| it.kind == Kind::Admit) {
                            patient.alerting.rearm();
                        }
                    }
                    for reading in &event.readings {
                        let newest = newest
                            .entry((reading.column, reading.source))
                            .or_insert(Millis::MIN);
                        match reading.status {
                            Status::Blank if reading.time > *newest => {
                                _ = blanks.insert(reading.key())
                            }
                            Status::Blank | Status::Deleted => _ = retracted.insert(reading.key()),
                            _ => {
                                *newest = reading.time.max(*newest);
                                retracted.extend(blanks.take(&reading.key()));
                            }
                        }
                    }
                }
                Record::Event(_) => {}
                Record::Alerting(alerting) => patient.alerting = alerting,
                Record::Damage => patient.is_damaged = true,
                Record::Withheld(time) => patient.withhold(time, Objection::RetiredId),
                Record::SharedBed(time) => patient.withhold(time, Objection::SharedBed),
                Record::EarlyResult(time) => patient.withhold(time, Objection::EarlyResult),
                Record::Gap(time) => patient.gap = Some(time),
                Record::Lost(time) => (patient.is_lost, patient.heard) = (true, time),
                Record::Absorbed(other) => patient.absorbed.push(other),
            }
            Ok(())
        })?;
        let Registration {
            visits,
            first_result,
            ..
        } = &patient.registration;
        let start = visits
            .current()
            .and_then(|visit| visit.start(mapping).or(*first_result));
        patient.readings = Readings::new(start, retracted);
        folder.read(key, |record| {
            if let Record::Event(event) = record
                && seen.remove(&event.digest)
            {
                patient.add_results(&event);
            }
            Ok(())
        })?;
        if patient.is_damaged && patient.heard == 0 {
            // Damage has taken every message. The bed must still be seen for a while.
            patient.heard = now();
        }
        Ok(patient)
    }

    /// Takes an event that only adds results. For any other it changes nothing and returns false,
    /// and the file must be read again.
    pub fn take(&mut self, event: &Event, mapping: &Mapping) -> bool {
        let mut registration = self.registration.clone();
        registration.apply(event, mapping);
        let only_adds = registration == self.registration
            && event
                .readings
                .iter()
                .all(|reading| self.readings.agrees_with(reading));
        if only_adds {
            self.add_results(event);
        }
        only_adds
    }

    fn add_results(&mut self, event: &Event) {
        self.heard = self.heard.max(event.heard);
        self.has_results_without_id |= event.person.ids.is_empty();
        if let Some(objection) = self.registration.objection(event) {
            if let Some(time) = event.measured() {
                self.withhold(time, objection);
            }
            return;
        }
        for &reading in &event.readings {
            self.readings.add(reading, event.sent);
            if reading.status.has_value() {
                self.value_heard = self.value_heard.max(Some(event.heard));
            }
        }
        for omission in &event.omissions {
            if self
                .omissions
                .get(&omission.column)
                .is_none_or(|known| known.time < omission.time)
            {
                self.omissions.insert(omission.column, omission.clone());
            }
        }
    }

    pub fn withhold(&mut self, time: Millis, objection: Objection) {
        // Of two warnings of one time, that of a result which the patient never had says less.
        let rank = |(time, objection)| (time, objection != Objection::EarlyResult);
        if self.withheld.map(rank) < Some(rank((time, objection))) {
            self.withheld = Some((time, objection));
        }
    }

    /// Whether a result of this time would lie in the stay in progress.
    pub fn covers(&self, time: Millis) -> bool {
        self.is_present() && self.readings.start() <= Some(time)
    }

    /// The newest result that was kept out of the stay although its time would fit.
    pub fn withheld(&self) -> Option<(Millis, Objection)> {
        self.withheld.filter(|&(time, _)| self.covers(time))
    }

    /// Whether the patient is on the page. Damage may have taken the admission, and must be seen.
    pub fn is_present(&self) -> bool {
        let visits = &self.registration.visits;
        visits.current().is_some() || (self.is_damaged || self.is_lost) && visits.0.is_empty()
    }

    /// The results that were left out, and that no newer value of their measurement has followed.
    pub fn omissions(&self) -> impl Iterator<Item = &Omission> {
        self.omissions.values().filter(|omission| {
            let latest = self.readings.latest(omission.column);
            latest.is_none_or(|reading| reading.time < omission.time)
        })
    }

    /// The stay's hours, made by the code that makes them of FHIR.
    pub fn rows(&self) -> Vec<Row> {
        let instant = |time| Timestamp::from_millisecond(time).unwrap_or_default();
        let mut chart = Chart::default();
        for reading in self.readings.values() {
            let stage = match reading.status {
                Status::Preliminary => Stage::Preliminary,
                Status::Corrected => Stage::Corrected,
                _ => Stage::Final,
            };
            let column = reading.column.into();
            chart.add_value(instant(reading.time), column, reading.value, stage);
        }
        let Person { born, gender, .. } = &self.registration.person;
        let person = tamsin_fhir::Patient::described(gender.clone(), born.clone());
        chart.into_rows(self.readings.start().map(instant), &person)
    }
}
