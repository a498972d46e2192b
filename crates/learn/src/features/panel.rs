//! Reads and scales all the signals of a row together.

use tamsin_records::Row;

use super::signal::{Signal, logarithm, standardise};
use super::{Lanes, SIGNALS_MAX};

/// The signals' settings, laid out for vector steps.
pub(super) struct Panel {
    /// The signals that are plain measurements, which are copied from the row.
    runs: Vec<Run>,
    /// The lanes of all other signals, in order.
    derived: Vec<usize>,
    /// A bit for each signal that is scaled by its logarithm.
    logarithmic: u64,
    centre: Lanes,
    half_width: Lanes,
}

/// Neighbouring signals that are read from neighbouring columns.
struct Run {
    lane: usize,
    column: usize,
    length: usize,
}

impl Panel {
    pub fn new(signals: &[Signal]) -> Self {
        let mut panel = Self {
            runs: Vec::new(),
            derived: Vec::new(),
            logarithmic: 0,
            centre: [0.0; SIGNALS_MAX],
            half_width: [1.0; SIGNALS_MAX],
        };
        for (lane, signal) in signals.iter().enumerate() {
            panel.logarithmic |= u64::from(signal.log) << lane;
            (panel.centre[lane], panel.half_width[lane]) = (signal.centre, signal.half_width);
            match (signal.column(), panel.runs.last_mut()) {
                (None, _) => panel.derived.push(lane),
                (Some(column), Some(run))
                    if (run.lane + run.length, run.column + run.length) == (lane, column) =>
                {
                    run.length += 1;
                }
                (Some(column), _) => panel.runs.push(Run {
                    lane,
                    column,
                    length: 1,
                }),
            }
        }
        panel
    }

    /// Each signal's scaled value at this row, or NaN if it has none there.
    ///
    /// `latest` has each signal's latest value in its own unit, and is brought up to date. `last`
    /// has the same values scaled, which spares a value that has not changed its logarithm.
    #[inline(always)]
    pub fn read(&self, signals: &[Signal], row: &Row, latest: &mut Lanes, last: &Lanes) -> Lanes {
        let (earlier, mut values) = (*latest, [f32::NAN; SIGNALS_MAX]);
        let newer = |value: f32, earlier: f32| if value.is_nan() { earlier } else { value };
        for &Run {
            lane,
            column,
            length,
        } in &self.runs
        {
            values[lane..][..length].copy_from_slice(&row.values[column..][..length]);
        }
        for lane in 0..SIGNALS_MAX {
            latest[lane] = newer(values[lane], earlier[lane]);
        }
        for &lane in &self.derived {
            values[lane] = signals[lane].read(row, latest);
            latest[lane] = newer(values[lane], earlier[lane]);
        }

        let mut changed = 0;
        for lane in 0..SIGNALS_MAX {
            changed |= u64::from(!values[lane].is_nan() & (values[lane] != earlier[lane])) << lane;
        }
        let (mut scaled, mut pending) = (values, changed & self.logarithmic);
        while pending != 0 {
            let lane = pending.trailing_zeros() as usize;
            scaled[lane] = logarithm(values[lane]);
            pending &= pending - 1;
        }
        for lane in 0..SIGNALS_MAX {
            let new = standardise(scaled[lane], self.centre[lane], self.half_width[lane]);
            let (old, is_same) = (last[lane], values[lane] == earlier[lane]);
            scaled[lane] = if is_same { old } else { new };
        }
        scaled
    }
}
