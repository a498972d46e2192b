//! Adds up the products of every two columns over many hours: nearly all the work of training.
//!
//! The columns are small integers, so no order of addition and no choice of instructions can change
//! a bit. Hours are stored two to a word, because x86 multiplies and adds such pairs in one
//! instruction.

use super::basis::{TERM_LIMIT, whole};
use super::checkpoint::Cell;
use super::triangle;

/// With this many hours, a panel fits the first-level cache.
const HOURS_MAX: usize = 256;
const _: () =
    assert!(HOURS_MAX as f32 * TERM_LIMIT * TERM_LIMIT * (u8::MAX as f32) < i32::MAX as f32);

/// Columns are stored in panels of this many, which is also the width of a tile.
const PANEL: usize = 32;
const TILE_ROWS: usize = 8;

/// A panel's columns at two hours.
type Pairs = [[i16; 2]; PANEL];
type Tile = [[i32; PANEL]; TILE_ROWS];

/// Hours of one weight that wait to be added to a triangle together.
pub(super) struct Batch {
    kernel: Kernel,
    weight: i32,
    side: usize,
    hours: usize,
    /// Zeros pad the last panel, and the last pair of an odd number of hours.
    panels: Vec<Vec<Pairs>>,
}

impl Batch {
    /// A negative `weight` takes hours back out.
    pub fn new(kernel: Kernel, side: usize, weight: i32) -> Self {
        Self {
            kernel,
            weight,
            side,
            hours: 0,
            panels: vec![Vec::new(); side.div_ceil(PANEL)],
        }
    }

    /// Queues an hour's columns, and adds the batch to `cells` if that fills it.
    pub fn push(&mut self, columns: &[f32], cells: &mut [Cell]) {
        let (pair, half) = (self.hours / 2, self.hours % 2);
        for (panel, columns) in self.panels.iter_mut().zip(columns.chunks(PANEL)) {
            panel.resize(pair + 1, [[0; 2]; PANEL]);
            for (slot, column) in panel[pair].iter_mut().zip(columns) {
                slot[half] = whole(*column);
            }
        }
        self.hours += 1;
        if self.hours == HOURS_MAX {
            self.flush(cells);
        }
    }

    /// Adds whatever is queued to `cells`.
    pub fn flush(&mut self, cells: &mut [Cell]) {
        if std::mem::take(&mut self.hours) > 0 {
            self.kernel.add(self, cells);
            self.panels.iter_mut().for_each(Vec::clear);
        }
    }

    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn add_tiles(&self, cells: &mut [Cell], tile: impl Fn(&[Pairs], usize, &[Pairs]) -> Tile) {
        for (left, across) in (0..).step_by(PANEL).zip(&self.panels) {
            for top in (left..self.side).step_by(TILE_ROWS) {
                let sums = tile(&self.panels[top / PANEL], top % PANEL, across);
                for (row, sums) in (top..self.side).zip(&sums) {
                    for (cell, sum) in cells[triangle::row(row)][left..].iter_mut().zip(sums) {
                        *cell = i64::from_le_bytes(*cell)
                            .wrapping_add(i64::from(sum * self.weight))
                            .to_le_bytes();
                    }
                }
            }
        }
    }
}

/// A way to compute tiles that this processor is known to have.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kernel(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Vnni,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

impl Kernel {
    /// Fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            (
                is_x86_feature_detected!("avx512vnni") && is_x86_feature_detected!("avx512f"),
                Instructions::Vnni,
            ),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx2"), Instructions::Avx2),
            (true, Instructions::Portable),
        ];
        candidates
            .into_iter()
            .filter_map(|(present, instructions)| present.then_some(Self(instructions)))
    }

    pub fn fastest() -> Self {
        Self::available()
            .next()
            .unwrap_or(Self(Instructions::Portable))
    }

    #[allow(
        unsafe_code,
        reason = "the only way to call code built for instructions found at run time"
    )]
    fn add(self, batch: &Batch, cells: &mut [Cell]) {
        match self.0 {
            // SAFETY: only `available` makes this kernel, having found the features that the
            // function enables.
            #[cfg(target_arch = "x86_64")]
            Instructions::Vnni => unsafe { x86::add_with_vnni(batch, cells) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::add_with_avx2(batch, cells) },
            Instructions::Portable => batch.add_tiles(cells, portable_tile),
        }
    }
}

/// The sums of the columns from `top` on in `down`, times every column of `across`.
fn portable_tile(down: &[Pairs], top: usize, across: &[Pairs]) -> Tile {
    let mut tile = [[0; PANEL]; TILE_ROWS];
    for (sums, row) in tile.iter_mut().zip(top..) {
        for (down, across) in down.iter().zip(across) {
            let [a, b] = down[row].map(i32::from);
            for (sum, [c, d]) in sums.iter_mut().zip(across) {
                *sum += a * i32::from(*c) + b * i32::from(*d);
            }
        }
    }
    tile
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use pulp::bytemuck::cast;

    use super::{Batch, Cell, TILE_ROWS};

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub(super) fn add_with_vnni(batch: &Batch, cells: &mut [Cell]) {
        batch.add_tiles(cells, |down, top, across| {
            let mut sums = [[_mm512_setzero_si512(); 2]; TILE_ROWS];
            for (down, across) in down.iter().zip(across) {
                let across: [__m512i; 2] = cast(*across);
                for (sums, down) in sums.iter_mut().zip(&down[top..top + TILE_ROWS]) {
                    let down = _mm512_set1_epi32(cast(*down));
                    for (sum, across) in sums.iter_mut().zip(across) {
                        *sum = _mm512_dpwssd_epi32(*sum, down, across);
                    }
                }
            }
            cast(sums)
        });
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn add_with_avx2(batch: &Batch, cells: &mut [Cell]) {
        batch.add_tiles(cells, |down, top, across| {
            let mut tile = [[[_mm256_setzero_si256(); 4]; 2]; TILE_ROWS / 2];
            // There are only 16 registers, so the tile is made two rows at a time.
            for (rows, top) in tile.iter_mut().zip((top..).step_by(2)) {
                let mut sums = *rows;
                for (down, across) in down.iter().zip(across) {
                    let across: [__m256i; 4] = cast(*across);
                    for (sums, down) in sums.iter_mut().zip(&down[top..top + 2]) {
                        let down = _mm256_set1_epi32(cast(*down));
                        for (sum, across) in sums.iter_mut().zip(across) {
                            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(down, across));
                        }
                    }
                }
                *rows = sums;
            }
            cast(tile)
        });
    }
}
