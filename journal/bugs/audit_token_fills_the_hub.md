# A token that may only read filled a hub's disk

**Who found it.** An independent test of access and stress.

**How it showed.** A token with the role `audit` asked for the placements of 50,000 ids again and again. Each call put 0.8 MB into the trail and the ledger for good, and after 420 calls a hub's disk of 300 MB was full.

**The cause.** Look-ups are recorded with all their patients, and nothing limited them.

**The fix.** The office counts what each caller adds to the trail. Somebody who has only the role `audit` may add 32 MB a day, which is two million patients, and is refused the office's routes while over that. The check is at admission, so it covers routes that are added later, and the count is made where events are written, so hanging up does not avoid it.

**What else was weighed.** Recording only a count past some limit would answer look-ups that the trail cannot account for. The role `erase` gets no such limit, since it can write to the ledger anyway, within its hospital's quota, and a refusal could hold up an erasure.

**What it costs.** An auditor who passes the limit waits. The count is in memory, so a restart of the site gives a new day's allowance. The status and the metrics are never refused.

**The test.** `test_a_token_that_may_only_read_cannot_look_up_without_end` in `tests/test_bounds.py`, and the test in `crates/office/src/spending.rs`.
