# An id without its spaces missed records that were stored with them

**How it showed.** An earlier release stored `A5  `. After the upgrade such ids are refused, so the export was mended, and `A5` was loaded. Erasing `A5` was complete, and the rows of `A5  ` were still held.
Likewise `tamsin link` drops the spaces of a cell, so an index with the very bytes that were loaded did not link those records.

**Cause.** A site keeps only keyed hashes of ids, so it cannot find which of them had spaces, or what they would be without.

**Fix.** When an id is previewed, erased, linked or first loaded, the site hashes about 250 other spellings of it, and asks the hub which it knows (`crates/site/src/padding.rs`). It links the id to those.
From there the usual rules apply, so a preview shows them, a certificate covers them, and a patient who was erased with spaces is not loaded without.
`padded_id_width` in `site.toml` bounds the spellings. `tamsin init` writes 0, an invitation passes it on, and the file of an earlier release, which lacks it, means 128.

**Test.** `identifiers::erasing_an_id_reaches_the_records_that_were_stored_with_spaces_around_it` and the one after it, in the federation tests. It was also tried on a folder that 9c4fe45 had written.

**Cost.** None in a new federation. In an upgraded one, each such id costs about 4 kB to the hub, and each hundred one more round trip. In a test build on a busy machine, accepting one erasure took 6 to 30 ms
in place of 3, 5,000 took 2.6 s in place of 0.07, and loading 20,000 new patients 14 s in place of 0.4. A preview can now leave a link in the ledger.
A load that needs such a link is refused whenever the link is: with 503 while no other hospital is up to save it, and with 422 if the person has 64 identifiers already. [An erasure goes on](padded_spelling_holds_up_an_erasure.md).

**What no fix can do.** Odd mixtures of padding, and links from before the upgrade, [cannot be searched](../reviews/limits-without-a-fix.md#an-id-was-stored-with-padding-that-nobody-tries). Nor can a roster that a recovery has left out, until its hospital is back.
