# Exports applied in the order of their names

**How it showed.** An independent test of the clients and connectors found it. A shell sorted `day-10` before `day-2`. The load exited with 0, and kept a reading that the tenth day had deleted.

**Cause.** The manifests' times were read, and never compared.

**Fix.** If all exports have a time, they are sorted by it. If only some have, an order that those contradict is refused.

**What else was weighed.** Always refusing would stop a nightly job on its tenth night, although the right order is known.

**Cost.** Each manifest is read twice.

**Tests.** `exports_apply_in_the_order_of_their_manifests` in `crates/fhir/tests/hospitals/meanings.rs`.
