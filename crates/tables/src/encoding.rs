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

/// What a table can be ordered by. Its `Ord` must be as if derived, because the database sorts keys field
/// by field.
pub trait Key: Value + Copy + Ord {}

impl<T: Value + Copy + Ord> Key for T {}

/// The bytes of a whole key, or of its first fields.
pub(crate) fn encode_key(table: TableId, key: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    encode_key_in(&mut bytes, table, key);
    bytes
}

/// The same in a `buffer` that is used again.
pub(crate) fn encode_key_in<'a>(
    buffer: &'a mut Vec<u8>,
    table: TableId,
    key: &impl Serialize,
) -> &'a [u8] {
    buffer.clear();
    let encoded = storekey::serialize_into(&mut *buffer, &(table, key));
    encoded.expect("a vector takes any bytes");
    buffer
}

pub(crate) fn encode_value_in<'a>(buffer: &'a mut Vec<u8>, value: &impl Value) -> &'a [u8] {
    buffer.clear();
    let encoded = postcard::to_extend(value, std::mem::take(buffer));
    *buffer = encoded.expect("values have a known length");
    buffer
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
