# A load stored a result from the future

**Found by** an outside test of cards and loads.

**How it showed.** A pulse of the year 2062 was stored as about hour 300,000 of a five-hour stay.

**The cause.** A result that named its stay could come any time after the end, and only cards looked at the clock.

**The fix.** A load leaves out and counts what is dated in the future, or over a day after its export. That spares stays which themselves begin so late, since exports for research move all their dates. On both paths a late result may now follow the end by three weeks at most.

**The test** is `a_placeholder_or_a_slip_becomes_no_hour` in `crates/fhir/tests/hospitals/stays.rs`.

**What it costs.** A stay that an earlier release stored with such an hour is refused until it is loaded with `--fhir-replace`.
