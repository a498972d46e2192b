//! A FHIR `dateTime`, which may be a date alone.

use std::fmt;

use jiff::civil::Date;
use jiff::{SignedDuration, Timestamp};

const DATE_BYTES: usize = "2026-03-01".len();

/// A time that is known at least to the day.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Moment {
    /// The date as it was written, in the writer's own time zone.
    pub day: Date,
    /// Known only if the text has a time of day and a time zone.
    pub instant: Option<Timestamp>,
}

impl Moment {
    pub fn parse(text: &str) -> Option<Self> {
        let day = text.parse().ok();
        Some(Self {
            day: day.or_else(|| text.get(..DATE_BYTES)?.parse().ok())?,
            instant: text.parse().ok(),
        })
    }

    /// As [`Self::parse`], but nothing for what databases write for want of a time, such as a day in
    /// 1900, 1970 or 9999. Exports for research move their dates by a few centuries at most.
    pub fn of_event(text: &str) -> Option<Self> {
        Self::parse(text).filter(|it| (1971..2900).contains(&it.day.year()))
    }

    /// Whether `text` is too short to have a time of day.
    pub fn is_date_alone(text: &str) -> bool {
        text.len() <= DATE_BYTES
    }

    /// Whether `text` is neither a date alone nor a time with its zone.
    pub fn is_unreadable(text: &str) -> bool {
        Self::parse(text).is_none_or(|it| it.instant.is_none() && !Self::is_date_alone(text))
    }

    /// How long after `other` this is. That is a number of whole days if either is a date alone.
    pub fn since(self, other: Self) -> SignedDuration {
        match self.instant.zip(other.instant) {
            Some((this, other)) => this.duration_since(other),
            None => self.day.duration_since(other.day),
        }
    }

    /// Whether this is certainly earlier than `other`.
    pub fn precedes(self, other: Self) -> bool {
        self.since(other).is_negative()
    }

    /// The later of the two, or else the more precise.
    pub fn later(self, other: Self) -> Self {
        let is_vaguer = self.instant.is_none() && !other.precedes(self);
        if self.precedes(other) || is_vaguer {
            other
        } else {
            self
        }
    }

    /// A key for sorting, which puts a date alone at its midnight in UTC.
    pub fn order(self) -> SignedDuration {
        self.since(Timestamp::UNIX_EPOCH.into())
    }
}

impl From<Timestamp> for Moment {
    fn from(instant: Timestamp) -> Self {
        Self {
            day: jiff::tz::Offset::UTC.to_datetime(instant).date(),
            instant: Some(instant),
        }
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.instant {
            Some(instant) => write!(f, "at {}", instant.strftime("%Y-%m-%d %H:%M UTC")),
            None => write!(f, "on {}", self.day),
        }
    }
}
