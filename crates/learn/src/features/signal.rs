//! One quantity that is followed through a stay: where it comes from and how it is scaled.

use tamsin_records::{Column, Columns, Row};

use super::file::{Declaration, Derivation};
use super::{Direction, INPUT_LIMIT};

pub(super) struct Signal {
    pub name: String,
    pub direction: Direction,
    source: Source,
    pub log: bool,
    pub centre: f32,
    pub half_width: f32,
}

/// Columns index [`Row::values`]; other numbers index earlier signals.
enum Source {
    Column(usize),
    Hour,
    HoursBefore {
        column: usize,
    },
    Ratio(usize, usize),
    Difference(usize, usize),
    Points {
        below: Vec<(usize, f32)>,
        above: Vec<(usize, f32)>,
    },
}

impl Signal {
    /// Resolves a declaration against the signals declared before it. `all` are the file's
    /// declarations, since a measurement's direction holds wherever the measurement is read.
    pub fn new(
        declaration: &Declaration,
        columns: &Columns,
        earlier: &[Signal],
        all: &[Declaration],
    ) -> Result<Self, String> {
        let Declaration {
            name,
            from,
            normal,
            log,
            risk,
            ..
        } = declaration;
        if earlier.iter().any(|signal| signal.name == *name) {
            return Err("it is declared twice".into());
        }
        if from.is_some() && *risk != Direction::Free {
            return Err("only a measurement can have a `risk`; derived signals inherit it".into());
        }
        let source = match from {
            None => Source::Column(column(columns, name)?),
            Some(derivation) => Source::derived(derivation, columns, earlier)?,
        };
        let [low, high] = normal.map(|bound| if *log { libm::logf(bound) } else { bound });
        let (centre, half_width) = ((low + high) / 2.0, (high - low) / 2.0);
        if !(centre.is_finite() && half_width.is_finite() && half_width > 0.0) {
            return Err("`normal` must be [low, high], and above zero with `log = true`".into());
        }
        Ok(Self {
            name: name.clone(),
            direction: source.direction(columns, earlier, all),
            source,
            log: *log,
            centre,
            half_width,
        })
    }

    /// Where it lies in [`Row::values`], if it is a plain measurement.
    pub fn column(&self) -> Option<usize> {
        match self.source {
            Source::Column(column) => Some(column),
            _ => None,
        }
    }

    /// The value at this row in its own unit, or NaN. `latest` has the earlier signals' latest
    /// values.
    #[inline]
    pub fn read(&self, row: &Row, latest: &[f32]) -> f32 {
        match &self.source {
            Source::Column(column) => row.values[*column],
            Source::Hour => row.hour as f32,
            // One more, so that coming straight to intensive care has a logarithm.
            Source::HoursBefore { column } => 1.0 - row.values[*column],
            // Positive and finite, so that even absurd values move a ratio the usual way.
            Source::Ratio(over, under) => {
                let positive = |value: f32| value.clamp(f32::MIN_POSITIVE, f32::MAX);
                positive(positive(latest[*over]) / positive(latest[*under]))
            }
            Source::Difference(from, taken) => latest[*from] - latest[*taken],
            Source::Points { below, above } => {
                let lows = below
                    .iter()
                    .filter(|(signal, bound)| latest[*signal] < *bound);
                let highs = above
                    .iter()
                    .filter(|(signal, bound)| latest[*signal] > *bound);
                (lows.count() + highs.count()) as f32
            }
        }
    }

    /// Gives a row the measurement that scales to `scaled`. A derived signal has none.
    pub fn write(&self, row: &mut Row, scaled: f32) {
        let value = self.centre + scaled * self.half_width;
        let value = if self.log { libm::expf(value) } else { value };
        match self.source {
            Source::Column(column) => row.values[column] = value,
            Source::HoursBefore { column } => row.values[column] = 1.0 - value,
            _ => {}
        }
    }

    /// Maps the normal range onto -1 to 1, and any value but NaN within [`INPUT_LIMIT`].
    pub fn scale(&self, value: f32) -> f32 {
        let value = if self.log { logarithm(value) } else { value };
        standardise(value, self.centre, self.half_width)
    }
}

/// The logarithm, which is finite for zero and below as well.
pub(super) fn logarithm(value: f32) -> f32 {
    libm::logf(value.max(f32::MIN_POSITIVE))
}

/// How many half widths `value` lies above the centre, within [`INPUT_LIMIT`]. NaN stays NaN.
#[inline(always)]
pub(super) fn standardise(value: f32, centre: f32, half_width: f32) -> f32 {
    ((value - centre) / half_width).clamp(-INPUT_LIMIT, INPUT_LIMIT)
}

impl Source {
    fn direction(&self, columns: &Columns, earlier: &[Signal], all: &[Declaration]) -> Direction {
        let declared = |wanted: usize| {
            let found = all
                .iter()
                .find(|other| column(columns, &other.name) == Ok(wanted));
            found.map_or(Direction::Free, |declaration| declaration.risk)
        };
        let of = |signal: usize| earlier[signal].direction;
        match self {
            Self::Column(column) => declared(*column),
            Self::Hour => Direction::Free,
            Self::HoursBefore { column } => declared(*column).reversed(),
            Self::Ratio(up, down) | Self::Difference(up, down) => of(*up).and(of(*down).reversed()),
            Self::Points { below, above } => {
                let lows = below.iter().map(|(signal, _)| of(*signal).reversed());
                let highs = above.iter().map(|(signal, _)| of(*signal));
                lows.chain(highs).fold(Direction::Free, Direction::and)
            }
        }
    }

    fn derived(
        derivation: &Derivation,
        columns: &Columns,
        earlier: &[Signal],
    ) -> Result<Self, String> {
        let signal = |name: &str| {
            let found = earlier.iter().position(|signal| signal.name == name);
            found.ok_or_else(|| format!("no signal above it is named {name:?}"))
        };
        Ok(match derivation {
            Derivation::Hour => Self::Hour,
            Derivation::HoursBefore(name) => Self::HoursBefore {
                column: column(columns, name)?,
            },
            Derivation::Ratio([over, under]) => Self::Ratio(signal(over)?, signal(under)?),
            Derivation::Difference([from, taken]) => {
                Self::Difference(signal(from)?, signal(taken)?)
            }
            Derivation::Points(all) => {
                let (mut below, mut above) = (Vec::new(), Vec::new());
                for thresholds in all {
                    let of = signal(&thresholds.of)?;
                    below.extend(thresholds.below.iter().map(|bound| (of, *bound)));
                    above.extend(thresholds.above.iter().map(|bound| (of, *bound)));
                }
                Self::Points { below, above }
            }
        })
    }
}

fn column(columns: &Columns, name: &str) -> Result<usize, String> {
    let found = columns.named(name).and_then(Column::index);
    found.ok_or_else(|| format!("no measurement is named {name:?}"))
}
