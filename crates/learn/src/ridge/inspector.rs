//! The learner's insides, for the programs that attack and measure it.

use tamsin_protocol::{ModelSpec, Part};
use tamsin_records::Row;

use super::basis::ONE;
use super::fit::HABIT_NOISE;
use super::{Form, Member, checkpoint, triangle};
use crate::Error;
use crate::features::Direction;

/// All that another hospital knows of how members are made.
pub struct Inspector(Form);

impl Inspector {
    /// For a `ridge` model spec.
    pub fn new(spec: &ModelSpec) -> Result<Self, Error> {
        Form::new(spec).map(Self)
    }

    /// Reads a shared or a home member.
    pub fn member(&self, parts: &[Part]) -> Result<Member, Error> {
        Member::read(&self.0, parts)
    }

    /// For each term, which sign its weight may have.
    pub fn directions(&self) -> &[Direction] {
        self.0.basis.directions()
    }

    /// Which terms a member's habits are the means of.
    pub fn habits(&self) -> &[usize] {
        &self.0.habits
    }

    /// The terms of each hour of a stay.
    pub fn terms(&self, stay: &[Row]) -> Vec<Vec<f64>> {
        let (mut all, mut terms) = (Vec::new(), Vec::new());
        self.0.features.each(stay, |_, inputs| {
            self.0.basis.expand(self.0.arch, inputs, &mut terms);
            all.push(terms.iter().map(|term| f64::from(term / ONE)).collect());
        });
        all
    }

    /// An hour's weight in the fit, and the value that its weighted terms are fitted to.
    pub fn weight_and_target(&self, row: &Row) -> (f64, f64) {
        match row.label {
            _ if !row.is_measured() => (0.0, 0.0),
            Some(true) => (self.0.settings.septic_weight.into(), 1.0 - self.0.base()),
            _ => (1.0, -self.0.base()),
        }
    }

    /// A checkpoint's Gram matrix of terms, row by row.
    pub fn gram(&self, checkpoint: &[u8]) -> Result<Vec<f64>, Error> {
        let cells = &checkpoint::sums(checkpoint, self.0.side())?[1..];
        let terms = 0..self.0.basis.width();
        let pairs = terms
            .clone()
            .flat_map(|i| terms.clone().map(move |j| (i, j)));
        let sums = pairs.map(|(i, j)| i64::from_le_bytes(cells[triangle::cell(i, j)]));
        Ok(sums.map(|sum| sum as f64 / f64::from(ONE * ONE)).collect())
    }

    /// What is added to the Gram matrix's diagonal.
    pub fn ridge(&self, records: u64) -> f64 {
        self.0.settings.ridge_at(records)
    }

    /// The noise's deviation in the whitened gradient, and in the sums behind the habits.
    pub fn noise(&self, records: u64) -> [f64; 2] {
        [1.0, HABIT_NOISE].map(|times| times * self.0.settings.noise_at(records))
    }
}
