# "Send for approval" erased at once

**Found by.** An independent trial of the console in a browser.

**How it showed.** An officer's limit eased between her review and her click.

**Cause.** The button sent an ordinary request, and the site judged it afresh.

**Fix.** The button sends `draft_only`, for patients and for stays.

**What else was weighed.** Asking again just before the click would only have narrowed the race.

**Cost.** None.

**Test.** `test_send_for_approval_makes_a_draft_even_if_the_limit_has_eased`, in a browser. It was not run without the fix.
