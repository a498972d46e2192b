//! Model specs, and what nodes send each other about models.

use std::sync::Arc;

use tamsin_learn::features::Features;
use tamsin_learn::{Learner, Members, Model, default_spec, learner};
use tamsin_protocol::{ModelSpec, Part, Parts};
use tamsin_records::{MEASUREMENT_COUNT, Row};

use crate::Target;

/// Ordinary values, missing ones, and the extremes that a site accepts.
fn stay() -> Vec<Row> {
    let values = [
        80.0,
        f32::NAN,
        0.0,
        f32::MAX,
        f32::MIN,
        37.0,
        f32::MIN_POSITIVE,
    ];
    let row = |(hour, value)| Row {
        hour,
        values: [value; MEASUREMENT_COUNT],
        label: Some(hour > 4),
    };
    (1..).zip(values).map(row).collect()
}

fn check_risks(model: &dyn Model) {
    assert!(
        model
            .risks(&stay())
            .iter()
            .all(|risk| (0.0..=1.0).contains(risk))
    );
    assert!(
        model
            .drivers(&stay())
            .iter()
            .all(|driver| driver.effect.is_finite())
    );
}

pub fn features() -> Target {
    Target::new([default_spec("mlp", 1).unwrap().features], |input| {
        let features = Features::parse(&String::from_utf8_lossy(input));
        features
            .map(|features| assert!(features.all(&stay()).iter().all(|input| input.is_finite())))
            .is_ok()
    })
}

/// Any site can propose a model spec, and every node then builds its learner.
pub fn settings(name: &str) -> Target {
    let spec = default_spec(name, 1).unwrap();
    Target::new([spec.settings.clone()], move |input| {
        learner(&ModelSpec {
            settings: String::from_utf8_lossy(input).into(),
            ..spec.clone()
        })
        .is_ok()
    })
}

fn honest(name: &str) -> (Arc<dyn Learner>, Parts) {
    let spec = default_spec(name, 1).unwrap();
    let (learner, stay) = (learner(&spec).unwrap(), stay());
    let checkpoint = learner
        .train(learner.start([1; 32]).unwrap(), &[&stay], [2; 32])
        .unwrap();
    let mut tally = learner.tally();
    tally.insert(0, &checkpoint).unwrap();
    (learner, tally.parts([3; 32]))
}

/// Parts are too large to mutate whole, so the input is a list of edits: four bytes say where, and
/// up to eight what to put there. An edit with nothing to put cuts the part short.
fn patch(parts: &[Part], edits: &[u8]) -> Vec<Part> {
    let mut parts: Vec<Vec<u8>> = parts.iter().map(|part| part.bytes().to_vec()).collect();
    for (place, new) in edits.chunks(12).filter_map(<[u8]>::split_first_chunk::<4>) {
        let [part, low, middle, high] = place.map(usize::from);
        let count = parts.len();
        let part = &mut parts[part % count];
        let offset = (low | middle << 8 | high << 16) % (part.len() + 1);
        match new {
            [] => part.truncate(offset),
            _ => drop(part.splice(
                offset..part.len().min(offset + new.len()),
                new.iter().copied(),
            )),
        }
    }
    parts.into_iter().map(Part::new).collect()
}

fn edits() -> [Vec<u8>; 4] {
    let edit = |offset: u32, new: [u8; 8]| [&(offset << 8).to_le_bytes()[..], &new].concat();
    [
        Vec::new(),
        edit(0, [1; 8]),
        edit(64, [0; 8]),
        [edit(16, [0x7f; 8]), edit(4096, [0xff; 8])].concat(),
    ]
}

/// Whatever another hospital sends, a site serves probabilities.
pub fn contribution(name: &str) -> Target {
    let (learner, honest) = honest(name);
    Target::new(edits(), move |input| {
        let rogue = patch(&honest.shared, input);
        let combined = learner.combiner().combine(&Members {
            own: Some(&honest),
            others: vec![&rogue],
            budget: tamsin_protocol::Budget::WHOLE,
        });
        check_risks(&*combined.model.unwrap());
        combined.refused.is_empty()
    })
}

/// What sites send when the learner is written in Python.
pub fn onnx() -> Target {
    const INPUTS: usize = 4;
    Target::new(crate::stored_seeds("onnx"), |input| {
        let network = tamsin_onnx::Network::read(input, INPUTS);
        network
            .map(|network| network.run(&[0.5; INPUTS], &mut Vec::new()))
            .is_ok()
    })
}
