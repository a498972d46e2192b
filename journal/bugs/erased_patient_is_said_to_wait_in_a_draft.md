# An erased patient was said to wait in a draft

**Found by.** An outside test of the console.

**How it showed.** A patient was erased directly while a list or a batch with her waited. A search said both "Erased" and "This patient waits in a draft", and the page on age still counted her stays as held.

**Cause.** Both read only the draft, which does not change.

**Fix.** A search names a list only for an identifier or a stay that is not erased. The page and `tamsin retention` count the waiting stays that the site still has (`stays_waiting`).

**Test.** `test_a_patient_who_was_erased_directly_waits_in_no_list_or_batch` in `tests/test_console_accounts.py`.
