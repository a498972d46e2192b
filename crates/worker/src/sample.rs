//! A small, made-up slice, whose model shows what a worker really computes.
//!
//! Training also depends on pretrained weights, data files, the environment and libraries' own
//! libraries, and no list of those can be complete. So their effect is pinned: what the learner
//! makes of this slice. A model spec has it from a processor, which every hospital has, and each
//! site has it from the hardware that it trains on.

use std::sync::Mutex;

use tamsin_learn::Error;
use tamsin_protocol::Digest;
use tamsin_records::Row;

use crate::directions;
use crate::identity::SampleModel;
use crate::process::{Origin, Step, Trained, Worker};
use crate::serving::Form;
use crate::slice::Slice;

/// It is trained after every real slice, so it has to be small.
const STAYS: u32 = 8;
const HOURS: u32 = 8;

pub struct Sample {
    form: Form,
    stays: Vec<Vec<Row>>,
    slice: Slice,
    /// The last result. Every sound worker gives the same model, which need not be loaded again.
    last: Mutex<Option<SampleModel>>,
}

impl Sample {
    pub fn new(form: Form) -> Self {
        let stays: Vec<Vec<Row>> = (0..STAYS)
            .map(|stay| (1..=HOURS).map(|hour| row(stay, hour)).collect())
            .collect();
        let slice = Slice::new(&form.features, &stays);
        Self {
            form,
            stays,
            slice,
            last: Mutex::default(),
        }
    }

    /// A digest of what a learner is given of it, which tells two features files apart.
    pub fn inputs(&self) -> String {
        let features = &self.form.features;
        let values = self.stays.iter().flat_map(|stay| features.all(stay));
        let values: Vec<u8> = values.flat_map(f32::to_le_bytes).collect();
        let names = Vec::from_iter(features.names()).join("\n");
        let directions = Vec::from_iter(features.directions().map(directions::code)).join("\n");
        let fields = [names.as_bytes(), directions.as_bytes(), &values];
        Digest::of("tamsin sample inputs 1", &fields).to_string()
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
        let Trained { state, export } = worker.sample(step, &self.slice)?;
        let digest = Digest::of("tamsin sample model 1", &[&state, &export]).to_string();
        let mut last = self.last.lock().expect("a member's panic is contained");
        if let Some(same) = last.clone().filter(|last| last.digest == digest) {
            return Ok(SampleModel { hardware, ..same });
        }
        let ((scorer, cost), features) = (self.form.vet(&export)?, &self.form.features);
        let risk = |stay: &Vec<Row>| {
            let risks = self
                .form
                .score(&scorer, &features.all(stay), stay.len() - 1);
            (risks[0] * 1e6).round() as u32
        };
        let model = SampleModel {
            hardware,
            digest,
            cost,
            risks_per_million: self.stays.iter().map(risk).collect(),
        };
        Ok(last.insert(model).clone())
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
