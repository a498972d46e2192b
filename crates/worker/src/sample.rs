//! A small, made-up slice, whose model shows what a worker really computes.
//!
//! Training also depends on pretrained weights, data files, the environment and libraries' own
//! libraries, and no list of those can be complete. So a model spec pins their effect: what the
//! learner makes of this slice.

use tamsin_learn::Error;
use tamsin_learn::features::Features;
use tamsin_protocol::Digest;
use tamsin_records::Row;

use crate::process::{Origin, Step, Trained, Worker};
use crate::slice::Slice;

/// It is trained after every real slice, so it has to be small.
const STAYS: u32 = 8;
const HOURS: u32 = 8;

pub struct Sample(Slice);

impl Sample {
    pub fn new(features: &Features) -> Self {
        let stays: Vec<Vec<Row>> = (0..STAYS)
            .map(|stay| (1..=HOURS).map(|hour| row(stay, hour)).collect())
            .collect();
        Self(Slice::new(features, &stays))
    }

    /// Has a new learner train on it. The export counts too, since frozen weights need not be in
    /// the state.
    pub fn digest(&self, worker: &mut Worker) -> Result<(String, u64), Error> {
        let step = Step {
            origin: Origin::Seed([1; 32]),
            seed: [2; 32],
            slice: 0,
            slices: 1,
        };
        let Trained { state, onnx } = worker.sample(step, &self.0)?;
        let digest = Digest::of("tamsin sample model 1", &[&state, &onnx]);
        Ok((digest.to_string(), onnx.len() as u64))
    }
}

/// Values from 1/4 to 256, so that every measurement is now and then plausible, whatever its unit.
fn row(stay: u32, hour: u32) -> Row {
    let mut row = Row {
        label: Some(stay.is_multiple_of(2) && hour > HOURS / 2),
        ..Row::empty(hour)
    };
    for (column, value) in (0u32..).zip(&mut row.values) {
        let [scale, fraction, ..] =
            Digest::of("tamsin sample 1", &[&[stay, hour, column].map(|n| n as u8)]).0;
        *value = f32::from(1u16 << (scale % 10)) * (256.0 + f32::from(fraction)) / 1024.0;
    }
    row
}
