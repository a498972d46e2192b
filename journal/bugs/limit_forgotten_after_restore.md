# One person passed their limit just after `data/` was restored

**Who found it.** A tester of the clients and connectors.

**How it showed.** With `[approval] above = 100` and no mirror, one person erased 100 patients. The site was then started on an emptied or restored `data/`.
Her request for another 100, which her client was retrying, was accepted in about half the tries. A moment later even one more id needed a second person.

**Cause.** The limit counts a person's requests in the audit trail, and the site judged the request before it had [taken the trail back](lone_disk_takes_the_trail.md) from the ledger.
The list of erasures, their export, the preview, the search by patient id and the printed certificate did not wait either, and so lacked references and names.
The routes that did wait gave up after three seconds, and then answered from what they had.

**Fix.** All of these call `Deposits::ensure_fetched`, which waits for the first fetch since the site started. If no hub answers, or the fetch takes over ten seconds, the answer is 503 and the fetch goes on.
Only the hubs are asked, so no other member needs to be connected. A request to erase waits only at a site that has a limit, where it already had to ask the hubs for its review.

**Test.** `test_the_first_answers_from_an_emptied_disk_know_the_earlier_requests` in `tests/test_office.py` failed without the fix.

**Cost.** Just after a start, these routes wait for one more question to the hubs. After the loss of a very long trail they answer 503 until it is back.

**What it does not cover.** If the trail's own disk cannot be written, a request to erase is judged by what the site has, because a broken disk must keep no patient in the model. It is not acknowledged.
At first every route went on like that, [which was a bug](nearly_full_restore_revives_cancelled_list.md).
Requests that neither a mirror nor the ledger has kept cannot be counted, and the trail marks a gap for them.
