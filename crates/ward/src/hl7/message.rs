//! Turns an ADT or ORU message into an event for each patient that it names.

use std::sync::Arc;

use jiff::tz::TimeZone;
use tamsin_fhir::Mapping;
use tamsin_records::{PatientId, is_placeholder};

use super::fault::{Code, Fault};
use super::observation::Observation;
use super::syntax::{Segment, segments};
use super::time::{Clock, date};
use crate::event::{Event, Identifier, Kind, Millis, Movement, Person, Place, Setting};

/// The events that replace a patient's id by another.
const MERGES: [&str; 6] = ["A18", "A30", "A34", "A36", "A40", "A47"];

/// Reads one hospital's messages.
pub struct Reader {
    pub mapping: Arc<Mapping>,
    /// That of times which state none.
    pub zone: TimeZone,
}

/// What a message says.
#[derive(Default)]
pub struct Message {
    /// MSH-3.
    pub sender: String,
    pub events: Vec<Event>,
    /// Why results were left out. One bad result must not cost a patient the others.
    pub faults: Vec<Fault>,
    /// The codes that the mapping does not list.
    pub unlisted: Vec<String>,
    /// Why the ward has no use for the message, if it has none.
    pub ignored: Option<&'static str>,
}

impl Reader {
    pub fn read(&self, text: &str, now: Millis) -> Result<Message, Fault> {
        let segments = segments(text)?;
        let (header, announcement) = (segments[0], Segment::first(&segments, "EVN"));
        let kind = header.parts(9);
        let ignored = match (kind.get(1), header.text(11).as_str()) {
            ("", _) => return Err(header.fault(9, Code::Missing, "the message has no type")),
            (_, "T" | "D") => Some("MSH-11 says that this is a test"),
            ("ADT" | "ORU", _) => None,
            _ => Some("the ward reads only ADT and ORU messages"),
        };
        let mut message = Message {
            sender: header.text(3),
            ignored,
            ..Message::default()
        };
        if ignored.is_some() {
            return Ok(message);
        }
        // EVN-1 is a relic that engines forget to rewrite, so it counts only if MSH-9 names no event.
        let trigger = match (kind.get(1), kind.get(2)) {
            ("ORU", _) => None,
            (_, "") => Some(announcement.raw(1)),
            (_, trigger) => Some(trigger),
        };
        if trigger == Some("") {
            return Err(header.fault(9, Code::Missing, "the message names no event, such as A01"));
        }
        let clock = Clock::new(&header, &self.zone, now)?;
        let mut hasher = hash_of(&segments);
        for group in patient_groups(&segments) {
            let mut event = Event {
                heard: now,
                sent: clock.sent,
                is_adt: trigger.is_some(),
                person: person(&Segment::first(group, "PID"), trigger.is_some())?,
                setting: setting(&Segment::first(group, "PV1")),
                movement: movement(trigger, &announcement, group, &clock)?,
                ..Event::default()
            };
            if trigger.is_some_and(|trigger| MERGES.contains(&trigger)) {
                event.retired = identifiers(&Segment::first(group, "MRG"), [1, 4], true)?;
            }
            let mut order = Segment::absent("OBR");
            for &segment in group {
                if segment.name == "OBR" {
                    order = segment;
                } else if segment.name == "OBX" {
                    let observation = Observation {
                        result: segment,
                        order,
                        clock: &clock,
                        mapping: &self.mapping,
                    };
                    match observation.add_to(&mut event) {
                        Ok(unlisted) => message.unlisted.extend(unlisted),
                        Err(fault) => message.faults.push(fault),
                    }
                }
            }
            // A result without a time of its own has that of MSH-7, and is new if that time is.
            let times = Vec::from_iter(
                event
                    .readings
                    .iter()
                    .map(|reading| reading.time.to_le_bytes()),
            );
            hasher.update(times.as_flattened()).update(b"\r");
            hasher.finalize_xof().fill(&mut event.digest);
            message.events.push(event);
        }
        Ok(message)
    }
}

/// What each patient's digest starts from. It covers the whole message, since senders reuse
/// control ids, but not MSH-7, which some write afresh when they send a message again.
fn hash_of(segments: &[Segment]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    let header = [3, 4, 9, 10].map(|field| segments[0].raw(field));
    for text in header
        .into_iter()
        .chain(segments[1..].iter().map(|segment| segment.line))
    {
        hasher.update(text.as_bytes()).update(b"\r");
    }
    hasher
}

/// Each PID but the first begins another patient's segments.
fn patient_groups<'s, 'a>(segments: &'s [Segment<'a>]) -> impl Iterator<Item = &'s [Segment<'a>]> {
    let mut has_patient = false;
    segments
        .chunk_by(move |_, next| next.name != "PID" || !std::mem::replace(&mut has_patient, true))
}

fn person(patient: &Segment, needs_id: bool) -> Result<Person, Fault> {
    let name = patient.parts(5);
    let name = format!("{}, {}", name.get(1), name.get(2));
    let gender = match patient.text(8).to_ascii_uppercase().as_str() {
        "" => None,
        "M" | "MALE" => Some("male"),
        "F" | "FEMALE" => Some("female"),
        _ => Some("unknown"),
    };
    Ok(Person {
        ids: identifiers(patient, [3, 2], needs_id)?,
        name: Some(name.trim_matches([',', ' ']).to_owned()).filter(|name| !name.is_empty()),
        born: date(patient, 7),
        gender: gender.map(String::from),
    })
}

/// The ids in a field, or else in the one that older versions used. The record number comes first.
/// That is the id of type `MR`, or else `PI`, or else the first.
fn identifiers(
    segment: &Segment,
    [field, older]: [usize; 2],
    is_required: bool,
) -> Result<Vec<Identifier>, Fault> {
    let repeats = segment.repeats(if segment.raw(field).is_empty() {
        older
    } else {
        field
    });
    let mut ids = Vec::from_iter(repeats.iter().map(|parts| Identifier {
        value: parts.get(1).into(),
        authority: parts.get(4).into(),
        kind: parts.get(5).into(),
        is_record_number: matches!(parts.get(5), "MR" | "MRN"),
    }));
    // Every patient without a number would otherwise be the same patient, named UNKNOWN.
    ids.retain(|id| !id.value.is_empty() && !is_placeholder(&id.value));
    if ids
        .iter()
        .any(|id| id.value.len() > PatientId::BYTES_MAX || id.value.contains('\u{fffd}'))
    {
        let reason = format!(
            "an id must be at most {} bytes of text, in UTF-8 or as MSH-18 says",
            PatientId::BYTES_MAX
        );
        return Err(segment.fault(field, Code::DataType, reason));
    }
    ids.sort_by_key(|id| (!id.is_record_number, id.kind != "PI"));
    match ids.first_mut() {
        Some(first) => first.is_record_number = true,
        None if is_required => {
            return Err(segment.fault(
                field,
                Code::Missing,
                "the patient's id is missing, or is a placeholder",
            ));
        }
        None => {}
    }
    Ok(ids)
}

fn setting(visit: &Segment) -> Setting {
    Setting {
        visit: visit.text(19),
        bed: place(visit, 3).filter(Place::is_bed),
    }
}

fn place(visit: &Segment, field: usize) -> Option<Place> {
    let parts = visit.parts(field);
    let [unit, room, bed, facility] = [1, 2, 3, 4].map(|part| parts.get(part).to_owned());
    Some(Place {
        unit,
        room,
        bed,
        facility,
    })
    .filter(|place| !place.is_same_bed(&Place::default()))
}

/// `trigger` is an ADT message's event, and `None` for a result.
fn movement(
    trigger: Option<&str>,
    announcement: &Segment,
    group: &[Segment],
    clock: &Clock,
) -> Result<Option<Movement>, Fault> {
    let visit = Segment::first(group, "PV1");
    let has_left = !visit.text(45).is_empty();
    let (class, place) = (visit.text(2), place(&visit, 3));
    let kind = match trigger {
        None if has_left => return Ok(None),
        None => Kind::Mention,
        Some("A01" | "A06") => Kind::Admit,
        Some("A04") if class == "I" => Kind::Admit,
        Some("A02" | "A17") => Kind::Transfer,
        Some("A03" | "A07") => Kind::Discharge,
        // Some systems put a planned discharge there.
        Some("A08")
            if clock
                .instant(&visit, 45)?
                .is_some_and(|left| left <= clock.now) =>
        {
            Kind::Discharge
        }
        Some("A08") => Kind::Update,
        Some("A11" | "A23") => Kind::CancelAdmit,
        Some("A12") => Kind::CancelTransfer,
        Some("A13") => Kind::CancelDischarge,
        Some("A42" | "A50") => Kind::Renumber(Segment::first(group, "MRG").text(5)),
        Some(_) => return Ok(None),
    };
    let mut admitted = match clock.instant(&visit, 44) {
        // A result does not depend on what its sender knows of the visit.
        Err(_) if kind == Kind::Mention => None,
        stated => stated?,
    };
    let occurred = clock
        .instant(announcement, 6)?
        .or(clock.instant(announcement, 2)?);
    let mut at = occurred.unwrap_or(clock.sent);
    if kind == Kind::Discharge {
        at = clock.instant(&visit, 45)?.unwrap_or(at);
    } else if kind == Kind::Admit && date(&visit, 44).is_none_or(|day| day == clock.date_of(at)) {
        admitted = admitted.or(Some(at));
    }
    let is_inpatient = match (&kind, class.as_str()) {
        (Kind::Update, _) if has_left => false,
        (_, "O" | "P" | "R") => false,
        (Kind::Mention | Kind::Update | Kind::Discharge | Kind::CancelAdmit, "E") => false,
        (Kind::Mention | Kind::Update, _) => place.is_some(),
        _ => true,
    };
    Ok(Some(Movement {
        kind,
        visit: visit.text(19),
        at,
        admitted,
        place,
        prior_place: self::place(&visit, 6),
        is_inpatient,
    }))
}
