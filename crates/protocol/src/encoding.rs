//! The one binary encoding of entries, messages and signed statements.

use serde::Serialize;

/// A receipt or a fact fits in this, so that a storm's thousands need one allocation each.
const USUAL_BYTES: usize = 96;

/// The bytes that stand for `value` in a hash or under a signature.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(USUAL_BYTES))
        .expect("protocol types have no sequence of unknown length")
}

/// How many bytes `value` takes, in an entry or on a link.
pub fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value)
        .expect("protocol types have no sequence of unknown length")
}
