//! The rules for a case reference. It is kept for good and shown in many places, some of them
//! terminals.

use tamsin_client::shapes::REFERENCE_CHARS_MAX;
use tamsin_records::{PatientId, is_invisible};

use crate::problem::{Refusal, Result};

/// A shorter id is part of many an innocent reference, such as 42 of `DSR-42`.
const TELLING_ID_BYTES: usize = 6;

/// The reference without the spaces around it.
pub fn check(reference: &str, ids: &[PatientId]) -> Result<String> {
    let refuse = |rule: &str| Err(Refusal::Invalid(format!("the reference must {rule}")));
    let reference = reference.trim();
    if !(1..=REFERENCE_CHARS_MAX).contains(&reference.chars().count()) {
        return refuse(&format!("have 1 to {REFERENCE_CHARS_MAX} characters"));
    }
    if reference.chars().any(is_invisible) {
        return refuse("be one line of visible characters");
    }
    let lowercase = reference.to_ascii_lowercase();
    let is_quoted = |id: &PatientId| {
        let value = id.expose().rsplit('|').next().unwrap_or_default();
        value.eq_ignore_ascii_case(reference)
            || value.len() >= TELLING_ID_BYTES && lowercase.contains(&value.to_ascii_lowercase())
    };
    if ids.iter().any(is_quoted) {
        return refuse("not hold a patient's id, because it is kept for good");
    }
    Ok(reference.into())
}
