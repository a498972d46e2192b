# A search by patient missed her stays

**How it showed.** An independent test of the privacy office's work found it. One of a patient's stays was erased, and two waited in a draft. A search by her id found neither.

**Cause.** The search looked only for her own pseudonym.

**Fix.** It also looks for stays in the range of ids that begin like hers, in the ledger and in the waiting lists.

**What else was weighed.** The trail has those ids too, but only at the site that took the request, and only while it is whole.

**Cost.** A search asks the hub one or two more questions.

**Tests.** `test_a_search_by_patient_finds_the_requests_and_drafts_of_her_stays` in `tests/test_second_person.py`.
