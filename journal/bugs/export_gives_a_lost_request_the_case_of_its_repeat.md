# The export gave a lost request the case of its repeat

**Found by.** An outside test of the operator's tools.

**How it showed.** A site and the hub were restored to before a request, and the officer repeated it during the recovery. For under a second afterwards, the export showed the first request's time with the repeat's case.

**The cause.** `cause_of` took the only line that the trail had, until the task that follows the ledger had written `request_recovered`. Statuses and certificates had the same race.

**The fix.** That task calls a request a repeat if it was made in a run that began after the ledger's acceptance. `cause_of` now applies the same rule itself, so it needs no line.
We did not make the export wait for the task, since every status would then have needed another round trip too.

**That bred a bug.** It compared old requests by the clocks' present difference, so a request lost its asker once a fast clock was put right. An outside test found that. The rule now takes the largest difference that the run has seen.
The same test found [an older bug](request_loses_its_asker_once_a_fast_clock_is_put_right.md) of that kind.

**The tests.** `a_repeat_does_not_stand_in_for_a_lost_request_that_the_ledger_shows_only_after_a_restart` in the office's tests forces the order. [The script](../../tests/known_bugs/fixed/export_gives_a_lost_request_the_case_of_its_repeat.py) failed before the fix, and passes with it.

**What it costs.** If a site's clock is ahead, a request from just before its restart can be shown without its case until the site has heard the hub's time.
