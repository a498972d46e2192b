# A draft that another hospital approved lacked its case

**Found by.** An outside test of the console.

**How it showed.** A patient was erased under a case at site-1, and site-2 approved the draft of her second chart. At site-1 that erasure's reference was "not known", and the case's search and the month's file lacked it.

**Cause.** A reference lies only in the trail of the site that took the request, and that site's trail has no line for another's approval.

**Fix.** The hub's status of an erasure names the person's first request, if an earlier one made it. A site that took that request shows its reference. A case's search also follows its patients' links to such erasures. No reference leaves its hospital.

**Cost.** A search by case asks for a preview of its patients as well.

**Test.** `test_a_draft_that_another_hospital_approves_has_the_case_where_it_began` in `tests/test_console_accounts.py`.
