# The console took an unchecked list that matches nobody

**Found by.** An outside test of the console.

**How it showed.** With "I have checked the ids" unticked, the list was taken all the same. The mended list was then called the wrong file. A registry that was made by such a mistake stayed in trouble even after its draft was cancelled.

**Cause.** The box only silenced the alarm. The guard against a wrong file counted every id that had left the list, including those that never matched. And only a later list ended the trouble.

**Fix.** The console sends such a list only once the box is ticked. Programs' lists are still taken, [as decided before](../decisions/a-list-says-whom-it-found.md). While a registry is in that trouble, a list is a wrong file only if it drops over ten ids that a hospital has held.
The trouble ends when a cancellation takes the ids that showed it off the list.

**Tests.** `test_the_console_says_that_a_list_matches_nobody` and `test_a_mended_list_is_no_wrong_file_but_one_that_drops_real_patients_still_is` in `tests/test_misleading_lists.py`, and `test_a_mistaken_registrys_trouble_ends_with_its_draft` in `tests/test_console_accounts.py`.
