# A site that was paused during an erasure answered without its own trees

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** The hubs had emptied the paused holder's slot. When it woke, it served that version from the others' base until its next offer was published.

**The cause.** Only hospitals with a report in the version counted, so the site's own passed for an unreachable one, which is not awaited.

**The fix.** A site's own hospital always counts. If the version goes without it, all its members are lacking.

**The test** is `a_site_that_was_paused_during_an_erasure_never_answers_without_its_trees` in `crates/tamsin/tests/federation/worth.rs`.

**The cost.** A site that starts or wakes refuses until its own offer is in a version, if its members can matter.
