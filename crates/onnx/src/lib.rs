//! Runs small feed-forward ONNX networks, one record at a time, with the same bits on any
//! processor.
//!
//! It serves the members that hospitals share. A network comes from another hospital, so it is
//! outside input: reading one never panics, and its cost to run is known before it runs. Every value that
//! depends on the record is a row of numbers. An operator that is not known, or a use of one that
//! would make anything but a row, is refused by name.

mod compile;
mod proto;
mod step;
#[cfg(test)]
mod tests;

use std::ops::Range;

use self::step::Step;

/// Why a network cannot be served.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

/// A network with one input, a row of numbers, and one output, a single number.
pub struct Network {
    /// The memory before a run: room for the input, then constants and room for each step's result.
    memory: Vec<f32>,
    inputs: usize,
    steps: Vec<(Step, Range<usize>)>,
    output: usize,
}

impl Network {
    /// Reads an ONNX model whose input is `inputs` wide.
    pub fn read(bytes: &[u8], inputs: usize) -> Result<Self, Refusal> {
        compile::compile(bytes, inputs)
    }

    /// The memory that it holds, and that one run takes besides.
    pub fn memory_bytes(&self) -> u64 {
        let steps = self.steps.iter().map(|(step, _)| step.heap_bytes());
        let own = size_of_val(&self.steps[..]) + 2 * size_of_val(&self.memory[..]);
        (own + steps.sum::<usize>()) as u64
    }

    /// The time of one run, counted in multiply-adds. It is the same for every record.
    pub fn operations(&self) -> u64 {
        let steps = self
            .steps
            .iter()
            .map(|(step, result)| step.operations(result.len()));
        self.memory.len() as u64 + steps.sum::<u64>()
    }

    /// The output for one record, which must be as wide as the input. `scratch` saves an allocation
    /// for each run.
    pub fn run(&self, record: &[f32], scratch: &mut Vec<f32>) -> f32 {
        assert_eq!(
            record.len(),
            self.inputs,
            "the record must be as wide as the network's input"
        );
        scratch.clear();
        scratch.extend_from_slice(record);
        scratch.extend_from_slice(&self.memory[self.inputs..]);
        for (step, result) in &self.steps {
            let (known, rest) = scratch.split_at_mut(result.start);
            step.run(known, &mut rest[..result.len()]);
        }
        scratch[self.output]
    }
}
