//! The period that an export covers.

use std::ops::Range;

use tamsin_client::shapes::Timestamp;

use crate::problem::{Refusal, Result};

/// The period in milliseconds. One that ends before it starts is refused, because its empty export
/// would read as "nothing happened".
pub fn check(from: Timestamp, to: Timestamp) -> Result<Range<u64>> {
    if to < from {
        let reason = format!("the period ends at {to}, before it starts at {from}");
        return Err(Refusal::Invalid(reason));
    }
    Ok(from.0..to.0)
}
