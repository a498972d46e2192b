# A restored erasure of a linked id made the resend of lost records fail

**Found by.** An independent test of the fixes to restores. Another test found it too, as `restored_erasure_makes_the_resend_of_lost_records_fail`.

**How it showed.** Every node was restored to before a hospital had loaded a patient, who was since erased by a link. Sending that day's records again got 422, as if her id were a mistyped number.

**The cause.** The site that restored the erasure first knew the id only as taken along. Its holder then skipped it, since the ledger had it.

**The fix.** A holder asks by name for a patient whose erasure has another time in the ledger than in its trail, unless the ledger knows a cause or a holder for it.

**The test.** `test_a_holder_claims_the_id_whose_erasure_another_trail_has_restored_first` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
