# The console called an edited list the same as the draft

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** An approver replaced her list while its comparison was under way. The verdict on the old list appeared under the new one.

**The cause.** The comparison did not look for edits after the answer had come.

**The fix.** An answer is dropped if the form has changed since the question.

**The test.** `test_a_long_list_is_a_draft_until_a_second_person_approves_it` in `tests/test_console.py`. It failed before the fix.
