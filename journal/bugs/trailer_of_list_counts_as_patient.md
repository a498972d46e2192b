# A list's trailer was erased as a patient

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. `psql -A` ends a list with `(2 rows)`. That line joined the registry's list, and a week later it had left it, which called for a decision.

**Cause.** A line of words was doubted only above numbers.

**Fix.** `crates/api/src/list/margins.rs` refuses a phrase in brackets, a last line of words below numbers, and a first or last line that begins like `HDR` or `TRL` when its neighbour does not.

**What else was weighed.** Leaving such a line out would lose a real id that looks like one. Refusing any last id with letters would refuse sorted lists of mixed ids.

**Cost.** A job that sends such files must strip those lines. A trailer of digits alone cannot be told from an id, except by a declared form.

**Tests.** `a_header_or_a_trailer_record_is_no_patient` in `crates/api`.
