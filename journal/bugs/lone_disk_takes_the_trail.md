# A site without a mirror lost references and drafts with its disk

**How it showed.** After `data/` was lost, the trail had a `gap`. The erasures were all there, but without their references and who asked, and lists that waited for approval were gone.

**Cause.** These had one copy, since nobody outside the hospital may read them.

**Fix.** Such a site now *deposits* its trail's events in the ledger, encrypted with its `secret.key` and padded (`api/src/deposits.rs`, `office/src/deposits.rs`). Each deposit names the one before,
so a hub remembers only a site's last, with a hash of the ids that are covered. A site whose own ids give another hash takes back what it lacks before it looks for a gap, and works out again
who asked first and how far each list has come. It deposits anew whatever a ledger has lost. A request's 202 and a draft's 409 wait for the deposit, for three seconds at most.

**Test.** `office::a_site_without_a_mirror_takes_its_trail_back_from_the_ledger` in the federation tests, and `test_a_site_without_a_mirror_keeps_a_reference_when_it_loses_its_disk` in `tests/test_disks.py`.
The tests of gaps now give their site a mirror, and lose that too. [A second reader](../reviews/second-attack-on-disks.md) found and mended three faults in the first version.

**Cost.** Each deposit is a ledger write of at least a kilobyte, beside the request's own. It counts against a quota of its own, as large as the site's other one, with 16 bytes for each identifier that was requested or previewed.
Hubs learn the size of the events to the kilobyte, and keep them for good, so whoever has the ledger and a site's `secret.key` can read its trail. A site with a mirror deposits nothing, and pays none of this.
The ledger has a new kind of event, and the formats of the wire and of snapshots changed. The first start deposits the trail so far.

**What has one copy for a while.** Events that no hub has taken yet, as while the hubs are away or the deposits' quota is used up, and those of a removed hospital. The site does not refuse erasures for that.
