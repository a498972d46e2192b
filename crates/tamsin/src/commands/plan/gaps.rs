//! How far `mlp` over the base lay below the same learner on all records pooled, with no erasure
//! under way.
//!
//! Each figure is in points of AUROC, and is the mean of three seeds at 40 hospitals, or of two at 4.
//! docs/slow-models.md has the command.

use serde::Serialize;
use tamsin_synth::Sign;

/// With these, a shard of 300,000 records finds every sign.
pub const MLP_SETTINGS: &str = "--setting width=64 --setting shrinkage=0.015";

/// A figure for each of [`Sign::ALL`].
type BySign = [f64; 4];

/// What the pooled learner adds to the base.
const POOLED_ADDS: BySign = [10.9, 2.3, 10.2, 8.9];

/// A layout, and for members that are shared and that stay at home, the one weight with the least
/// worst gap, and the gaps at that weight.
struct Measured {
    hospitals: u32,
    shard_records: u64,
    slices: u32,
    shared: (f64, BySign),
    at_home: (f64, BySign),
}

#[rustfmt::skip]
const MEASURED: &[Measured] = &[
    Measured { hospitals: 40, shard_records: 300_000, slices: 1, shared: (0.75, [0.2, 0.0, -0.1, 0.0]), at_home: (0.5, [0.5, 0.7, 1.2, 1.2]) },
    Measured { hospitals: 4, shard_records: 300_000, slices: 1, shared: (0.75, [0.2, 0.0, -0.2, -0.2]), at_home: (0.5, [0.3, 0.5, 0.9, 0.7]) },
    Measured { hospitals: 4, shard_records: 300_000, slices: 4, shared: (0.5, [0.1, 0.2, -0.1, -0.1]), at_home: (0.5, [0.4, 0.5, 1.5, 1.7]) },
    Measured { hospitals: 4, shard_records: 300_000, slices: 50, shared: (1.0, [0.5, 0.1, 0.8, 1.0]), at_home: (0.25, [0.6, 0.9, 2.2, 4.7]) },
    Measured { hospitals: 4, shard_records: 150_000, slices: 1, shared: (0.75, [0.4, 0.2, -0.2, -0.3]), at_home: (0.5, [0.5, 0.6, 2.2, 2.2]) },
    Measured { hospitals: 4, shard_records: 75_000, slices: 1, shared: (1.0, [1.2, 0.4, 2.4, 5.7]), at_home: (0.5, [0.7, 0.8, 5.7, 7.2]) },
    Measured { hospitals: 4, shard_records: 15_000, slices: 50, shared: (0.5, [2.1, 1.9, 10.6, 9.8]), at_home: (0.5, [3.2, 2.0, 10.9, 10.1]) },
    Measured { hospitals: 4, shard_records: 3_000, slices: 50, shared: (0.1, [10.8, 2.1, 10.2, 9.0]), at_home: (0.1, [10.8, 2.2, 10.2, 9.0]) },
];

/// One measurement.
#[derive(Clone, Copy, Serialize)]
pub struct Gap {
    hospitals: u32,
    shard_records: u64,
    slices: u32,
    /// The members' weight at which it was measured.
    pub weight: f64,
    #[serde(serialize_with = "by_name")]
    points: BySign,
}

fn by_name<S: serde::Serializer>(points: &BySign, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(Sign::ALL.map(Sign::name).into_iter().zip(points))
}

impl Gap {
    /// The measurement that is nearest in the size of a shard, then in slices, then in hospitals.
    pub fn nearest(hospitals: u32, shard_records: u64, slices: u32, is_shared: bool) -> Self {
        let apart = |a: u64, b: u64| 1000 * a.max(b) / a.min(b).max(1);
        let distance = |row: &&Measured| {
            [
                apart(row.shard_records, shard_records),
                apart(row.slices.into(), slices.into()),
                apart(row.hospitals.into(), hospitals.into()),
            ]
        };
        let row = MEASURED
            .iter()
            .min_by_key(distance)
            .expect("the table has rows");
        let (weight, points) = if is_shared { row.shared } else { row.at_home };
        Self {
            hospitals: row.hospitals,
            shard_records: row.shard_records,
            slices: row.slices,
            weight,
            points,
        }
    }

    /// The gap on the sign where it is widest.
    pub fn worst(self) -> f64 {
        self.points.into_iter().fold(0.0, f64::max)
    }

    /// The greatest share of what the pooled learner adds that was lost on any sign.
    pub fn worst_share(self) -> f64 {
        let shares = std::iter::zip(self.points, POOLED_ADDS).map(|(gap, adds)| gap / adds);
        shares.fold(0.0, f64::max).min(1.0)
    }

    /// Two lines, of which the first begins with a figure.
    pub fn describe(self) -> [String; 2] {
        let each = std::iter::zip(Sign::ALL, self.points)
            .map(|(sign, points)| format!("{} {points:.1}", sign.name()));
        [
            format!(
                "at most {:.1} points of AUROC below pooled training, on synthetic signs that the base misses ({}).",
                self.worst(),
                Vec::from_iter(each).join(", ")
            ),
            format!(
                "That was `mlp` at a weight of {}, at {} hospitals, in shards of {} records and {}.",
                self.weight,
                self.hospitals,
                self.shard_records,
                super::report::counted(self.slices, "slice")
            ),
        ]
    }
}
