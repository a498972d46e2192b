# A lost reply hid what a registry's list had changed

**Found by.** An independent test of clients and connectors.

**How it showed.** The command tried again by itself, and said that nobody had joined or left.

**Cause.** Each try reported only its own difference.

**Fix.** The reply has `last_change`, which the trail adds up over all tries. The command and the console show it when it differs from this try's counts.

**What else was weighed.** A key for each attempt would not outlast a restart without a new field in the trail.

**Cost.** None.

**Test.** `test_a_list_that_is_sent_again_says_what_the_first_try_did_and_keeps_no_listed_id`. The finder's script passes. The test was not run without the fix.
