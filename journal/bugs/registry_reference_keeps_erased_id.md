# A registry's reference could keep an erased patient's id

**Found by.** An independent test of access and stress.

**How it showed.** A reference quoted an id of both the last list and this one, and was kept for good.

**Cause.** It was checked only against the new ids.

**Fix.** It is checked against each id while the list is read.

**Cost.** A reference with a long number is likelier to be refused.

**Test.** `test_a_list_that_is_sent_again_says_what_the_first_try_did_and_keeps_no_listed_id`. The finder's script passes. The test was not run without the fix.
