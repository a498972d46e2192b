//! Days and moments on the command line.

use anyhow::{Context, Result};
use tamsin_client::shapes::Timestamp;

/// A moment in UTC, or the start of a day.
pub fn moment(text: &str) -> Result<Timestamp> {
    let parsed = humantime::parse_rfc3339_weak(text)
        .or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")));
    parsed
        .ok()
        .map(Timestamp::from)
        .context("expected a day like 2027-01-31, or a moment like 2027-01-31T08:00:00Z")
}
