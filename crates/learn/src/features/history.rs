//! The running summaries of one stay.
//!
//! They depend on the measurements and their hours alone. One source has a row for every hour and
//! another only for those with a measurement, and both must give the same bits.

use std::hint::select_unpredictable;

use tamsin_records::Row;

use super::{Direction, Features, INPUT_LIMIT, Lanes, SIGNALS_MAX};
use crate::vectors::{gather, vectorised};

const SHORT_HALF_LIFE_HOURS: f32 = 2.0;
const LONG_HALF_LIFE_HOURS: f32 = 8.0;
/// The age at which a value counts as half stale.
const HALF_STALE_HOURS: f32 = 6.0;
/// The number of measurements at which `count` is half way to its limit.
const HALF_COUNT: f32 = 6.0;

/// A way of reducing a signal's past to one number.
#[derive(Clone, Copy)]
pub(super) enum Summary {
    Last,
    Step,
    Short,
    Long,
    Rise,
    High,
    Low,
    Spread,
    Seen,
    Freshness,
    Count,
    Rate,
}

impl Summary {
    const COUNT: usize = Self::Rate as usize + 1;

    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "last" => Self::Last,
            "step" => Self::Step,
            "short" => Self::Short,
            "long" => Self::Long,
            "rise" => Self::Rise,
            "high" => Self::High,
            "low" => Self::Low,
            "spread" => Self::Spread,
            "seen" => Self::Seen,
            "freshness" => Self::Freshness,
            "count" => Self::Count,
            "rate" => Self::Rate,
            _ => return None,
        })
    }

    /// Whether it tells when a signal was measured, and nothing of its values.
    pub fn is_habit(self) -> bool {
        matches!(
            self,
            Self::Seen | Self::Freshness | Self::Count | Self::Rate
        )
    }

    /// Its direction, given that of the signal.
    pub fn direction(self, signal: Direction) -> Direction {
        match self {
            Self::Last | Self::Short | Self::Long | Self::High | Self::Low => signal,
            // These rise with one hour's value and fall with another's.
            Self::Step | Self::Rise | Self::Spread => signal.and(signal.reversed()),
            Self::Seen | Self::Freshness | Self::Count | Self::Rate => Direction::Free,
        }
    }
}

/// How the summaries move while some hours pass.
#[derive(Clone, Copy)]
pub(super) struct Passage {
    hours: f32,
    short_pull: f32,
    long_pull: f32,
    fading: f32,
}

impl Passage {
    pub(super) fn of(hours: u32) -> Self {
        let kept_after = |hours: f32| {
            [SHORT_HALF_LIFE_HOURS, LONG_HALF_LIFE_HOURS]
                .map(|half_life| libm::exp2f(-hours / half_life))
        };
        let [short_kept, long_kept] = kept_after(hours as f32);
        let (short_pull, long_pull) = (1.0 - short_kept, 1.0 - long_kept);
        // The short mean closes in on a value that stays, so later hours add less to the spread.
        let fading = if hours == 1 {
            1.0
        } else {
            let [short_hourly, long_hourly] = kept_after(1.0);
            (long_kept - short_kept) / (long_hourly - short_hourly) * (1.0 - long_hourly)
                / long_pull
        };
        Self {
            hours: hours as f32,
            short_pull,
            long_pull,
            fading,
        }
    }
}

/// What is remembered of a stay so far. Its size does not grow with the stay.
///
/// The arrays come first and are aligned, so that no vector straddles two cache lines.
#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct History<'a> {
    /// In the signal's own unit, and NaN until known. All other values are scaled.
    latest: Lanes,
    last: Lanes,
    previous: Lanes,
    first: Lanes,
    short: Lanes,
    long: Lanes,
    high: Lanes,
    low: Lanes,
    spread: Lanes,
    age_hours: Lanes,
    count: Lanes,
    rate: Lanes,
    features: &'a Features,
    /// That of the last row that was taken in.
    hour: Option<u32>,
    /// What the rows that were passed over since then said of the patient, such as the age.
    noted: Option<Row>,
}

impl<'a> History<'a> {
    pub(super) fn new(features: &'a Features) -> Self {
        let zeros = [0.0; SIGNALS_MAX];
        Self {
            features,
            hour: None,
            noted: None,
            latest: [f32::NAN; SIGNALS_MAX],
            last: zeros,
            previous: zeros,
            first: zeros,
            short: zeros,
            long: zeros,
            high: zeros,
            low: zeros,
            spread: zeros,
            age_hours: zeros,
            count: zeros,
            rate: zeros,
        }
    }

    /// Takes in the stay's next row. An hour without a measurement moves no summary.
    pub fn push(&mut self, row: &Row) {
        if row.is_measured() {
            self.take_in(row);
        } else {
            self.noted = Some(self.with_noted(row));
        }
    }

    /// The same, and writes the inputs at that row: [`Features::width`] numbers, each within
    /// [`INPUT_LIMIT`].
    pub fn push_and_write(&mut self, row: &Row, inputs: &mut [f32]) {
        self.push(row);
        if row.is_measured() {
            self.write(inputs);
        } else {
            let mut passing = self.clone();
            passing.take_in(row);
            passing.write(inputs);
        }
    }

    fn with_noted(&self, row: &Row) -> Row {
        let mut row = *row;
        let noted = self.noted.iter().flat_map(|noted| noted.values);
        for (value, noted) in row.values.iter_mut().zip(noted) {
            if value.is_nan() {
                *value = noted;
            }
        }
        row
    }

    fn take_in(&mut self, row: &Row) {
        let row = self.with_noted(row);
        let since = self.hour.map_or(0, |hour| row.hour.saturating_sub(hour));
        if since > 1 {
            // The old values held until the hour before this one.
            self.advance(&Row::empty(row.hour - 1), Passage::of(since - 1));
        }
        self.advance(&row, self.features.one_hour);
        (self.hour, self.noted) = (Some(row.hour), None);
    }

    /// Lets some hours pass in which each signal stays at its value as of `row`.
    fn advance(&mut self, row: &Row, passage: Passage) {
        vectorised(
            self.features.arch,
            #[inline(always)]
            || {
                let Features { panel, signals, .. } = self.features;
                let scaled = panel.read(signals, row, &mut self.latest, &self.last);
                for (lane, &scaled) in scaled.iter().enumerate() {
                    self.advance_signal(lane, scaled, passage);
                }
            },
        );
    }

    /// `value` is scaled, and NaN if the signal was not measured. Each choice here is between two
    /// numbers that are at hand, so that it needs no branch. With plain `if`s, the compiler scatters
    /// the stores.
    #[inline(always)]
    fn advance_signal(&mut self, lane: usize, value: f32, passage: Passage) {
        let Passage {
            hours,
            short_pull,
            long_pull,
            fading,
        } = passage;
        let is_measured = !value.is_nan();
        let is_first = is_measured & (self.count[lane] == 0.0);
        let if_measured = |new: f32, old: f32| select_unpredictable(is_measured, new, old);
        let started = |summary: f32| select_unpredictable(is_first, value, summary);

        let rate = self.rate[lane] - long_pull * self.rate[lane];
        self.rate[lane] = if_measured(rate + 1.0, rate);
        self.count[lane] = if_measured(self.count[lane] + 1.0, self.count[lane]);
        self.age_hours[lane] = if_measured(0.0, self.age_hours[lane] + hours);
        self.first[lane] = started(self.first[lane]);
        self.previous[lane] = if_measured(started(self.last[lane]), self.previous[lane]);
        let last = if_measured(value, self.last[lane]);
        self.last[lane] = last;

        let pulled = |summary: f32| summary + long_pull * (last - summary);
        let short = started(self.short[lane]);
        let (high, low) = (started(self.high[lane]), started(self.low[lane]));
        let straying = fading * (last - short).abs();
        self.spread[lane] += long_pull * (straying - self.spread[lane]);
        self.short[lane] = short + short_pull * (last - short);
        self.long[lane] = pulled(started(self.long[lane]));
        self.high[lane] = if last > high { last } else { pulled(high) };
        self.low[lane] = if last < low { last } else { pulled(low) };
    }

    /// Working out every summary of every signal in vector steps costs less than working out only
    /// the declared ones, one at a time.
    fn write(&self, inputs: &mut [f32]) {
        assert_eq!(inputs.len(), self.features.width());
        vectorised(
            self.features.arch,
            #[inline(always)]
            || {
                let mut table = [[0.0; SIGNALS_MAX]; Summary::COUNT];
                for lane in 0..SIGNALS_MAX {
                    self.summarise(lane, &mut table);
                }
                gather(table.as_flattened(), &self.features.places, inputs);
            },
        );
    }

    #[inline(always)]
    fn summarise(&self, lane: usize, table: &mut [Lanes; Summary::COUNT]) {
        let mut set = |summary: Summary, value: f32| {
            table[summary as usize][lane] = value.clamp(-INPUT_LIMIT, INPUT_LIMIT);
        };
        // From 0 towards 2, so that counts and ages are on the same scale as values.
        let saturate = |amount: f32, half: f32| 2.0 * amount / (amount + half);
        let is_seen = self.count[lane] > 0.0;
        let freshness = 2.0 - saturate(self.age_hours[lane], HALF_STALE_HOURS);
        set(Summary::Last, self.last[lane]);
        set(Summary::Step, self.last[lane] - self.previous[lane]);
        set(Summary::Short, self.short[lane]);
        set(Summary::Long, self.long[lane]);
        set(Summary::Rise, self.last[lane] - self.first[lane]);
        set(Summary::High, self.high[lane]);
        set(Summary::Low, self.low[lane]);
        set(Summary::Spread, self.spread[lane]);
        set(Summary::Seen, f32::from(is_seen));
        set(Summary::Freshness, if is_seen { freshness } else { 0.0 });
        set(Summary::Count, saturate(self.count[lane], HALF_COUNT));
        set(Summary::Rate, saturate(self.rate[lane], HALF_COUNT / 2.0));
    }
}
