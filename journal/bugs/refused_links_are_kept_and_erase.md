# A refused request kept its first links

This is fixed: [a long request is one entry](../decisions/a-long-request-is-one-entry.md).

**How it showed.** An independent test of the journal's and the documents' own admissions found it. A request of 12,002 rows got 422 for its last. An erasure then followed the link in its first.

**Cause.** The site cut a request into calls of 10,000 links, each judged and written by itself. Charts and withdrawals were cut alike.

**Fix.** A request goes to the leader as one call, which the leader takes whole or not at all. The code that cut it up is gone. `tamsin link` and the Python client send one request whenever a list fits one. Of a longer list they check every id first, but a row that only the hubs can refuse still leaves the earlier requests standing.

A request whose lists have over 50,000 pairs of ids still goes in parts, since its 50,000 ids can make 1.6 million pairs. The site first has the leader rehearse all of it (`protocol/src/hub/rehearsing.rs`).
The leader joins each id only to the first of its list, which gives the same persons, and then tries the real rule on the rows of those that are too large. So a row that stays withdrawn refuses nothing. A withdrawal is searched for erased ids.

**What else was weighed.** Refusing such requests with 413 was tried first, and broke programs that send 12,500 people with four ids each, which the documents allow.

**Cost.** The leader may spend five times as long on one call. A request in parts takes one more call.

**What is left.** Another link or erasure can come between the rehearsal and a later part, as a script shows. Holding those back would let a feed delay erasures. The rehearsal also does not count the lists on each pair, tries only 50,000 pairs of the large persons, and is skipped under a hub of d5d8d780.
In these cases the reply is 409, with the number of rows that stand.

**Tests.** `test_a_refused_request_keeps_none_of_its_links` in `tests/test_whole_calls.py`. It fails on the last release. All four cases of `test_nor_does_one_that_needs_several_writes` were seen to fail without the rehearsal.
