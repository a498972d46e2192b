//! Symmetric matrices, kept as their lower triangle row by row, and how to solve one.

use std::ops::Range;

use pulp::{Arch, Simd, WithSimd};

/// Sums are split over this many lanes on every processor, so they always round alike.
const LANES: usize = 8;
/// Rows that are factorised together, so that each earlier row is read once for all of them.
const BAND: usize = 4;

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
    arch.dispatch(Factorise { matrix: &mut matrix, side })?;
    let mut x = right.to_vec();
    for i in 0..side {
        let [known] = dots([&matrix[row(i)]], &x[..i]);
        x[i] = (x[i] - known) / matrix[diagonal(i)];
    }
    for i in (0..side).rev() {
        let solved = x[i] / matrix[diagonal(i)];
        x[..i].iter_mut().zip(&matrix[row(i)]).for_each(|(x, cell)| *x -= cell * solved);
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

    // Inlined, with all that it calls, so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn with_simd<S: Simd>(self, _: S) -> Option<()> {
        let Self { matrix, side } = self;
        let banded = side - side % BAND;
        for first in (0..banded).step_by(BAND) {
            factorise::<BAND>(matrix, first)?;
        }
        for first in banded..side {
            factorise::<1>(matrix, first)?;
        }
        Some(())
    }
}

/// Factorises `N` rows from `first` on, given that all above them are done.
#[inline(always)]
fn factorise<const N: usize>(matrix: &mut [f64], first: usize) -> Option<()> {
    let rows: [usize; N] = std::array::from_fn(|offset| first + offset);
    for j in 0..first {
        let known = dots(rows.map(|i| &matrix[row(i)]), &matrix[row(j)][..j]);
        for (i, known) in rows.into_iter().zip(known) {
            matrix[cells(i) + j] = (matrix[cells(i) + j] - known) / matrix[diagonal(j)];
        }
    }
    for i in rows {
        for j in first..=i {
            let [known] = dots([&matrix[row(i)]], &matrix[row(j)][..j]);
            let rest = matrix[cells(i) + j] - known;
            matrix[cells(i) + j] =
                if j < i { rest / matrix[diagonal(j)] } else { (rest > 0.0).then_some(rest)?.sqrt() };
        }
    }
    Some(())
}

/// The dot product of `other` with the start of each row.
#[inline(always)]
fn dots<const N: usize>(rows: [&[f64]; N], other: &[f64]) -> [f64; N] {
    let (chunks, tail) = other.as_chunks::<LANES>();
    let rows = rows.map(|row| row[..other.len()].as_chunks::<LANES>());
    let mut sums = [[0.0; LANES]; N];
    for (index, chunk) in chunks.iter().enumerate() {
        for (sum, (row, _)) in sums.iter_mut().zip(&rows) {
            for lane in 0..LANES {
                sum[lane] += row[index][lane] * chunk[lane];
            }
        }
    }
    std::array::from_fn(|n| {
        sums[n].iter().sum::<f64>() + rows[n].1.iter().zip(tail).map(|(a, b)| a * b).sum::<f64>()
    })
}
