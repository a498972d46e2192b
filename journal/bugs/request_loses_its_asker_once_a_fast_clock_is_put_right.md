# A request lost its asker once a fast clock was put right

**Found by.** An outside test of the fix for [a repeat's case](export_gives_a_lost_request_the_case_of_its_repeat.md). Release 0718e156 has it too.

**How it showed.** A site whose clock was ten minutes fast took a request, and was restarted with the right time. The status then had no asker and no case, and the trail got a false `request_recovered`.

**The cause.** A request counts as a repeat if it was made in a run that began after its acceptance. Only times told a request's run, and this one was dated after the new run's start.

**The fix.** A run begins after every earlier line of the trail, whatever the clock says.

**The test.** `a_request_stays_the_cause_once_a_fast_clock_is_put_right` in the office's tests.

**What it costs.** Until the clock has caught up with the wrong time, only a gap in the trail shows that a request repeats a lost one.
