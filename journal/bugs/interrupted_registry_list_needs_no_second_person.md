# The rest of an interrupted list needed no second person

**How it showed.** An independent test of the fixes for the privacy office found it. Under a limit of 50,000, a site was killed while it took a registry's list of 50,003. The same file, sent again, erased 50,000 patients at once.

**Cause.** The part that the first try had drafted counted as listed and used none of the limit, and the rest was ruled on by itself.

**Fix.** If a registry's last list was not taken whole and any of its drafts waits, the newcomers of the next list wait too.

**What else was weighed.** Counting every waiting draft of a registry would hold up the few newcomers of each later list behind one old draft.

**Cost.** A small list that is interrupted while an older draft of its registry waits becomes a draft too.

**A lead of the same test.** A patient returned in a draft, left, and returned again by a small list. Cancelling the draft then showed her as departed. A request for her now takes her out of the registry's record of earlier drafts.

**Tests.** `the_rest_of_a_list_whose_first_part_waits_is_not_ruled_on_alone` in `office/src/tests.rs` checks the rule, since no ordinary test can kill a site between two parts. The lead has `test_a_cancelled_draft_makes_no_departure_of_a_patient_who_has_since_returned` in `tests/test_second_person.py`.
