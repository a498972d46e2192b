# Spaces after an encounter's id brought an erased stay back

**Found by** an independent test of the clients and connectors.

**How it showed.** An extract from a column of fixed width had spaces after its encounter ids. The erased stay was stored again, and every other stay twice. Asking for its erasure again said `complete`, since the reader of lists drops such spaces.

**The cause.** A stay's key was a hash of the id's very bytes.

**The fix.** Padding is no part of an `Encounter`. One place, `unlearn/src/spellings.rs`, finds the key for loads and erasures. For frames of earlier releases and for erased stays it also tries each padding up to 255 characters. So a padded stay is neither stored twice nor missed by its erasure.
An erased id of three digits or more is also kept out with other leading zeros, or in all capitals or none.

**What else was weighed.** Refusing padded ids, as for patients, would stop every feed that has always sent them. Its mended extract would then have stored each stay a second time.

**The cost, and what is left.** A new stay of such a patient costs about 500 hashes. An erasure that finds two copies has two receipts. If a patient's padded stays of an earlier release are lost, they end the alarm only if they are [sent again as they were spelt](padded_feed_cannot_end_records_missing_after_upgrade.md).

**The test.** `test_no_spelling_brings_an_erased_stay_back` and `a_stay_that_an_earlier_release_stored_with_padding_is_found_by_any_spelling`.
