//! A slice as a worker gets it: one Arrow batch of inputs and labels, with no id and no raw record.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, RecordBatch, UInt32Array};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{ArrowError, DataType, Field};
use tamsin_learn::features::Features;
use tamsin_records::Row;

use crate::{directions, export};

/// The labelled records of some stays, without the hours in which nothing was measured.
pub struct Slice {
    pub rows: u64,
    pub has_sepsis: bool,
    /// An Arrow stream with the columns `stay` (numbered within the slice), `inputs` and `label`.
    /// Its metadata has the inputs' names and directions, and the [probe](export::probe).
    pub arrow: Vec<u8>,
}

impl Slice {
    pub fn new(features: &Features, stays: &[impl AsRef<[Row]>]) -> Self {
        let (mut numbers, mut inputs, mut labels) = (Vec::new(), Vec::new(), Vec::new());
        for (number, stay) in (0..).zip(stays) {
            features.each_example(stay.as_ref(), |row, values| {
                if let Some(label) = row.label {
                    numbers.push(number);
                    inputs.extend(values);
                    labels.push(f32::from(label));
                }
            });
        }
        let rows = labels.len() as u64;
        Self {
            rows,
            has_sepsis: labels.contains(&1.0),
            arrow: encode(features, numbers, inputs, labels).expect("the columns have one length"),
        }
    }
}

fn encode(
    features: &Features,
    stays: Vec<u32>,
    inputs: Vec<f32>,
    labels: Vec<f32>,
) -> Result<Vec<u8>, ArrowError> {
    let item = Arc::new(Field::new_list_field(DataType::Float32, false));
    let inputs = FixedSizeListArray::try_new(
        item,
        features.width() as i32,
        Arc::new(Float32Array::from(inputs)),
        None,
    )?;
    let columns: [(_, ArrayRef); 3] = [
        ("stay", Arc::new(UInt32Array::from(stays))),
        ("inputs", Arc::new(inputs)),
        ("label", Arc::new(Float32Array::from(labels))),
    ];
    let batch = RecordBatch::try_from_iter(columns)?;
    let directions = features.directions().map(directions::code);
    let probe = export::probe(features);
    let probe: Vec<String> = probe.iter().map(f32::to_string).collect();
    let metadata = HashMap::from([
        ("probe".to_owned(), probe.join("\n")),
        (
            "names".to_owned(),
            Vec::from_iter(features.names()).join("\n"),
        ),
        (
            "directions".to_owned(),
            Vec::from_iter(directions).join("\n"),
        ),
    ]);
    let mut writer = StreamWriter::try_new(
        Vec::new(),
        &batch.schema().as_ref().clone().with_metadata(metadata),
    )?;
    writer.write(&batch)?;
    writer.into_inner()
}
