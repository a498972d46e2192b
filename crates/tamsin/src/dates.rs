//! Days and moments on the command line.

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::Timestamp;

/// A moment in UTC, or the start of a day.
pub fn moment(text: &str) -> Result<Timestamp> {
    // The parser below takes a `+` for the end of a fraction, and reads no further.
    let (_, offset) = text.split_once('+').unwrap_or_default();
    ensure!(
        offset.chars().all(|c| matches!(c, '0' | ':')),
        "expected a moment in UTC, like 2027-01-31T08:00:00Z, and not one with an offset"
    );
    let parsed = humantime::parse_rfc3339_weak(text)
        .or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")));
    parsed
        .ok()
        .map(Timestamp::from)
        .context("expected a day like 2027-01-31, or a moment like 2027-01-31T08:00:00Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_from_utc_is_never_ignored() -> Result<()> {
        let utc = moment("2027-01-06T07:22:10.118Z")?;
        assert_eq!(moment("2027-01-06T07:22:10.118+00:00")?, utc);
        assert_eq!(moment("2027-01-06 07:22:10.118")?, utc);
        for end in [
            ".118+02:00",
            ".118+00:30",
            ".118+02",
            ".118-02:00",
            "+02:00",
        ] {
            let text = format!("2027-01-06T07:22:10{end}");
            assert!(moment(&text).is_err(), "{text}");
        }
        Ok(())
    }
}
