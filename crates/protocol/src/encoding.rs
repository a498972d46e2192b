//! The one binary encoding of entries, messages and signed statements.

use serde::Serialize;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("protocol types have no sequence of unknown length")
}

/// How many bytes `value` takes, in an entry or on a link.
pub fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value)
        .expect("protocol types have no sequence of unknown length")
}
