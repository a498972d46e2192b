//! The served form of a network, and the ensemble of them.
//!
//! A prediction reads every weight of every shard, so its time is that of fetching them from
//! memory. Hidden weights are therefore one byte each, and are read where they lie in their parts:
//! a new version costs no decoding and no copy.

use std::sync::Arc;

use pulp::Arch;
use tamsin_protocol::{Budget, Part};
use tamsin_records::Row;

use super::dots::{STRIDE, UNITS, dots};
use super::network::{BLOCK, Shape, rectify, sigmoid};
use super::state::WEIGHT_MAX;
use crate::ensemble::{Ballot, read_member};
use crate::features::{Features, INPUT_LIMIT};
use crate::vectors::vectorised;
use crate::{Error, Model};

/// Inputs are served in fixed point with this many steps to the unit.
const INPUT_STEPS: f32 = 1024.0;

/// With no more inputs than this, a unit's sum fits 32 bits.
pub const INPUTS_MAX: usize = (i32::MAX / (128 * (INPUT_LIMIT * INPUT_STEPS) as i32)) as usize;

/// Encodes three numbers for each unit (scale, bias, output weight), the output's bias, then each
/// unit's bytes.
pub fn quantise(shape: Shape, weights: &[f32]) -> Vec<u8> {
    let (mut numbers, mut bytes) = (Vec::new(), Vec::new());
    for block in shape.blocks(weights) {
        for unit in 0..BLOCK {
            let hidden = || block[..shape.inputs].iter().map(|lanes| lanes[unit]);
            let step = hidden().map(f32::abs).fold(1e-6, f32::max) / f32::from(i8::MAX);
            numbers.extend([
                step / INPUT_STEPS,
                block[shape.inputs][unit],
                block[shape.inputs + 1][unit],
            ]);
            bytes.extend(hidden().map(|weight| libm::roundf(weight / step) as i8 as u8));
            bytes.resize(bytes.len().next_multiple_of(STRIDE), 0);
        }
    }
    numbers.extend(weights.last());
    numbers
        .into_iter()
        .flat_map(f32::to_le_bytes)
        .chain(bytes)
        .collect()
}

/// A view of what [`quantise`] made.
struct Member<'a> {
    numbers: &'a [[u8; 4]],
    weights: &'a [u8],
}

impl<'a> Member<'a> {
    fn read(shape: Shape, part: &'a Part) -> Result<Self, Error> {
        let model = read_member(part)?.model;
        let (numbers, weights) = (model.split_at_checked(size_of::<f32>() * (3 * shape.width + 1)))
            .filter(|(_, weights)| {
                weights.len() == shape.width * shape.inputs.next_multiple_of(STRIDE)
            })
            .ok_or_else(|| Error::Malformed("network: not of this model spec's size".into()))?;
        Ok(Self {
            numbers: numbers.as_chunks().0,
            weights,
        })
    }

    #[inline(always)]
    fn risk(&self, arch: Arch, inputs: &[i16]) -> f32 {
        let (units, output_bias) = self.numbers.as_chunks::<3>();
        let mut logit = f32::from_le_bytes(output_bias[0]);
        let weights = self.weights.chunks_exact(UNITS * inputs.len());
        for (units, weights) in units.as_chunks::<UNITS>().0.iter().zip(weights) {
            for (&[scale, bias, output], dot) in units.iter().zip(dots(arch, weights, inputs)) {
                let sum = f32::from_le_bytes(scale) * dot as f32 + f32::from_le_bytes(bias);
                logit += f32::from_le_bytes(output) * rectify(sum);
            }
        }
        sigmoid(logit)
    }
}

/// Refuses a part of the wrong size, or with a number that training could not have made.
pub fn check(shape: Shape, part: &Part) -> Result<(), Error> {
    let numbers = Member::read(shape, part)?.numbers;
    let sound = numbers
        .iter()
        .all(|number| f32::from_le_bytes(*number).abs() <= WEIGHT_MAX);
    sound
        .then_some(())
        .ok_or_else(|| Error::Malformed("network: a weight is not finite or absurdly large".into()))
}

/// What a member of this shape takes to serve. Each unit also has three numbers to apply.
pub fn cost(shape: Shape) -> Budget {
    let unit = shape.inputs.next_multiple_of(STRIDE) + 3 * size_of::<f32>();
    let size = (shape.width * unit) as u64;
    Budget {
        relay_bytes: 0,
        memory_bytes: size,
        operations: size,
    }
}

pub struct Ensemble {
    pub features: Arc<Features>,
    pub shape: Shape,
    /// Each has passed [`check`].
    pub parts: Vec<Part>,
    pub ballot: Ballot,
    pub arch: Arch,
}

impl Ensemble {
    /// Scores records whose inputs lie one after another. Each member is fetched once for them all.
    fn score(&self, inputs: &[f32]) -> Vec<f64> {
        let stride = self.shape.inputs.next_multiple_of(STRIDE);
        let mut fixed = Vec::new();
        for record in inputs.chunks_exact(self.shape.inputs) {
            fixed.extend(record.iter().map(|input| (input * INPUT_STEPS) as i16));
            fixed.resize(fixed.len().next_multiple_of(stride), 0);
        }
        let votes = self.ballot.count(fixed.len() / stride, |member| {
            let member = Member::read(self.shape, &self.parts[member])
                .expect("checked when the ensemble was made");
            let records = fixed.chunks_exact(stride);
            records.map(move |record| {
                vectorised(
                    self.arch,
                    #[inline(always)]
                    || member.risk(self.arch, record),
                )
            })
        });
        votes.iter().map(|vote| vote.risk).collect()
    }
}

impl Model for Ensemble {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.score(&self.features.last(stay))[0]
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.score(&self.features.all(stay))
    }
}
