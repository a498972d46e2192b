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

/// Where a cell is, whichever side of the diagonal it is asked for.
pub(super) fn cell(i: usize, j: usize) -> usize {
    cells(i.max(j)) + i.min(j)
}

/// The triangle L for which a matrix is L·Lᵀ.
pub(super) struct Cholesky(Vec<f64>);

impl Cholesky {
    /// `None` unless the matrix is positive definite.
    pub fn new(arch: Arch, mut matrix: Vec<f64>, side: usize) -> Option<Self> {
        arch.dispatch(Factorise {
            matrix: &mut matrix,
            side,
        })?;
        Some(Self(matrix))
    }

    /// One row of L, up to the diagonal.
    pub fn row(&self, i: usize) -> &[f64] {
        &self.0[row(i)]
    }

    /// Solves L·x = `right`.
    pub fn forward(&self, right: Vec<f64>) -> Vec<f64> {
        let mut x = right;
        for i in 0..x.len() {
            x[i] = (x[i] - dot(&x[..i], self.row(i))) / self.0[diagonal(i)];
        }
        x
    }

    /// Solves Lᵀ·x = `right`.
    pub fn backward(&self, right: Vec<f64>) -> Vec<f64> {
        let mut x = right;
        for i in (0..x.len()).rev() {
            let solved = x[i] / self.0[diagonal(i)];
            subtract(&mut x[..i], solved, self.row(i));
            x[i] = solved;
        }
        x
    }
}

pub(super) fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

pub(super) fn subtract(from: &mut [f64], times: f64, vector: &[f64]) {
    for (from, value) in from.iter_mut().zip(vector) {
        *from -= times * value;
    }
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
