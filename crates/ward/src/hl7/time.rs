//! HL7's times, which may lack a zone or a time of day.

use hl7_parser::datetime::{TimeStamp, parse_timestamp};
use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone};

use super::fault::{Code, Fault};
use super::syntax::Segment;
use crate::event::{CLOCK_SKEW, Millis};

const FORM: &str = "a time must be written as YYYYMMDDHHMM[SS][+ZZZZ]";

/// Reads the times of one message.
pub struct Clock {
    zone: TimeZone,
    pub now: Millis,
    /// MSH-7, or else `now`.
    pub sent: Millis,
}

impl Clock {
    /// HL7 makes the offset in MSH-7 that of the message's other times. If it agrees with the
    /// hospital's `zone`, the zone is used, since that also knows when the clocks last changed.
    pub fn new(header: &Segment, zone: &TimeZone, now: Millis) -> Result<Self, Fault> {
        let mut clock = Self {
            zone: zone.clone(),
            now,
            sent: now,
        };
        clock.sent = clock.instant(header, 7)?.unwrap_or(now);
        let local = jiff::Timestamp::from_millisecond(clock.sent).map(|sent| zone.to_offset(sent));
        let stated = stamp(header, 7)?.as_ref().and_then(offset);
        if let Some(stated) = stated.filter(|&stated| local.ok() != Some(stated)) {
            clock.zone = TimeZone::fixed(stated);
        }
        Ok(clock)
    }

    /// `None` if the field is empty or has no time of day.
    pub fn instant(&self, segment: &Segment, field: usize) -> Result<Option<Millis>, Fault> {
        let timed = stamp(segment, field)?.filter(|stamp| stamp.hour.is_some());
        let resolve = |stamp| {
            self.resolve(&stamp)
                .ok_or_else(|| segment.fault(field, Code::DataType, FORM))
        };
        timed.map(resolve).transpose()
    }

    /// A time for what has none of its own, which is the same when the message comes again.
    pub fn written(&self) -> Millis {
        self.sent.min(self.now)
    }

    /// The sender's date at `time`, as FHIR writes it.
    pub fn date_of(&self, time: Millis) -> String {
        let time = jiff::Timestamp::from_millisecond(time).unwrap_or_default();
        self.zone.to_datetime(time).date().to_string()
    }

    fn resolve(&self, stamp: &TimeStamp) -> Option<Millis> {
        let [hour, minute, second] =
            [stamp.hour, stamp.minute, stamp.second].map(|part| part.unwrap_or(0) as i8);
        let nanosecond = stamp.microsecond.unwrap_or(0) as i32 * 1000;
        let civil = day(stamp)?.to_datetime(Time::new(hour, minute, second, nanosecond).ok()?);
        let zone = match stamp.offset {
            Some(_) => TimeZone::fixed(offset(stamp)?),
            None => self.zone.clone(),
        };
        // When the clocks go back, an hour comes twice. The second is meant only once it has come.
        let either = zone.to_ambiguous_timestamp(civil);
        let later = either.later().ok()?.as_millisecond();
        match later <= self.sent + CLOCK_SKEW {
            true => Some(later),
            false => Some(either.earlier().ok()?.as_millisecond()),
        }
    }
}

/// A field's date as FHIR writes it, with as many parts as it has.
pub fn date(segment: &Segment, field: usize) -> Option<String> {
    let stamp = stamp(segment, field).ok()??;
    let parts = [stamp.month, stamp.day].iter().flatten().count();
    Some(day(&stamp)?.to_string()[..4 + 3 * parts].into())
}

fn stamp(segment: &Segment, field: usize) -> Result<Option<TimeStamp>, Fault> {
    let mut text = segment.text(field);
    if text.is_empty() {
        return Ok(None);
    }
    // Some monitors write milliseconds without the point before them.
    if text.bytes().take_while(u8::is_ascii_digit).count() == "YYYYMMDDHHMMSSmmm".len() {
        text.insert("YYYYMMDDHHMMSS".len(), '.');
    }
    // The library drops an offset without minutes, and takes surplus digits for an offset.
    match parse_timestamp(&text, false) {
        Ok(stamp) if stamp.offset.is_some() == text.contains(['+', '-']) => Ok(Some(stamp)),
        _ => Err(segment.fault(field, Code::DataType, FORM)),
    }
}

fn day(stamp: &TimeStamp) -> Option<Date> {
    let [month, day] = [stamp.month, stamp.day].map(|part| part.unwrap_or(1) as i8);
    Date::new(stamp.year as i16, month, day).ok()
}

fn offset(stamp: &TimeStamp) -> Option<Offset> {
    let stated = stamp.offset.as_ref()?;
    let minutes = i32::from(stated.hours).abs() * 60 + i32::from(stated.minutes);
    Offset::from_seconds(60 * if stated.hours < 0 { -minutes } else { minutes }).ok()
}
