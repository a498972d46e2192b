# A padded stay outlived its erasure at the predecessor

**Found by** an independent test of [a stay's aliases](../decisions/a-stays-aliases.md).

**How it showed.** Under d5d8d780, an old site and its successor stored a stay under a padded id. Its erasure by the bare id completed, and the old site kept it.

**The cause.** The aliases were made only from the request's spelling.

**The fix.** They are also made from the padding under which the successor has the stay.

**The test.** `a_stay_that_is_stored_with_padding_has_that_padding_at_the_predecessor` in `crates/unlearn`.
