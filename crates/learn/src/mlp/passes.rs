//! The sums of the forward and the backward pass over some records.
//!
//! Every sum runs in the order written. Only sums that owe nothing to each other share a vector, so its
//! width changes no bit. Everything here is inlined, so that it is compiled anew for each instruction set.

use pulp::{Arch, Simd, WithSimd};

use super::network::{BLOCK, Shape, sigmoid};
use super::records::{Draws, Example};
use crate::vectors::{LINE, prefetch, transpose, with_vectors};

/// A larger batch is worked through in parts of this many records.
pub const PART_ROWS: usize = 32;
/// So many units are activated side by side, so that no sum waits for its own last addition.
pub const GROUP: usize = 4;

/// One number for each record of a part.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Column(pub [f32; PART_ROWS]);

impl Column {
    pub const ZERO: Self = Self([0.0; PART_ROWS]);

    // These name their vectors, or the compiler would make vectors across neighbouring columns.
    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, other: &Self) {
        let sums = S::as_mut_simd_f32s(&mut self.0).0;
        for (sum, &other) in sums.iter_mut().zip(S::as_simd_f32s(&other.0).0) {
            *sum = simd.add_f32s(*sum, other);
        }
    }

    #[inline(always)]
    pub fn times<S: Simd>(mut self, simd: S, factor: f32) -> Self {
        for value in S::as_mut_simd_f32s(&mut self.0).0 {
            *value = simd.mul_f32s(*value, simd.splat_f32s(factor));
        }
        self
    }
}

/// The records that are being worked on.
pub struct Part<'a> {
    arch: Arch,
    inputs: usize,
    /// Only the first `rows` of these belong to the part. The others fill its vectors.
    examples: [Example<'a>; PART_ROWS],
    rows: usize,
    /// The same by input.
    columns: Vec<Column>,
    /// The next part's records.
    coming: [Example<'a>; PART_ROWS],
}

impl<'a> Part<'a> {
    pub fn new(arch: Arch, shape: Shape) -> Self {
        let none = [&[][..]; PART_ROWS];
        Self {
            arch,
            inputs: shape.inputs,
            examples: none,
            rows: 0,
            columns: vec![Column::ZERO; shape.stride()],
            coming: none,
        }
    }

    /// Makes it the next `rows` records.
    #[inline(always)]
    pub fn take(&mut self, draws: &mut Draws<'a>, rows: usize) {
        (self.examples, self.rows) = (draws.coming, rows);
        draws.advance(rows);
        self.coming = draws.coming;
        let columns = self.columns.as_chunks_mut::<8>().0;
        let eights = &self.examples.as_chunks::<8>().0[..rows.div_ceil(8)];
        for (eight, examples) in eights.iter().enumerate() {
            let mut rows: [&[[f32; 8]]; 8] = [&[]; 8];
            for (row, inputs) in rows.iter_mut().zip(examples) {
                *row = &inputs.as_chunks().0[..columns.len()];
            }
            for (place, columns) in columns.iter_mut().enumerate() {
                let mut tile = [&[0.0; 8]; 8];
                for row in 0..8 {
                    tile[row] = &rows[row][place];
                }
                for (column, values) in columns.iter_mut().zip(transpose(self.arch, tile)) {
                    column.0.as_chunks_mut().0[eight] = values;
                }
            }
        }
    }

    /// The rectified sums of the units that have these rows of weights. They are one of so many `groups`, and
    /// each fetches its share of the coming records meanwhile, a cache line at a time. A core can wait for
    /// only a few dozen lines at once, and would stand still if it asked for them all.
    #[inline(always)]
    pub fn activate(
        &self,
        units: [&[f32]; GROUP],
        (group, groups): (usize, usize),
        hidden: &mut [Column; GROUP],
    ) {
        let activation = Activation {
            part: self,
            coming: &self.coming[PART_ROWS * group / groups..PART_ROWS * (group + 1) / groups],
            units,
            hidden,
        };
        with_vectors(self.arch, activation);
    }

    /// Adds the records' gradients to the row of one unit. It passes over the records at which the unit is
    /// not active, which are most. Their terms are zero, and would change no sum.
    #[inline(always)]
    pub fn add_gradients<S: Simd>(
        &self,
        simd: S,
        (hidden, output_weight): (&Column, f32),
        errors: &Column,
        gradient: &mut [f32],
    ) {
        let mut active = 0_u32;
        for row in 0..PART_ROWS {
            active |= u32::from(hidden.0[row] > 0.0) << row;
        }
        active &= u32::MAX >> (PART_ROWS - self.rows);
        let mut terms: [(&[S::f32s], f32); PART_ROWS] = [(&[], 0.0); PART_ROWS];
        let terms = &mut terms[..active.count_ones() as usize];
        // The records have their labels in the place of the output weight, so its sum is made apart.
        let mut of_output = gradient[self.inputs + 1];
        for term in terms.iter_mut() {
            let row = active.trailing_zeros() as usize % PART_ROWS;
            active &= active - 1;
            let inputs = S::as_simd_f32s(self.examples[row]).0;
            *term = (inputs, errors.0[row] * output_weight);
            of_output += hidden.0[row] * errors.0[row];
        }
        let vectors = S::as_mut_simd_f32s(gradient).0;
        let done = add_terms::<S, 10>(simd, terms, vectors, 0);
        let done = add_terms::<S, 5>(simd, terms, vectors, done);
        add_terms::<S, 1>(simd, terms, vectors, done);
        gradient[self.inputs + 1] = of_output;
    }

    /// Those of `errors` that belong to the part.
    pub fn own<'e>(&self, errors: &'e Column) -> &'e [f32] {
        &errors.0[..self.rows]
    }
}

/// A function of its own, so that the compiler has every register for its sums.
struct Activation<'p, 'a> {
    part: &'p Part<'a>,
    coming: &'p [Example<'a>],
    units: [&'p [f32]; GROUP],
    hidden: &'p mut [Column; GROUP],
}

impl WithSimd for Activation<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let (part, mut units) = (self.part, self.units);
        let (columns, mut biases) = (&part.columns[..part.inputs], [0.0; GROUP]);
        for unit in 0..GROUP {
            biases[unit] = units[unit][columns.len()];
            units[unit] = &units[unit][..columns.len()];
        }
        let pairs = part.rows.min(PART_ROWS).div_ceil(2 * S::F32_LANES);
        for pair in 0..pairs {
            let share = self.coming.len() * pair / pairs..self.coming.len() * (pair + 1) / pairs;
            let coming = &self.coming[share];
            let mut sums = [[simd.splat_f32s(0.0); 2]; GROUP];
            for unit in 0..GROUP {
                sums[unit] = [simd.splat_f32s(biases[unit]); 2];
            }
            for first in (0..columns.len()).step_by(LINE) {
                for row in coming {
                    prefetch(row.as_ptr().wrapping_add(first));
                }
                for index in first..columns.len().min(first + LINE) {
                    let inputs: [S::f32s; 2] =
                        S::as_simd_f32s(&columns[index].0).0.as_chunks().0[pair];
                    for unit in 0..GROUP {
                        let weight = simd.splat_f32s(units[unit][index]);
                        for half in 0..2 {
                            let term = simd.mul_f32s(weight, inputs[half]);
                            sums[unit][half] = simd.add_f32s(sums[unit][half], term);
                        }
                    }
                }
            }
            let zero = simd.splat_f32s(0.0);
            for (hidden, mut sums) in self.hidden.iter_mut().zip(sums) {
                for sum in &mut sums {
                    *sum = simd.select_f32s(simd.less_than_f32s(zero, *sum), *sum, zero);
                }
                S::as_mut_simd_f32s(&mut hidden.0).0.as_chunks_mut().0[pair] = sums;
            }
        }
    }
}

/// Adds each term's row times its factor to `sums` from `start` on, `N` vectors at a time. Says where the
/// rest begins.
#[inline(always)]
fn add_terms<S: Simd, const N: usize>(
    simd: S,
    terms: &[(&[S::f32s], f32)],
    sums: &mut [S::f32s],
    mut start: usize,
) -> usize {
    for chunk in sums[start..].as_chunks_mut::<N>().0 {
        let mut sums = *chunk;
        for &(row, factor) in terms {
            let (row, factor) = (&row[start..start + N], simd.splat_f32s(factor));
            for place in 0..N {
                sums[place] = simd.add_f32s(sums[place], simd.mul_f32s(factor, row[place]));
            }
        }
        (*chunk, start) = (sums, start + N);
    }
    start
}

/// For each place in a block, what the units in that place add to the records' log-odds.
pub struct Shares([Column; BLOCK]);

impl Shares {
    pub const ZERO: Self = Self([Column::ZERO; BLOCK]);

    /// Adds the outputs of the next blocks' units.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, outputs: &[Column]) {
        for block in outputs.as_chunks::<BLOCK>().0 {
            for (share, output) in self.0.iter_mut().zip(block) {
                share.add(simd, output);
            }
        }
    }

    /// Each record's risk less its label.
    #[inline(always)]
    pub fn errors<S: Simd>(&self, simd: S, output_bias: f32, part: &Part) -> Column {
        let mut errors = Column([output_bias; PART_ROWS]);
        for share in &self.0 {
            errors.add(simd, share);
        }
        for (error, example) in errors.0.iter_mut().zip(&part.examples[..part.rows]) {
            *error = sigmoid(*error) - example[part.inputs + 1];
        }
        errors
    }
}
