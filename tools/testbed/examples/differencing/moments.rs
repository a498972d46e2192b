//! The arithmetic that an attacker needs, written from the formats alone.

use tamsin_protocol::Part;

/// The whole numbers that stand for 1 in a term, and for a septic hour in the label's column.
const ONE: f64 = 32.0;
const SEPTIC: f64 = 127.0;

/// A symmetric matrix of summed products, as its lower triangle. The first column is the constant
/// and the last is the label.
#[derive(Clone)]
pub struct Moments(pub Vec<f64>);

impl Moments {
    pub fn of_checkpoint(bytes: &[u8]) -> Self {
        Self(
            bytes[16..]
                .as_chunks()
                .0
                .iter()
                .map(|cell| i64::from_le_bytes(*cell) as f64)
                .collect(),
        )
    }

    pub fn of_contribution(parts: &[Part]) -> Self {
        let bytes = parts[0].bytes();
        let step = 2_f64.powi(bytes[16].into());
        Self(
            bytes[17..]
                .as_chunks()
                .0
                .iter()
                .map(|cell| f64::from(i16::from_le_bytes(*cell)) * step)
                .collect(),
        )
    }

    pub fn side(&self) -> usize {
        (2 * self.0.len()).isqrt()
    }

    /// The product with a vector, which is padded with zeros.
    pub fn times(&self, vector: &[f64]) -> Vec<f64> {
        let mut product = vec![0.0; self.side()];
        for row in 0..product.len() {
            let cells = &self.0[row * (row + 1) / 2..][..=row];
            product[row] = dot(cells, vector);
            add(&mut product[..row], *vector.get(row).unwrap_or(&0.0), cells);
        }
        product
    }

    /// The columns' weighted sums.
    pub fn totals(&self) -> Vec<f64> {
        self.times(&[1.0])
    }

    /// For each term, its sum weighted by the errors of the score `base + weights · terms`.
    pub fn pull(&self, base: f64, weights: &[f64]) -> Vec<f64> {
        let mut error: Vec<f64> = weights
            .iter()
            .map(|weight| -weight)
            .chain([ONE / SEPTIC])
            .collect();
        error[0] -= base;
        self.times(&error)[..weights.len()].to_vec()
    }

    /// Wiener's filter: keeps `guess` along directions in which these moments are above `floor`
    /// times the total weight, and shrinks it along the rest, where it is mostly noise.
    pub fn filter(&self, guess: &[f64], floor: f64) -> Vec<f64> {
        // Conjugate gradients for (moments + floor) dropped = floor · guess.
        let floor = floor * self.0[0];
        let (mut kept, mut residual) = (guess.to_vec(), guess.to_vec());
        let mut direction = guess.to_vec();
        for _ in 0..40 {
            let mut image = self.times(&direction);
            add(&mut image, floor, &direction);
            let before = dot(&residual, &residual);
            let step = before / dot(&direction, &image);
            add(&mut kept, -step * floor, &direction);
            add(&mut residual, -step, &image);
            let last = std::mem::replace(&mut direction, residual.clone());
            add(&mut direction, dot(&residual, &residual) / before, &last);
        }
        kept
    }
}

/// A served model's base and weights.
pub fn model(parts: &[Part]) -> (f64, Vec<f64>) {
    let numbers: Vec<f64> = parts[0].bytes()[8..]
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(f64::from_le_bytes)
        .collect();
    (numbers[0], numbers[2..].to_vec())
}

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

pub fn add(sum: &mut [f64], times: f64, vector: &[f64]) {
    sum.iter_mut()
        .zip(vector)
        .for_each(|(sum, value)| *sum += times * value);
}

/// What is left of `vector` at right angles to `along`.
pub fn apart_from(mut vector: Vec<f64>, along: &[f64]) -> Vec<f64> {
    let along = &along[..vector.len()];
    let share = dot(&vector, along) / dot(along, along);
    add(&mut vector, -share, along);
    vector
}

pub fn cosine(a: &[f64], b: &[f64]) -> f64 {
    dot(a, b) / (dot(a, a) * dot(b, b)).sqrt().max(f64::MIN_POSITIVE)
}
