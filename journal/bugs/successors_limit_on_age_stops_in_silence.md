# A successor's limit on age stopped in silence

**Found by** an independent test of [a stay's aliases](../decisions/a-stays-aliases.md). No release had this bug.

**How it showed.** A successor without the old secret erased no due stay, named no trouble, and wrote a request to its trail every five seconds.

**The cause.** One stay that needed the secret had the whole batch refused, and the refusal was taken for a passing fault.

**The fix.** Such stays are taken out of a batch before it is asked for. The others leave, and the status names what is lacking.

**The cost.** Each batch of a successor asks the hub one more question. Stays that wait for the hubs' upgrade are tried every ten minutes.

**The test.** `test_a_limit_on_age_says_which_secret_it_lacks_and_erases_the_stays_that_need_none` in `tests/test_stay_erasure.py`.
