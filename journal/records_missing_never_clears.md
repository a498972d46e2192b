# `records_missing` stayed true after a full resend

**How it showed.** A site lost its disk and was sent every row again. One long stay with gaps had gained a late row, and the site went on saying that records were missing.

**Cause.** The ledger keeps a checksum of the lost rows. Past 88 rows, the site looked for it only among sums of whole runs of hours, and a late row inside a run spoiled that.

**Fix.** **Only in part.** The site now makes up to 256 further tries, each of which may also take about 78 single rows out of the runs (`protocol/src/holding/checksum.rs`).
That finds one late row among thousands, and a handful in a stay of a few days. A false match stays as unlikely as in the first try.

**Test.** `long_stays_are_recognised_although_late_rows_have_filled_some_gaps` in `protocol/src/holding/tests.rs`.
`a_long_stay_is_recognised_although_late_rows_have_filled_all_gaps` shows what is left, and is expected to fail.

**Cost.** A load takes a few milliseconds more for each long-staying patient whose records are still missing. No format changed.

**What remains.** Many late rows, scattered over a long stay, are still not recognised. There are more than 2^128 ways to choose 50 late rows among 600, so some choice matches a 128-bit
checksum by chance, and a search that always succeeded would prove nothing. A cure needs a note in the ledger that grows with the stay, and its size would tell the hubs how long that is.
The error is on the safe side, and an operator can [write the records off](../docs/guides/runbooks.md#send-lost-records-again).
