//! The day on which a stay began, and how tables write it.

use std::fmt;

use jiff::civil::Date;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Fault, is_null_marker};

const EPOCH: Date = Date::constant(1970, 1, 1);
const DAYS_IN_1970: i64 = 365;
pub(crate) const SECONDS_A_DAY: i64 = 86_400;

/// A date without a time or a zone, kept as the number of days since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(u16);

impl Day {
    /// The day, in UTC, of a time in milliseconds since 1970.
    pub fn of_time(time_ms: u64) -> Self {
        let days = time_ms / 1000 / SECONDS_A_DAY as u64;
        Self(days.try_into().unwrap_or(u16::MAX))
    }

    /// How many days after 1970-01-01 it is.
    pub fn number(self) -> u16 {
        self.0
    }

    /// The inverse of [`Self::number`].
    pub fn from_number(number: u16) -> Self {
        Self(number)
    }

    /// Whether it lies in 1970. Earlier releases stored such dates of admission, which no stay has.
    pub fn is_placeholder(self) -> bool {
        i64::from(self.0) < DAYS_IN_1970
    }

    /// The same day in the calendar.
    pub fn date(self) -> Date {
        EPOCH + SignedDuration::from_secs(i64::from(self.0) * SECONDS_A_DAY)
    }

    /// The same day of the year so many years earlier, or else the first day of 1970.
    pub fn years_earlier(self, years: u8) -> Self {
        let date = self.date().saturating_sub(jiff::Span::new().years(years));
        Self((date.duration_since(EPOCH).as_secs() / SECONDS_A_DAY).max(0) as u16)
    }

    /// Checks that a stay can have begun on `date`.
    pub fn of_admission(date: Date) -> Result<Self, Fault> {
        Self::of_numbered_admission(date.duration_since(EPOCH).as_secs() / SECONDS_A_DAY)
    }

    /// The same for a number of days since 1970. Databases write 1900-01-01, 1970-01-01 or 9999-12-31
    /// for want of a date, and a time in the wrong unit falls into 1970. A limit on age would erase such
    /// a stay at once or keep it for ever.
    pub(crate) fn of_numbered_admission(number: i64) -> Result<Self, Fault> {
        // East of Greenwich it may be tomorrow already.
        let tomorrow = Timestamp::now().as_second() / SECONDS_A_DAY + 1;
        match u16::try_from(number) {
            _ if number < DAYS_IN_1970 => Err(Fault::PlaceholderDate),
            Ok(day) if number <= tomorrow => Ok(Self(day)),
            _ => Err(Fault::FutureDate),
        }
    }

    /// Reads a date of admission, which is nothing in an empty cell. The year must come first, since
    /// 01/02/2024 is another day in each country. A time may follow, and the day counts as written.
    pub fn read(cell: &[u8]) -> Result<Option<Self>, Fault> {
        let text = str::from_utf8(cell).map_err(|_| Fault::NotDate)?.trim();
        if text.is_empty() || is_null_marker(text) {
            return Ok(None);
        }
        // The library does not take the day of a time that is marked as UTC.
        let local = text.strip_suffix('Z').or(text.strip_suffix(" UTC"));
        let date = local.unwrap_or(text).replace('/', "-").parse();
        Self::of_admission(date.map_err(|_| Fault::NotDate)?).map(Some)
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.date().fmt(f)
    }
}

/// Gives a stay the date of one of its rows, unless an earlier row gave another.
pub(crate) fn agree(of_stay: &mut Option<Day>, of_row: Option<Day>) -> Result<(), Fault> {
    match of_row {
        Some(day) if *of_stay.get_or_insert(day) != day => Err(Fault::SecondDate),
        _ => Ok(()),
    }
}
