# A site without a mirror loses references and drafts with its disk (open)

**How it shows.** After `data/` is lost, the trail has a `gap`. The erasures are all there, but without their references and who asked, and lists that waited for approval are gone.

**Cause.** These had one copy, since they must not leave the hospital.

**Why it is open.** No change at the site can bring back its only copy. The ways out are to keep sealed copies at other hospitals, which ends the promise that they stay at home,
or to refuse references at a site that has no mirror. Neither was tried.

**Meanwhile.** A mirror prevents the loss, and [a restore](../docs/guides/runbooks.md#back-up-and-restore) brings back all that any backup has.

**Test.** `test_a_site_without_a_mirror_keeps_a_reference_when_it_loses_its_disk` in `tests/test_disks.py`, which is expected to fail.
