//! What a layout, and the time that its members spend out of service, cost in accuracy. Costs are
//! in points of AUROC; docs/slow-models.md has the measurements behind them.

use tamsin_learn::blend::Blending;

/// The promise: AUROC stays within this many points of the same learner on all records pooled.
pub const COST_MAX: f64 = 1.0;

/// Its model is the same under any layout; see docs/model-card.md.
pub const RIDGE_COST: f64 = 0.1;

/// The numbers of slices that are tried.
pub const SLICES: [u32; 3] = [1, 4, 50];

/// `mlp` without a base on those records, by records a shard and then by [`SLICES`].
const MLP_AUROC: [(u64, [f64; 3]); 4] = [
    (75_000, [82.6, 82.3, 82.4]),
    (15_000, [82.2, 82.2, 82.2]),
    (3000, [80.4, 80.2, 79.9]),
    (1200, [78.6, 78.0, 77.6]),
];
const MLP_POOLED_AUROC: f64 = 82.1;

/// What shards of this size cost `mlp` without a base, where that has been measured.
pub fn mlp_alone(shard_records: u64, slices: u32) -> Option<f64> {
    let (_, aurocs) = MLP_AUROC.iter().find(|row| row.0 == shard_records)?;
    let auroc = aurocs[SLICES.iter().position(|&it| it == slices)?];
    Some((10.0 * (MLP_POOLED_AUROC - auroc)).round().max(0.0) / 10.0)
}

/// The part of their gain over the base that members still give at this share of the log-odds.
///
/// A loss is a parabola about its least value, so the first of the weight gives the most. Where
/// `mlp` adds 4 points or more on synthetic records, it is out by about an eighth at most.
pub fn gain_left(blending: Blending, weight: f64) -> f64 {
    1.0 - (1.0 - weight / blending.weight).powi(2)
}
