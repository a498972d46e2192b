//! The running summaries of one stay.
//!
//! They depend on the measurements and their hours alone. One source has a row for every hour and
//! another only for those with a measurement, and both must give the same bits.

use tamsin_records::Row;

use super::{Direction, Features, INPUT_LIMIT, SIGNALS_MAX};

const SHORT_HALF_LIFE_HOURS: f32 = 2.0;
const LONG_HALF_LIFE_HOURS: f32 = 8.0;
/// The age at which a value counts as half stale.
const HALF_STALE_HOURS: f32 = 6.0;
/// The number of measurements at which `count` is half way to its limit.
const HALF_COUNT: f32 = 6.0;

/// One number for each signal. Keeping each summary in its own array lets an hour pass in vector
/// steps.
type Lanes = [f32; SIGNALS_MAX];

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

/// What is remembered of a stay so far. Its size does not grow with the stay.
#[derive(Clone)]
pub(super) struct History<'a> {
    features: &'a Features,
    /// That of the last row that was taken in.
    hour: Option<u32>,
    /// What the rows that were passed over since then said of the patient, such as the age.
    noted: Option<Row>,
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
            self.advance(&Row::empty(row.hour - 1), since - 1);
        }
        self.advance(&row, 1);
        (self.hour, self.noted) = (Some(row.hour), None);
    }

    /// Lets some hours pass in which each signal stays at its value as of `row`.
    fn advance(&mut self, row: &Row, gap_hours: u32) {
        let kept_after = |hours: f32| {
            [SHORT_HALF_LIFE_HOURS, LONG_HALF_LIFE_HOURS]
                .map(|half_life| libm::exp2f(-hours / half_life))
        };
        let [short_kept, long_kept] = kept_after(gap_hours as f32);
        let (short_pull, long_pull) = (1.0 - short_kept, 1.0 - long_kept);
        // The short mean closes in on a value that stays, so later hours add less to the spread.
        let fading = if gap_hours == 1 {
            1.0
        } else {
            let [short_hourly, long_hourly] = kept_after(1.0);
            (long_kept - short_kept) / (long_hourly - short_hourly) * (1.0 - long_hourly)
                / long_pull
        };

        for lane in 0..SIGNALS_MAX {
            self.age_hours[lane] += gap_hours as f32;
            self.rate[lane] -= long_pull * self.rate[lane];
        }
        for (lane, signal) in self.features.signals.iter().enumerate() {
            let value = signal.read(row, &self.latest);
            if !value.is_nan() {
                let scaled = if value == self.latest[lane] {
                    self.last[lane]
                } else {
                    signal.scale(value)
                };
                self.latest[lane] = value;
                self.observe(lane, scaled);
            }
        }
        for lane in 0..SIGNALS_MAX {
            let last = self.last[lane];
            let pulled = |summary: f32| summary + long_pull * (last - summary);
            let straying = fading * (last - self.short[lane]).abs();
            self.spread[lane] += long_pull * (straying - self.spread[lane]);
            self.short[lane] += short_pull * (last - self.short[lane]);
            self.long[lane] = pulled(self.long[lane]);
            self.high[lane] = if last > self.high[lane] {
                last
            } else {
                pulled(self.high[lane])
            };
            self.low[lane] = if last < self.low[lane] {
                last
            } else {
                pulled(self.low[lane])
            };
        }
    }

    fn observe(&mut self, lane: usize, value: f32) {
        if self.count[lane] == 0.0 {
            let Self {
                last,
                first,
                short,
                long,
                high,
                low,
                ..
            } = self;
            for summary in [last, first, short, long, high, low] {
                summary[lane] = value;
            }
        }
        self.previous[lane] = self.last[lane];
        self.last[lane] = value;
        self.age_hours[lane] = 0.0;
        self.count[lane] += 1.0;
        self.rate[lane] += 1.0;
    }

    fn write(&self, inputs: &mut [f32]) {
        assert_eq!(inputs.len(), self.features.width());
        for (value, input) in inputs.iter_mut().zip(&self.features.inputs) {
            *value = self
                .summarise(input.signal, input.summary)
                .clamp(-INPUT_LIMIT, INPUT_LIMIT);
        }
    }

    fn summarise(&self, lane: usize, summary: Summary) -> f32 {
        // From 0 towards 2, so that counts and ages are on the same scale as values.
        let saturate = |amount: f32, half: f32| 2.0 * amount / (amount + half);
        let seen = self.count[lane] > 0.0;
        match summary {
            Summary::Last => self.last[lane],
            Summary::Step => self.last[lane] - self.previous[lane],
            Summary::Short => self.short[lane],
            Summary::Long => self.long[lane],
            Summary::Rise => self.last[lane] - self.first[lane],
            Summary::High => self.high[lane],
            Summary::Low => self.low[lane],
            Summary::Spread => self.spread[lane],
            Summary::Seen => f32::from(seen),
            Summary::Freshness if seen => 2.0 - saturate(self.age_hours[lane], HALF_STALE_HOURS),
            Summary::Freshness => 0.0,
            Summary::Count => saturate(self.count[lane], HALF_COUNT),
            Summary::Rate => saturate(self.rate[lane], HALF_COUNT / 2.0),
        }
    }
}
