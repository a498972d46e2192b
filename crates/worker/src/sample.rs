//! A small, made-up slice, whose model shows what a worker really computes.
//!
//! Training also depends on pretrained weights, data files, the environment and libraries' own
//! libraries, and no list of those can be complete. So their effect is pinned: what the learner
//! makes of this slice. A model spec has it from a processor, which every hospital has, and each
//! site has it from the hardware that it trains on.

use serde::{Deserialize, Serialize};
use tamsin_learn::Error;
use tamsin_protocol::Digest;
use tamsin_records::Row;

use crate::identity::changed;
use crate::process::{Origin, Step, Trained, Worker};
use crate::serving::Form;
use crate::slice::Slice;

/// It is trained after every real slice, so it has to be small.
const STAYS: u32 = 8;
const HOURS: u32 = 8;

/// What a learner made of the sample.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleModel {
    /// What it was trained on.
    pub hardware: String,
    /// Of its state and its export, since frozen weights need not be in the state.
    pub digest: String,
    /// The size of its export, by which a training plan bounds what hubs relay.
    pub bytes: u64,
    /// The risk that it gives each of the sample's stays.
    pub risks_per_million: Vec<u32>,
}

impl SampleModel {
    /// Whether one learner could have made both: with the same bits on like hardware, and to a part
    /// in a thousand on unlike.
    pub(crate) fn agrees(&self, other: &Self) -> bool {
        if self.hardware == other.hardware {
            return self.digest == other.digest;
        }
        let mut pairs = self.risks_per_million.iter().zip(&other.risks_per_million);
        pairs.all(|(a, b)| a.abs_diff(*b) <= 1 + a.max(b) / 1000)
    }

    /// Equal bits on so small a sample would not show that other hardware agrees on real slices.
    pub(crate) fn require_hardware(&self, found: &str) -> Result<(), Error> {
        if found == self.hardware {
            return Ok(());
        }
        Err(Error::UnlikeHardware(format!(
            "this site's shards are trained on {}, and the worker has {found}. To move them \
             there, run `tamsin learner install` and restart the site",
            self.hardware
        )))
    }

    pub(crate) fn require(&self, found: &Self) -> Result<(), Error> {
        if found.digest == self.digest {
            return Ok(());
        }
        Err(changed(&format!(
            "sample model is {:.12} where this site has pinned {:.12}",
            found.digest, self.digest
        )))
    }
}

pub struct Sample {
    form: Form,
    stays: Vec<Vec<Row>>,
    slice: Slice,
}

impl Sample {
    pub fn new(form: Form) -> Self {
        let stays: Vec<Vec<Row>> = (0..STAYS)
            .map(|stay| (1..=HOURS).map(|hour| row(stay, hour)).collect())
            .collect();
        let slice = Slice::new(&form.features, &stays);
        Self { form, stays, slice }
    }

    /// Has a new learner train on it, as it would on a real slice.
    pub fn on_own_hardware(&self, worker: &mut Worker) -> Result<SampleModel, Error> {
        let hardware = worker.greeting().hardware.clone();
        self.train(worker, hardware, false)
    }

    /// The same without a GPU, whose dropout draws other numbers altogether.
    pub fn on_processor(&self, worker: &mut Worker) -> Result<SampleModel, Error> {
        let processor = worker.greeting().processor.clone();
        self.train(worker, processor, true)
    }

    fn train(
        &self,
        worker: &mut Worker,
        hardware: String,
        on_processor: bool,
    ) -> Result<SampleModel, Error> {
        let step = Step {
            origin: Origin::Seed([1; 32]),
            seed: [2; 32],
            slice: 0,
            slices: 1,
            on_processor,
        };
        let Trained { state, onnx } = worker.sample(step, &self.slice)?;
        let (scorer, features) = (self.form.vet(&onnx)?, &self.form.features);
        let risk = |stay: &Vec<Row>| {
            let last = scorer.score(&features.all(stay), features.width(), stay.len() - 1);
            (last[0] * 1e6).round() as u32
        };
        Ok(SampleModel {
            hardware,
            digest: Digest::of("tamsin sample model 1", &[&state, &onnx]).to_string(),
            bytes: onnx.len() as u64,
            risks_per_million: self.stays.iter().map(risk).collect(),
        })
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
