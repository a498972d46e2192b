//! Symmetric matrices, kept as their lower triangle row by row, and how to solve one.

use std::ops::Range;

use pulp::{Arch, Simd, WithSimd};

/// Rows that are factorised side by side. Each has a vector lane to itself, so its sums are taken
/// in the same order, and round alike, whatever the width of the processor's vectors.
const BAND: usize = 32;

/// How many cells a triangle with this many rows has.
pub(super) const fn cells(side: usize) -> usize {
    side * (side + 1) / 2
}

/// Where a row's cells are. The last of them is on the diagonal.
pub(super) const fn row(row: usize) -> Range<usize> {
    cells(row)..cells(row + 1)
}

/// Where a row's diagonal cell is.
pub(super) const fn diagonal(row: usize) -> usize {
    cells(row + 1) - 1
}

/// Solves `matrix · x = right` by Cholesky's method, unless the matrix is not positive definite.
pub(super) fn solve(arch: Arch, mut matrix: Vec<f64>, right: &[f64]) -> Option<Vec<f64>> {
    let side = right.len();
    arch.dispatch(Factorise {
        matrix: &mut matrix,
        side,
    })?;
    let mut x = right.to_vec();
    for i in 0..side {
        let known: f64 = x[..i]
            .iter()
            .zip(&matrix[row(i)])
            .map(|(x, cell)| x * cell)
            .sum();
        x[i] = (x[i] - known) / matrix[diagonal(i)];
    }
    for i in (0..side).rev() {
        let solved = x[i] / matrix[diagonal(i)];
        x[..i]
            .iter_mut()
            .zip(&matrix[row(i)])
            .for_each(|(x, cell)| *x -= cell * solved);
        x[i] = solved;
    }
    Some(x)
}

/// Replaces a matrix with the triangle L for which it is L·Lᵀ.
struct Factorise<'a> {
    matrix: &'a mut [f64],
    side: usize,
}

impl WithSimd for Factorise<'_> {
    type Output = Option<()>;

    // Inlined so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn with_simd<S: Simd>(self, _: S) -> Option<()> {
        let Self { matrix, side } = self;
        for first in (0..side).step_by(BAND) {
            let end = side.min(first + BAND);
            // The band's finished columns.
            let mut columns: Vec<[f64; BAND]> = Vec::with_capacity(end);
            for j in 0..end {
                let mut known = [0.0; BAND];
                for (column, cell) in columns.iter().zip(&matrix[row(j)]) {
                    for lane in 0..BAND {
                        known[lane] += column[lane] * cell;
                    }
                }
                let column = columns.push_mut(known);
                for i in first.max(j)..end {
                    let rest = matrix[cells(i) + j] - column[i - first];
                    let cell = if i == j {
                        (rest > 0.0).then_some(rest)?.sqrt()
                    } else {
                        rest / matrix[diagonal(j)]
                    };
                    (matrix[cells(i) + j], column[i - first]) = (cell, cell);
                }
                // Lanes above the diagonal are unused, and zeros keep them finite.
                column[..j.saturating_sub(first)].fill(0.0);
            }
        }
        Some(())
    }
}
