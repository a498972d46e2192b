# A folder on a disk of its own failed the audit

**Found by** an outside test of the operator's tools.

**How it showed.** With a `lost+found` in `data/office`, as every ext4 disk has, an honest site failed its audit. With one in `data/records`, the site did not start.

**The cause.** The runbook allows a folder its own disk, but only the top of `data/` and of the mirror were expected to have that folder.

**The fix.** The store and the backup pass over it in every folder. The audit allows it one level down too, and still fails on anything that it can read in there.

**The test** is `test_folders_on_disks_of_their_own_are_served_audited_and_backed_up`. It makes the folders by hand.
