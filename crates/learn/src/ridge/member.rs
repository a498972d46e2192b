//! A hospital's member, and its bytes: 795 of them with the shipped settings.
//!
//! They are a format tag (8), the count of records (8), the weights' step (a 32-bit float), then a
//! signed byte for each weight and for each habit, all little-endian.

use tamsin_protocol::Part;

use super::Form;
use super::basis::ONE;
use crate::Error;

const FORMAT: [u8; 8] = *b"ridge-01";
/// Takes the place of [`FORMAT`] in a member that has learned from no septic hour.
const FORMAT_WITHOUT_SEPSIS: [u8; 8] = *b"ridge-0n";

/// Far beyond any weight that records produce, since scores lie mostly between 0 and 1.
const WEIGHT_MAX: f32 = 100.0;

/// What one hospital has learned.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// How many records it learned from, or claims to have.
    pub records: u64,
    /// Whether any of them was septic.
    pub has_seen_sepsis: bool,
    /// One for each term.
    pub weights: Vec<f64>,
    /// The mean of each term that tells when and how often something is measured. Hospitals that
    /// chart alike learn most from each other.
    pub habits: Vec<f64>,
}

impl Member {
    /// Rounds it to a byte for each number.
    pub fn write(&self) -> Part {
        let largest = self
            .weights
            .iter()
            .fold(0.0, |most, weight| weight.abs().max(most));
        let step = (largest as f32).clamp(1e-9, WEIGHT_MAX) / f32::from(i8::MAX);
        let weights = self.weights.iter().map(|weight| weight / f64::from(step));
        let habits = self.habits.iter().map(|habit| habit * f64::from(ONE));
        let format = if self.has_seen_sepsis {
            FORMAT
        } else {
            FORMAT_WITHOUT_SEPSIS
        };
        let mut bytes = [
            &format[..],
            &self.records.to_le_bytes(),
            &step.to_le_bytes(),
        ]
        .concat();
        bytes.extend(
            weights
                .chain(habits)
                .map(|number| libm::round(number) as i8 as u8),
        );
        Part::new(bytes)
    }

    /// Reads what a hospital sent. Whatever passes is finite, and keeps the declared directions.
    pub(super) fn read(form: &Form, parts: &[Part]) -> Result<Self, Error> {
        let refusal = |why| Error::Malformed(format!("member: {why}"));
        let [part] = parts else {
            return Err(refusal("it must have one part"));
        };
        let rest = part.bytes().strip_prefix(&FORMAT);
        let has_seen_sepsis = rest.is_some();
        let rest = rest.or(part.bytes().strip_prefix(&FORMAT_WITHOUT_SEPSIS));
        let rest = rest.ok_or_else(|| refusal("its format is unknown to this release"))?;
        let split = || {
            let (records, rest) = rest.split_first_chunk()?;
            let (step, rest) = rest.split_first_chunk()?;
            let (weights, habits) = rest.split_at_checked(form.basis.width())?;
            (habits.len() == form.habits.len()).then_some((records, step, weights, habits))
        };
        let (records, step, weights, habits) =
            split().ok_or_else(|| refusal("its size does not suit the model spec"))?;
        let (records, step) = (u64::from_le_bytes(*records), f32::from_le_bytes(*step));
        if records == 0 {
            return Err(refusal("it has no records"));
        }
        if !(0.0..=WEIGHT_MAX / f32::from(i8::MAX)).contains(&step) {
            return Err(refusal("it is not finite, or absurdly large"));
        }
        let numbers = |bytes: &[u8], step: f32| {
            let number = |byte: &u8| f64::from(byte.cast_signed()) * f64::from(step);
            bytes.iter().map(number).collect::<Vec<_>>()
        };
        let (weights, habits) = (numbers(weights, step), numbers(habits, 1.0 / ONE));
        let mut directed = weights.iter().zip(form.basis.directions());
        if directed.any(|(weight, direction)| direction.confine(*weight) != *weight) {
            return Err(refusal("it goes against a direction in the features file"));
        }
        Ok(Self {
            records,
            has_seen_sepsis,
            weights,
            habits,
        })
    }
}
