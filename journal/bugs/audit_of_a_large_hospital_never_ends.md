# A large hospital could never be audited

**Found by.** Two outside tests. One got 503 at 2.5M patients, and the other at 150,000 behind 2 Mbit/s.

**How it showed.** `tamsin audit` exited with 3, which says that it is safe to try again, and no try fared better.

**The cause.** Each challenge fetched the site's whole roster from the hub in one reply of 16 bytes a patient. That had the 8 s of any question, and from 4.2M patients it passed the 64 MiB that a link may have unsent. The leader's own thread also read all those rows.

**The fix.** The extract comes in parts of 32,768 patients, which the prover's thread makes from one snapshot of the state (`proof/src/audit/extract.rs`). The hub signs the digest of the whole, as before, so reports are unchanged. No load waits for the later parts.

**The tests.** `a_long_extract_comes_in_short_parts_that_are_all_of_one_moment` in `proof`, and [the script](../../tests/known_bugs/fixed/overload/audit_of_a_large_hospital_never_ends.py).

**What it costs.** A hub keeps 32 bytes a patient and a snapshot for each of up to eight long extracts, and drops one that nobody has asked about for 15 to 30 s. An audit makes at least four challenges, and each still carries the roster.
The ten seconds for which loads may wait include that transfer. So at a very large site, loads can change a shard while it is read, and the audit then reads that shard again.
