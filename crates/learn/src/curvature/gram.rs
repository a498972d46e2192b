//! Adds up the products of every two columns over many hours: nearly all the work of training.
//!
//! The columns are small whole numbers held in floats. Every product and partial sum is exactly
//! representable, so neither the order of addition nor a fused multiply-add can change a bit.

use pulp::bytemuck::cast_slice;
use pulp::{Arch, Simd, WithSimd};

use super::basis::{ROUNDER, TERM_LIMIT};
use super::checkpoint::Cell;
use super::triangle;

/// The most hours whose sums stay within the range in which [`ROUNDER`] spells them.
const HOURS_MAX: usize = 256;
const _: () = assert!(HOURS_MAX as f32 * TERM_LIMIT * TERM_LIMIT < (1 << 22) as f32);

/// A tile's sums fit in the 16 registers of AVX2, with room to load their operands.
const TILE_ROWS: usize = 4;
const TILE_VECTORS: usize = 3;
/// Columns are stored in panels of this many: a whole number of tiles at any vector width.
const PANEL: usize = TILE_VECTORS * 16;

/// Hours of one weight that wait to be added to a triangle together.
pub(super) struct Batch {
    arch: Arch,
    weight: i32,
    side: usize,
    /// For each panel of columns, its values at each hour. Zeros pad the last panel.
    panels: Vec<Vec<[f32; PANEL]>>,
}

impl Batch {
    /// A negative `weight` takes hours back out.
    pub fn new(arch: Arch, side: usize, weight: i32) -> Self {
        Self { arch, weight, side, panels: vec![Vec::new(); side.div_ceil(PANEL)] }
    }

    /// Queues an hour's columns, and adds the batch to `cells` if that fills it.
    pub fn push(&mut self, columns: &[f32], cells: &mut [Cell]) {
        for (panel, columns) in self.panels.iter_mut().zip(columns.chunks(PANEL)) {
            panel.push_mut([0.0; PANEL])[..columns.len()].copy_from_slice(columns);
        }
        if self.panels[0].len() == HOURS_MAX {
            self.flush(cells);
        }
    }

    /// Adds whatever is queued to `cells`.
    pub fn flush(&mut self, cells: &mut [Cell]) {
        if !self.panels[0].is_empty() {
            self.arch.dispatch(Flush { batch: self, cells });
            self.panels.iter_mut().for_each(Vec::clear);
        }
    }
}

struct Flush<'a> {
    batch: &'a Batch,
    cells: &'a mut [Cell],
}

impl WithSimd for Flush<'_> {
    type Output = ();

    // Inlined, with all that it calls, so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Batch { weight, side, ref panels, .. } = *self.batch;
        for left in (0..side).step_by(TILE_VECTORS * S::F32_LANES) {
            for top in (left - left % TILE_ROWS..side).step_by(TILE_ROWS) {
                let sums = tile(simd, panels, top, left);
                for (row, sums) in (top..side).zip(&sums) {
                    let cells = self.cells[triangle::row(row)].get_mut(left..).unwrap_or_default();
                    for (cell, sum) in cells.iter_mut().zip(cast_slice::<_, f32>(sums)) {
                        let sum = sum.to_bits().wrapping_sub(ROUNDER.to_bits()) as i32;
                        *cell = i64::from_le_bytes(*cell).wrapping_add(i64::from(sum * weight)).to_le_bytes();
                    }
                }
            }
        }
    }
}

/// [`ROUNDER`] plus the sums for the tile with this corner.
#[inline(always)]
fn tile<S: Simd>(
    simd: S,
    panels: &[Vec<[f32; PANEL]>],
    top: usize,
    left: usize,
) -> [[S::f32s; TILE_VECTORS]; TILE_ROWS] {
    let mut sums = [[simd.splat_f32s(ROUNDER); TILE_VECTORS]; TILE_ROWS];
    for (down, across) in panels[top / PANEL].iter().zip(&panels[left / PANEL]) {
        let down = &down[top % PANEL..][..TILE_ROWS];
        let (across, _) = S::as_simd_f32s(&across[left % PANEL..][..TILE_VECTORS * S::F32_LANES]);
        for (sums, down) in sums.iter_mut().zip(down) {
            for (sum, across) in sums.iter_mut().zip(across) {
                *sum = simd.mul_add_e_f32s(simd.splat_f32s(*down), *across, *sum);
            }
        }
    }
    sums
}
