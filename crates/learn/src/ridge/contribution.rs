//! What a site tells the hubs: the sum of its checkpoints, with noise added, cut to 16 bits a
//! cell.
//!
//! The bytes are a format tag (8), the count of records (8), the cells' binary exponent (1), then
//! the triangle, all little-endian. docs/differencing.md says what the noise hides and what it does
//! not.

use std::sync::Arc;

use tamsin_protocol::{Part, Parts};

use super::basis::{ONE, TERM_LIMIT};
use super::{Form, checkpoint, triangle};
use crate::{Error, Seed, Tally};

const FORMAT: [u8; 8] = *b"curcon01";

/// Twice the records of the largest federation that Tamsin is designed for.
const ROWS_MAX: u64 = 1_000_000_000;
/// Enough for [`ROWS_MAX`] of the largest hours.
const EXPONENT_MAX: u8 = 40;

/// One cell's noise is the sum of four uniform 16-bit draws, centred and scaled: nearly Gaussian.
const DRAW_MEAN: i64 = 2 * 0xffff;
const DRAW_DEVIATION: f64 = 37_837.2;
/// No draw is further from the mean than this many deviations.
const DRAW_REACH: f64 = 3.5;

/// A site's running sum: the count of records, followed by the triangle.
pub(super) struct Sum {
    form: Arc<Form>,
    sums: Vec<i64>,
}

impl Sum {
    pub fn new(form: Arc<Form>) -> Self {
        Self {
            sums: vec![0; 1 + triangle::cells(form.side())],
            form,
        }
    }

    /// The exact sums, which must not leave the site.
    pub fn triangle(&self) -> &[i64] {
        &self.sums[1..]
    }

    fn combine(&mut self, checkpoint: &[u8], with: impl Fn(i64, i64) -> i64) -> Result<(), Error> {
        for (sum, cell) in self
            .sums
            .iter_mut()
            .zip(checkpoint::sums(checkpoint, self.form.side())?)
        {
            *sum = with(*sum, i64::from_le_bytes(*cell));
        }
        Ok(())
    }
}

impl Tally for Sum {
    fn insert(&mut self, _shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.combine(checkpoint, i64::wrapping_add)
    }

    fn remove(&mut self, _shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.combine(checkpoint, i64::wrapping_sub)
    }

    fn parts(&self, noise: Seed) -> Parts {
        let (rows, cells) = (self.sums[0] as u64, self.triangle());
        let deviation = noise_deviation(&self.form, rows);
        // No cell of a sum of squares is further from zero than the largest on its diagonal.
        let largest = (0..self.form.side())
            .map(|row| cells[triangle::diagonal(row)])
            .fold(0, i64::max);
        let reach = (largest as f64 + DRAW_REACH * deviation) as u64;
        let exponent = (reach / (i16::MAX as u64 - 1) + 1)
            .next_power_of_two()
            .ilog2() as u8;

        let mut bytes = [&FORMAT[..], &rows.to_le_bytes(), &[exponent]].concat();
        bytes.reserve_exact(2 * cells.len());
        let mut stream = blake3::Hasher::new_keyed(&noise).finalize_xof();
        let mut draws = [[0; 8]; 2048];
        let (gain, half_step) = (deviation / DRAW_DEVIATION, (1 << exponent) / 2);
        for cells in cells.chunks(draws.len()) {
            stream.fill(draws.as_flattened_mut());
            bytes.extend(cells.iter().zip(&draws).flat_map(|(cell, draw)| {
                let draw: i64 = draw
                    .as_chunks()
                    .0
                    .iter()
                    .map(|pair| i64::from(u16::from_le_bytes(*pair)))
                    .sum();
                let noise = ((draw - DRAW_MEAN) as f64 * gain) as i64;
                ((cell.wrapping_add(noise + half_step) >> exponent) as i16).to_le_bytes()
            }));
        }
        Parts {
            shared: Vec::from_iter((rows > 0).then(|| Part::new(bytes))),
            home: Vec::new(),
        }
    }
}

/// Grows like the error of sampling, so its cost depends on a federation's records and not on its
/// sites.
fn noise_deviation(form: &Form, rows: u64) -> f64 {
    form.settings.noise * (rows as f64).sqrt() * f64::from(ONE * ONE)
}

/// A contribution as a hub reads it.
pub(super) struct NoisySum<'a> {
    rows: u64,
    exponent: u8,
    cells: &'a [[u8; 2]],
}

impl<'a> NoisySum<'a> {
    pub fn read(form: &Form, parts: &'a [Part]) -> Result<Self, Error> {
        let [part] = parts else {
            return Err(refusal("it must have one part"));
        };
        let rest = part.bytes().strip_prefix(&FORMAT);
        let rest = rest.ok_or_else(|| refusal("its format is unknown to this release"))?;
        let (rows, exponent, cells) = match rest.split_first_chunk() {
            Some((rows, [exponent, cells @ ..]))
                if cells.len() == 2 * triangle::cells(form.side()) =>
            {
                (u64::from_le_bytes(*rows), *exponent, cells.as_chunks().0)
            }
            _ => return Err(refusal("its size does not suit the model spec")),
        };
        if rows > ROWS_MAX || exponent > EXPONENT_MAX {
            return Err(refusal("it is absurdly large"));
        }
        Ok(Self {
            rows,
            exponent,
            cells,
        })
    }

    /// The triangle.
    pub fn cells(&self) -> impl Iterator<Item = i64> {
        self.cells
            .iter()
            .map(|cell| i64::from(i16::from_le_bytes(*cell)) << self.exponent)
    }

    /// The variance of each cell's error, from noise and from rounding.
    pub fn variance(&self, form: &Form) -> f64 {
        let (deviation, step) = (noise_deviation(form, self.rows), self.step());
        deviation * deviation + step * step / 12.0
    }

    fn step(&self) -> f64 {
        (1_u64 << self.exponent) as f64
    }
}

/// Refuses whatever no set of records could have made, as far as one pass over the cells can tell.
pub(super) fn check(form: &Form, parts: &[Part]) -> Result<(), Error> {
    let noisy = NoisySum::read(form, parts)?;
    let cell = |index: usize| f64::from(i16::from_le_bytes(noisy.cells[index]));
    let step = noisy.step();
    let noise = DRAW_REACH * noise_deviation(form, noisy.rows);
    let slack = noise / step + 1.0;
    let lightest = noisy.rows as f64 * f64::from(ONE * ONE) / step;
    let heaviest = lightest * f64::from(form.settings.septic_weight);
    let largest = cell(0).min(heaviest) + slack;
    let largest = largest * f64::from(TERM_LIMIT * TERM_LIMIT / (ONE * ONE)) + slack;
    if !(lightest - slack..=heaviest + slack).contains(&cell(0)) {
        return Err(refusal(
            "its total weight does not suit its count of records",
        ));
    }
    // An honest site uses the upper half of the 16 bits, unless its sums need no exponent at all.
    if noisy.exponent > 0 && largest < f64::from(i16::MAX / 4) {
        return Err(refusal("it is absurdly large"));
    }

    let squares: Vec<f64> = (0..form.side())
        .map(|row| cell(triangle::diagonal(row)))
        .collect();
    if !squares
        .iter()
        .all(|square| (-slack..=largest).contains(square))
    {
        return Err(refusal("a sum of squares is negative or absurdly large"));
    }
    // Cauchy and Schwarz: a sum of products is bounded by the two sums of squares.
    let roots: Vec<f64> = squares
        .iter()
        .map(|square| (square + slack).sqrt())
        .collect();
    for (row, root) in roots.iter().enumerate() {
        let pairs = triangle::row(row).zip(&roots);
        if pairs.fold(false, |any, (index, other)| {
            any | (cell(index).abs() > root * other + slack)
        }) {
            return Err(refusal(
                "a sum of products is larger than its columns allow",
            ));
        }
    }
    Ok(())
}

fn refusal(why: &str) -> Error {
    Error::Malformed(format!("contribution: {why}"))
}
