# One kind of notice delayed or silenced the others

**Found by** two outside tests of clients.

**How it showed.** With a receiver that hung, a notice was tried again 75 to 120 s after its last try, where a minute is promised. With a receiver that answered 502 to `erasure.at_risk` alone, no completion was announced at all.

**The cause.** The five kinds took turns in one loop with one pause, and a busy answer ended the round, which always began with the same kind.

**The fix.** Each kind has a loop and a pause of its own, counted from the start of its last try. They share only the bookmarks' file and a `Retry-After`. The code for taking turns is deleted.

We first meant to count the one pause from the start of the round. But a kind's place in the round moves by up to a minute when the kinds before it begin to hang, so that could still leave two minutes between tries.

**The test** is `a_notice_that_hangs_holds_up_no_other_kind` in `tests/test_webhook_receivers.py`.

**What it costs.** A receiver can get up to five notices at once.

**The fix bred a bug.** At first a notice was made before the wait for a `Retry-After`, so an outside test got `erasure.at_risk` 20 s after that erasure was complete. The wait now comes first. `a_notice_that_has_waited_tells_of_the_present` shows it.
