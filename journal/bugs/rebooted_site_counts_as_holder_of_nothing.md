# A rebooted site counted as the holder of a patient whom it never stored

**Found by.** An outside test of lists. It was filed as a limit, and is now fixed for the case that it showed.

**How it showed.** A site rebooted while a patient's first load waited for the keepers. Her erasure said `erased` and named that site, though nobody ever had a record of her.

**Cause.** The site's disk is the same as that of a site which did store her and was then put back to a snapshot, so [the site cannot know](../decisions/where-nothing-stored-is-kept.md). We had stopped there. But the leader can know, since a site writes nothing until the leader has answered its `CheckLoad`.

**Fix.** If a connection ends while that answer is still held back, the leader remembers the load's new patients (`hub-rules/src/leader/cut_off_loads.rs`). The next welcome lists them, in the field that already reminds a site of its lost claims, and the site attests that it stored nothing.
The leader forgets them as soon as the site makes any further try, or its roster or the epoch changes. Any sign of records at the site still overrules the welcome.

**What else was weighed.** A site could sign "I found nothing, and cannot tell", and the erasure could end as `not_found` with that site unsure. That claim would need receipts of its own, or a lost ledger would change the outcome, and it says less than the leader knows. It was not built.

**What is left.** The erasure still says `erased` if the leader has changed as well, or if the reboot falls in the moment between the answer and the write. [A script](../../tests/known_bugs/ledger/rebooted_site_counts_as_holder_of_nothing.py) shows the first.

**Tests.** [The finder's case](../../tests/known_bugs/fixed/rebooted_site_is_told_that_it_stored_nothing.py) on real processes, and the last two in `crates/hub-rules/tests/leader/unwritten.rs`. The simulator's unchanged judge checks every such claim against the loads that were let through.
