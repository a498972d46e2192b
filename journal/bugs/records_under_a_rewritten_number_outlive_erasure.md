# Records under a rewritten number outlived their patient's erasure

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** 6881317d had stored one hospital's records of patient 412345 as `412345.0`. After the upgrade the erasure of 412345 completed, and that hospital kept them.

**The cause.** A site looked for an earlier release's padded spellings of an id, and not for its rewritten numbers.

**The fix.** A request to erase, and its preview, also link the id to each rewriting that has kept all its digits, if the ledger knows it and it is not erased.

**The second fix.** Links and charts now make those links too, so an erasure reaches the rewriting of a linked id. A load makes them for ids that are erased, which mends an erasure from before the upgrade.
But d5d8d780 told operators to erase `412345.0` as written and to load the real number, and a link would then erase that patient. So other loads make no link, and a request that names only the rewriting gets 422 while the two are linked.

**What else was weighed.** A link that leads one way would be an exception in every rule for drafts. The site could withdraw the link by itself, but a mere preview would then part the two for good.

**The cost, and what is left.** In an upgraded federation, erasing, linking or first loading a number costs one more question to the hubs, until `rewritten_ids = false` is set. [Some spellings are still missed](records_under_an_untried_spelling_outlive_erasure.md).

**The tests.** The first five in `tests/test_earlier_records.py`. The three of the second fix were seen to fail.
