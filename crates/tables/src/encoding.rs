//! How rows look in a database.
//!
//! ```text
//! key   = table:u32  the row's key     (storekey, so that the bytes sort as the keys do)
//! value = the row's value              (postcard)
//! ```

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{RawRow, TableId};

/// What a table can hold.
pub trait Value: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Value for T {}

/// What a table can be ordered by. Its `Ord` must be derived, because the database sorts keys field
/// by field.
pub trait Key: Value + Copy + Ord {}

impl<T: Value + Copy + Ord> Key for T {}

/// The bytes of a whole key, or of its first fields.
pub(crate) fn encode_key(table: TableId, key: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    let encoded = storekey::serialize_into(&mut bytes, &(table, key));
    encoded.expect("a vector takes any bytes");
    bytes
}

pub(crate) fn encode_value(value: &impl Value) -> Vec<u8> {
    postcard::to_stdvec(value).expect("values have a known length")
}

pub(crate) fn decode_value<V: Value>(bytes: &[u8]) -> io::Result<V> {
    match postcard::take_from_bytes(bytes).map_err(io::Error::other)? {
        (value, []) => Ok(value),
        _ => Err(io::Error::other("a row is longer than its table allows")),
    }
}

pub(crate) fn decode_row<K: Key, V: Value>(row: io::Result<RawRow>) -> io::Result<(K, V)> {
    let (key, value) = row?;
    let (_, key): (TableId, K) = storekey::deserialize(&key).map_err(io::Error::other)?;
    Ok((key, decode_value(&value)?))
}
