# The console's review was silent on a chart that would wait in a draft

**Found by.** An outside test of the console.

**How it showed.** A patient's national number was also on a chart without a date of birth. The review said nothing of it, and her request then stayed open.

**Cause.** A preview listed what a request would erase and the drafts that existed, but not the drafts that the request itself would make.

**Fix.** A preview now counts those charts (`would_wait`), and the review shows them above the button that erases.

**Test.** `test_a_review_says_that_a_chart_without_a_date_of_birth_will_wait_in_a_draft` in `tests/test_console_accounts.py`.
