# An export ignored the offset of its period

**How it showed.** A tester of the clients and connectors found it. `tamsin export --from 2027-01-06T07:22:10.118115+02:00`, as Python writes a local time, began at 07:22 UTC. It exited with 0, and
lacked a request of the period that was asked for. So did `tamsin trail`.

**Cause.** The parser takes a `+` for the end of a fraction of a second, and reads no further.

**Fix.** An offset other than zero is refused, as it already was without a fraction, with a minus, and over HTTP.

**Test.** `an_offset_from_utc_is_never_ignored` in `crates/tamsin/src/dates.rs`.

**Cost.** A script that passes local times must convert them to UTC.
