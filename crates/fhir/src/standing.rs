//! Which of two results for one measurement and time counts.

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use crate::moment::Moment;

/// Of two results for one measurement and time, the one with the greater standing counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Standing {
    pub stage: Stage,
    pub reported: Option<Reported>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Preliminary,
    Final,
    Corrected,
}

/// When a result was reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reported {
    /// In UTC, if no zone is given.
    at: Option<Timestamp>,
    clock: Clock,
}

/// Times can be compared only if they are by the same clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Clock {
    /// The text has no time of day that can be read.
    Unknown,
    /// The time has no zone, and is taken to be in that of the server's other such times.
    Local,
    Universal,
}

impl Reported {
    pub fn parse(text: &str) -> Self {
        let local = || {
            Offset::UTC
                .to_timestamp(text.parse::<DateTime>().ok()?)
                .ok()
        };
        let (at, clock) = match (text.parse().ok(), local()) {
            (Some(instant), _) => (Some(instant), Clock::Universal),
            (None, Some(local)) if !Moment::is_date_alone(text) => (Some(local), Clock::Local),
            (None, day) => (day, Clock::Unknown),
        };
        Self { at, clock }
    }
}

impl Standing {
    /// Whether the time of its report is given in another form than FHIR requires.
    pub fn has_odd_time(self) -> bool {
        self.reported.is_some_and(|it| it.clock != Clock::Universal)
    }

    /// Whether it is a later report of the `other` result. Two final ones may be of two devices.
    pub fn revises(self, other: Self) -> bool {
        self.stage > other.stage || (self.stage == Stage::Corrected && self > other)
    }

    /// Whether the times of their reports should order the two, and cannot be compared.
    pub fn is_incomparable_with(self, other: Self) -> bool {
        let clocks = self.reported.zip(other.reported);
        let clocks = clocks.map(|(one, other)| (one.clock, other.clock));
        self.stage == other.stage
            && clocks.is_some_and(|(one, other)| one != other || one == Clock::Unknown)
    }
}
