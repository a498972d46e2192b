# The status was green while every request was refused

**Found by.** An independent test of the operator's tools.

**How it showed.** Two of four hospitals were down, and one of them was removed. Requests got 503, but `tamsin status` exited with 0 and the alert ended.

**The cause.** Replies waited for the former keepers, and the report named only the new ones.

**The fix.** While too few of the former keepers are sound to end a handover, the status and the metrics report those.

**The test.** `while_a_handover_is_stuck_the_status_names_the_former_keepers_that_could_end_it`.
