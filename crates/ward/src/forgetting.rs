//! When a stay is forgotten, and what is left of a file whose patient has come back meanwhile.

use crate::event::{HOUR, Kind, Millis};
use crate::files::Record;
use crate::patient::Patient;
use crate::visits::{End, Evidence, Visit};

/// Results wait this long after the last of them for word of their patient's admission.
const UNREGISTERED_LIFE: Millis = 24 * HOUR;
/// A stay of which nothing is heard for this long has ended with a discharge that never arrived.
const SILENCE_MAX: Millis = 14 * 24 * HOUR;

pub enum Due<'a> {
    Nothing,
    Patient,
    /// The patient has been admitted again, so the file is to be written anew.
    Stays(Pruning<'a>),
}

/// What to forget of a patient: the stays whose end was heard of at least `keep` ago, and the patient
/// with the last of them.
pub fn due(patient: &Patient, now: Millis, keep: Millis) -> Due<'_> {
    let visits = &patient.registration.visits.0;
    let is_registered = visits
        .iter()
        .any(|visit| visit.evidence > Evidence::Results);
    let life = if is_registered {
        SILENCE_MAX
    } else {
        UNREGISTERED_LIFE
    };
    let (due, others): (Vec<_>, Vec<_>) = visits
        .iter()
        .partition(|visit| visit.end.is_some_and(|end| now >= end.heard + keep));
    if now >= patient.heard + life || !due.is_empty() && others.is_empty() {
        return Due::Patient;
    }
    let ends = due.iter().filter_map(|visit| visit.end);
    let Some(end) = ends.max_by_key(|end| end.heard) else {
        return Due::Nothing;
    };
    let starts = others.iter().filter_map(|visit| visit.admitted);
    let kept_from = starts
        .chain(patient.readings.start())
        .fold(end.at + 1, Millis::min);
    Due::Stays(Pruning {
        patient,
        due,
        others,
        end,
        kept_from,
    })
}

pub struct Pruning<'a> {
    patient: &'a Patient,
    due: Vec<&'a Visit>,
    others: Vec<&'a Visit>,
    end: End,
    kept_from: Millis,
}

impl Pruning<'_> {
    /// Whether the visit of this number goes, if the number tells.
    fn drops(&self, number: &str) -> Option<bool> {
        let [is_due, is_other] =
            [&self.due, &self.others].map(|all| all.iter().any(|visit| visit.is_called(number)));
        (is_due != is_other).then_some(is_due)
    }

    /// What is left of a record.
    pub fn keep(&self, record: Record) -> Option<Record> {
        let mut event = match record {
            Record::Event(event) => event,
            // An earlier one may hold an alert, with that stay's bed and measurements.
            Record::Alerting(_) => return Some(Record::Alerting(self.patient.alerting.clone())),
            other => return Some(other),
        };
        let is_dropped = self.drops(&event.setting.visit) == Some(true);
        let is_kept = |time| time >= self.kept_from && !is_dropped;
        event.readings.retain(|reading| is_kept(reading.time));
        event.omissions.retain(|omission| is_kept(omission.time));
        event.movement.take_if(|movement| {
            let is_an_end = matches!(movement.kind, Kind::Discharge | Kind::CancelAdmit);
            self.drops(&movement.visit).unwrap_or(
                event.heard <= self.end.heard && (movement.at < self.kept_from || is_an_end),
            )
        });
        if event.movement.is_none() && !event.has_results() {
            // What is left of an ADT message still tells a repeat of it from news.
            event.setting = Default::default();
            return event.is_adt.then_some(Record::Event(event));
        }
        Some(Record::Event(event))
    }
}
