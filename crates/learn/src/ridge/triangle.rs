//! Symmetric matrices, kept as their lower triangle row by row, and how to solve one.

use std::ops::Range;

use pulp::Arch;

use crate::vectors::vectorised;

/// Rows that are factorised side by side. Each has a vector lane to itself, so its sums are taken
/// in the same order, and round alike, whatever the width of the processor's vectors.
const BAND: usize = 32;
/// Columns that share one pass over a band's finished columns, which are too many for the
/// first-level cache.
const GROUP: usize = 4;

/// One column's cells in the rows of a band.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Column([f64; BAND]);

impl Column {
    const ZERO: Self = Self([0.0; BAND]);

    #[inline(always)]
    fn add(&mut self, other: &Self, times: f64) {
        for lane in 0..BAND {
            self.0[lane] += other.0[lane] * times;
        }
    }
}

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
    /// `None` unless the matrix is positive definite. `append_row` appends one of its rows, up to
    /// the diagonal. Rows are asked for as they are needed, so that they are still in the cache.
    pub fn new(arch: Arch, side: usize, append_row: impl Fn(usize, &mut Vec<f64>)) -> Option<Self> {
        let mut matrix = Vec::with_capacity(cells(side));
        let mut columns = Vec::with_capacity(side);
        for first in (0..side).step_by(BAND) {
            let band = first..side.min(first + BAND);
            band.clone().for_each(|row| append_row(row, &mut matrix));
            vectorised(
                arch,
                #[inline(always)]
                || factorise_band(&mut matrix, band, &mut columns),
            )?;
        }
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

/// Replaces a band of a matrix's rows with those of L, given that the rows above are L's already.
/// `columns` is scratch space for the band's finished columns.
#[inline(always)]
fn factorise_band(matrix: &mut [f64], band: Range<usize>, columns: &mut Vec<Column>) -> Option<()> {
    columns.clear();
    for group in (0..band.end).step_by(GROUP) {
        let rows = std::array::from_fn(|j| &matrix[row((group + j).min(band.end - 1))]);
        for (j, known) in (group..band.end).zip(&mut products(columns, rows)) {
            for (column, cell) in columns[group..].iter().zip(&matrix[row(j)][group..]) {
                known.add(column, *cell);
            }
            columns.push(finish_column(matrix, band.clone(), j, known)?);
        }
    }
    Some(())
}

/// For each of `rows`, the sum of each column times that row's cell in the column.
#[inline(always)]
fn products(columns: &[Column], rows: [&[f64]; GROUP]) -> [Column; GROUP] {
    let [mut first, mut second, mut third, mut fourth] = [Column::ZERO; GROUP];
    let rows = rows.map(|row| &row[..columns.len()]);
    // Spelt out, so that all the sums stay in registers.
    for (k, column) in columns.iter().enumerate() {
        first.add(column, rows[0][k]);
        second.add(column, rows[1][k]);
        third.add(column, rows[2][k]);
        fourth.add(column, rows[3][k]);
    }
    [first, second, third, fourth]
}

/// Finds and stores column `j` of L in the rows of `band`, given what the earlier columns account
/// for. Lanes above the diagonal or below the matrix are zero.
#[inline(always)]
fn finish_column(
    matrix: &mut [f64],
    band: Range<usize>,
    j: usize,
    known: &Column,
) -> Option<Column> {
    let (mut column, rows) = (Column::ZERO, band.start.max(j)..band.end);
    let lanes = rows.start - band.start..band.len();
    let mut place = cells(rows.start) + j;
    for (i, lane) in rows.clone().zip(lanes.clone()) {
        column.0[lane] = matrix[place] - known.0[lane];
        place += i + 1;
    }
    let diagonal_lane = j.checked_sub(band.start);
    let pivot = match diagonal_lane.map(|lane| column.0[lane]) {
        Some(rest) => (rest > 0.0).then_some(rest)?.sqrt(),
        None => matrix[diagonal(j)],
    };
    for cell in &mut column.0 {
        *cell /= pivot;
    }
    if let Some(lane) = diagonal_lane {
        column.0[lane] = pivot;
    }
    let mut place = cells(rows.start) + j;
    for (i, cell) in rows.zip(&column.0[lanes]) {
        matrix[place] = *cell;
        place += i + 1;
    }
    Some(column)
}
