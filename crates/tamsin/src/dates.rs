//! Days and moments on the command line.

use anyhow::{Context, Result};
use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use tamsin_client::shapes::Timestamp;

/// A moment, or the start of a day. Unless it names its offset from UTC, it is in the user's time zone.
pub fn moment(text: &str) -> Result<Timestamp> {
    moment_in(text, users_zone()?)
}

/// A moment as the user's clock shows it, with its offset from UTC.
pub fn local(moment: Timestamp) -> Result<String> {
    let moment = jiff::Timestamp::from_millisecond(moment.0.try_into()?)?.to_zoned(users_zone()?);
    Ok(moment.strftime("%Y-%m-%dT%H:%M:%S%:z").to_string())
}

/// A machine that has no time zone is in UTC, but a mistyped `TZ` must not silently mean that.
fn users_zone() -> Result<TimeZone> {
    match std::env::var("TZ") {
        Ok(name) => TimeZone::try_system()
            .ok()
            .with_context(|| format!("TZ is {name:?}, which is no time zone on this machine")),
        Err(_) => Ok(TimeZone::system()),
    }
}

fn moment_in(text: &str, default_zone: TimeZone) -> Result<Timestamp> {
    let pieces = Pieces::parse(text)
        .ok()
        .context("expected a day like 2027-01-31, or a moment like 2027-01-31T08:00:00Z")?;
    let zone = match pieces.to_numeric_offset() {
        Some(offset) => TimeZone::fixed(offset),
        None => pieces.to_time_zone()?.unwrap_or(default_zone),
    };
    let time = pieces.time().unwrap_or(Time::midnight());
    let moment = zone.to_timestamp(pieces.date().to_datetime(time));
    // The library's range ends a day before the year 9999 does, which people write for "no end".
    let moment = moment.unwrap_or(match pieces.date().year() {
        0.. => jiff::Timestamp::from_second(jiff::Timestamp::MAX.as_second())?,
        _ => jiff::Timestamp::UNIX_EPOCH,
    });
    Ok(Timestamp(moment.as_millisecond().max(0) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_the_users_zone_unless_it_names_its_offset() -> Result<()> {
        let los_angeles = TimeZone::posix("PST8PDT,M3.2.0,M11.1.0")?;
        for (text, utc) in [
            ("2027-01-06", "2027-01-06T08:00:00.000Z"),
            ("2027-07-06", "2027-07-06T07:00:00.000Z"),
            ("2027-01-06 22:00:00", "2027-01-07T06:00:00.000Z"),
            ("2027-01-06T07:22:10.118Z", "2027-01-06T07:22:10.118Z"),
            (
                "2027-01-06T07:22:10.118115+02:00",
                "2027-01-06T05:22:10.118Z",
            ),
            ("2027-01-06T07:22:10-00:30", "2027-01-06T07:52:10.000Z"),
            ("1900-01-01", "1970-01-01T00:00:00.000Z"),
            ("9999-12-31", "9999-12-30T22:00:00.000Z"),
        ] {
            assert_eq!(moment_in(text, los_angeles.clone())?.to_string(), utc);
        }
        assert!(moment_in("06/01/2027", los_angeles).is_err());
        Ok(())
    }
}
