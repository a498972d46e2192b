# `records_missing` stayed true after a full resend

**How it showed.** A site lost its disk and was sent every row again. One long stay with gaps had gained a late row, and the site went on saying that records were missing.

**Cause.** The ledger keeps a checksum of the lost rows. Past 88 rows, the site looked for it only among sums of whole runs of hours, and a late row inside a run spoiled that.

**Fix.** **Only in part.** The site now makes up to 256 further tries, each of which may also take about 78 single rows out of the runs (`protocol/src/holding/checksum.rs`).
That finds one late row among thousands, and a handful in a stay of a few days. A false match stays as unlikely as in the first try.

**Test.** `long_stays_are_recognised_although_late_rows_have_filled_some_gaps` in `protocol/src/holding/tests.rs`.
`a_long_stay_is_recognised_although_late_rows_have_filled_all_gaps` shows what is left, and is expected to fail.

**Cost.** A load takes a few milliseconds more for each long-staying patient whose records are still missing. No format changed.

**What remains, and why it has no fix.** Many late rows, scattered over a long stay, are still not recognised. Suppose that some note let a site tell, of every resend, whether it has all the lost rows.
Then sending every hour of the stay but one would show whether that hour was lost, and so the note would spell out which hours the stay had. That takes a bit for each hour, whatever the encoding or the search.
A note of 128 bits can therefore not do it for 600 hours: some choice of late rows matches it by chance.

Here are two pasts that look alike. In each, 550 hours of a stay of 600 are lost, and the resend has every hour but the 50th. In the first past the 50th was one of the gaps, and nothing is missing. In the second it was among the lost rows.
Each past has over 2^240 choices of gaps, and there are only 2^128 sums, so nearly every note fits both.

So the note must grow with the stay. With the site's disk gone it must lie elsewhere, where its size tells how long the stay was, which [hubs must not learn](../../docs/security.md#what-each-party-can-learn-and-forge).
Padding every note to the 250,000 records that a patient may have would take over 30 kB for each patient in each load, in place of 51 bytes, and a day's quota would end after some 6,000 patients.
Any smaller size only moves the limit.

The error is on the safe side, and an operator can [write the records off](../../docs/guides/runbooks.md#send-lost-records-again).
