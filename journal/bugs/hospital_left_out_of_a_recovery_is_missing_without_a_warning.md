# A hospital that a recovery left out was missing without a warning

**Found by.** An independent check of the promises under faults.

**How it showed.** The ledger was lost, and recovered without the largest hospital. Risks lacked it and had no `partial_model`, and a site with `min_serving_share = 0.9` answered. Release d5d8d780 has this fault too.

**Cause.** A version lacks nothing without a hospital that has no patients, and a lost roster reads as empty.

**Fix.** After a recovery, a hospital whose roster is unknown counts as having patients.

**Cost.** So does one that was left out and has none, until it returns or is removed.

**Test.** `a_risk_says_that_it_lacks_a_hospital_that_a_recovery_has_left_out`, which was run only with the fix. The finder's script passes with it.
