//! Which columns of a Parquet file are times that look like numbers.
//!
//! Parquet stores a duration as a bare count of its unit, and a period of pandas as such a count since
//! 1970. Only the schema that the writing program adds to the file tells them from a number.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parquet::file::metadata::FileMetaData;

use crate::Fault;

/// Arrow's schema begins with this mark, and then its length in four bytes.
const CONTINUATION: [u8; 4] = [0xff; 4];

/// The columns that Arrow or Spark has written from durations or periods, each with its refusal.
pub(super) fn counted_times(file: &FileMetaData) -> Vec<(String, Fault)> {
    let notes = file.key_value_metadata().into_iter().flatten();
    let found = notes.filter_map(|note| match note.key.as_str() {
        "ARROW:schema" => by_arrow(note.value.as_ref()?),
        "org.apache.spark.sql.parquet.row.metadata" => by_spark(note.value.as_ref()?),
        _ => None,
    });
    found.flatten().collect()
}

fn by_arrow(schema: &str) -> Option<Vec<(String, Fault)>> {
    let bytes = BASE64_STANDARD.decode(schema).ok()?;
    let message = bytes
        .strip_prefix(&CONTINUATION)
        .map_or(Some(&bytes[..]), |rest| rest.get(4..))?;
    let fields = arrow_ipc::root_as_message(message)
        .ok()?
        .header_as_schema()?
        .fields()?;
    let found = fields.iter().filter_map(|field| {
        let mut notes = field.custom_metadata().into_iter().flatten();
        let fault = if field.type_type() == arrow_ipc::Type::Duration {
            Fault::Duration
        } else if notes.any(|note| note.value() == Some("pandas.period")) {
            Fault::Period
        } else {
            return None;
        };
        Some((field.name()?.into(), fault))
    });
    Some(found.collect())
}

fn by_spark(schema: &str) -> Option<Vec<(String, Fault)>> {
    let schema: serde_json::Value = serde_json::from_str(schema).ok()?;
    let fields = schema["fields"].as_array()?.iter();
    let found = fields.filter(|field| {
        field["type"]
            .as_str()
            .is_some_and(|name| name.starts_with("interval"))
    });
    found
        .map(|field| Some((field["name"].as_str()?.into(), Fault::Duration)))
        .collect()
}
