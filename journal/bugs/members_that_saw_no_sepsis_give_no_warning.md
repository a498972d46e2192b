# Members that had seen no sepsis gave no warning

**Found by.** A follow-up of leads from independent tests and a review of the design.

**How it showed.** At a weight of 1, another hospital's septic stays ended `no_sepsis_seen`, and changed no risk.

**Cause.** The base counted although its share was 0.

**Fix.** Only a part that has a share counts.

**Cost.** None.

**Test.** `a_base_without_a_share_does_not_count_as_having_seen_sepsis`. It was not run without the fix.
