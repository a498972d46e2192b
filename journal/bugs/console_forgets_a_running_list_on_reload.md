# The console forgot a running list when the page was reloaded

**Found by.** An outside test of the console.

**How it showed.** A reload during a long list gave an empty form.

**Cause.** All that the page knew of the list was in the tab's memory, which is right for the patients' ids.

**Fix.** The tab's history keeps the list's id, which names no patient, and the page follows the list or its draft by that. The reply to a request for several patients has the list's address in its `Location` header. A field in its body would have changed what programs compare.
Our first version still gave an empty form, because the sign-in cleared the history's state while it tidied the address.

**Test.** `test_a_reloaded_page_goes_on_following_its_list` in `tests/test_console_accounts.py`.
