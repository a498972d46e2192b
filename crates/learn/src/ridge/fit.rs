//! Solves a hospital's own sums for its member, exactly for use at home and with noise to share.
//!
//! With the Gram matrix plus the ridge written as L·Lᵀ, the weights are L⁻ᵀ·L⁻¹·gradient. Between
//! the two solves lies the whitened gradient, in which a stay's pull is about equally likely to
//! point any way. That is where the noise goes: there it hides most for the accuracy that it costs.
//! docs/differencing.md says what it hides and what it does not.

use std::iter::successors;

use super::Form;
use super::basis::ONE;
use super::member::Member;
use super::triangle::{self, Cholesky, dot, subtract};
use crate::Seed;
use crate::features::Direction;

/// A long or septic stay moves the habits' sums hundreds of times as far as it moves the whitened
/// gradient. This much more noise leaves the habits telling far less than the weights do.
pub(super) const HABIT_NOISE: f64 = 2400.0;
/// A shared count of records keeps only its leading bits, so that it does not tell a stay's length.
const RECORDS_BITS: u32 = 4;
/// The search for the best weights that keep the directions ends after this many rounds.
const ROUNDS_MAX: usize = 200;

/// A hospital's least-squares problem, half solved.
pub(super) struct Fit<'a> {
    form: &'a Form,
    records: u64,
    has_seen_sepsis: bool,
    /// The summed weight of the records.
    weight: f64,
    habits: Vec<f64>,
    factor: Cholesky,
    whitened: Vec<f64>,
}

impl<'a> Fit<'a> {
    /// `sums` is the triangle of at least one record.
    pub fn new(form: &'a Form, records: u64, sums: &[i64]) -> Self {
        let product = |i, j| sums[triangle::cell(i, j)] as f64 / f64::from(ONE * ONE);
        let (order, label) = (&form.order, form.basis.width());
        let factorise = |ridge: f64| {
            Cholesky::new(form.arch, order.len(), |row, matrix| {
                let term = order[row];
                matrix.extend(order[..row].iter().map(|other| product(term, *other)));
                matrix.push(product(term, term) + ridge);
            })
        };
        // Only rounding can spoil the first try, given a minute ridge and billions of records.
        let factor = successors(Some(form.settings.ridge_at(records)), |ridge| {
            Some(8.0 * ridge)
        })
        .find_map(factorise)
        .expect("a large enough ridge makes any matrix positive definite");

        // The label is taken less a constant. Its true mean would count the site's septic hours.
        let gradient =
            (order.iter()).map(|term| product(label, *term) - form.base() * product(*term, 0));
        let weight = product(0, 0).max(1.0);
        Self {
            form,
            records,
            has_seen_sepsis: product(label, 0) > 0.0,
            weight,
            habits: form
                .habits
                .iter()
                .map(|term| product(*term, 0) / weight)
                .collect(),
            whitened: factor.forward(gradient.collect()),
            factor,
        }
    }

    /// The member that stays at home.
    pub fn exact(&self) -> Member {
        Member {
            records: self.records,
            has_seen_sepsis: self.has_seen_sepsis,
            weights: self.weights(self.whitened.clone(), 0.0),
            habits: self.habits.clone(),
        }
    }

    /// The member that other hospitals see.
    pub fn noisy(&self, seed: Seed) -> Member {
        let deviation = self.form.settings.noise_at(self.records);
        let mut draws = gaussian(seed);
        let mut blur = |numbers: &[f64], deviation: f64| -> Vec<f64> {
            let drawn = numbers.iter().zip(&mut draws);
            drawn
                .map(|(number, draw)| number + deviation * draw)
                .collect()
        };
        let dropped_bits = (self.records.ilog2() + 1).saturating_sub(RECORDS_BITS);
        Member {
            records: self.records >> dropped_bits << dropped_bits,
            has_seen_sepsis: self.has_seen_sepsis,
            weights: self.weights(blur(&self.whitened, deviation), deviation),
            habits: blur(&self.habits, deviation * HABIT_NOISE / self.weight),
        }
    }

    fn weights(&self, mut whitened: Vec<f64>, noise: f64) -> Vec<f64> {
        self.keep_directions(&mut whitened);
        // Noise explains nothing, though it adds to the length.
        let explained = dot(&whitened, &whitened) - noise * noise * whitened.len() as f64;
        let explained = explained.max(0.0) / self.weight;
        let directions = self.form.basis.directions();
        let mut weights = vec![0.0; directions.len()];
        for (term, weight) in self.form.order.iter().zip(self.factor.backward(whitened)) {
            weights[*term] = directions[*term].confine(weight);
        }
        // A fit to few records tells their septic hours from the rest better than it will for new
        // patients. To match their rate it scores ordinary hours too low, by about the part of what
        // it explains that is chance. Averaging members removes the chance and not this bias.
        let half = self.form.settings.half_overfitted_at as f64;
        weights[0] += explained * half / (half + self.records as f64);
        weights
    }

    /// Moves `whitened` to the nearest point whose weights have the signs that they must, which is
    /// the best fit among those that keep the directions.
    ///
    /// Such terms come last, so their weights depend on the last rows of L alone. Coordinate
    /// descent solves that small problem, and the other weights adjust to its answer.
    fn keep_directions(&self, whitened: &mut [f64]) {
        let direction = |term: &usize| self.form.basis.directions()[*term];
        let order = &self.form.order;
        let first = order.partition_point(|term| direction(term) == Direction::Free);
        let mut residual = whitened[first..].to_vec();
        let mut weights = vec![0.0; residual.len()];
        for _ in 0..ROUNDS_MAX {
            for (row, weight) in (first..).zip(&mut weights) {
                let column = &self.factor.row(row)[first..];
                let best = *weight + dot(column, &residual) / dot(column, column);
                let allowed = direction(&order[row]).confine(best);
                subtract(&mut residual, allowed - *weight, column);
                *weight = allowed;
            }
        }
        subtract(&mut whitened[first..], 1.0, &residual);
    }
}

/// Standard normal draws, by the method of Box and Muller.
fn gaussian(seed: Seed) -> impl Iterator<Item = f64> {
    let mut stream = blake3::Hasher::new_keyed(&seed).finalize_xof();
    std::iter::repeat_with(move || {
        let mut bytes = [[0; 8]; 2];
        stream.fill(bytes.as_flattened_mut());
        let [radius, angle] = bytes
            .map(|bytes| ((u64::from_le_bytes(bytes) >> 11) + 1) as f64 / (1_u64 << 53) as f64);
        (-2.0 * libm::log(radius)).sqrt() * libm::cos(std::f64::consts::TAU * angle)
    })
}
