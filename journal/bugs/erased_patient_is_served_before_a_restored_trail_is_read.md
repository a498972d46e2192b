# An erased patient was served before a restored trail was read

**Found by** an independent test of the operator's tools at 06b20d1d.

**How it showed.** Every node was rebooted and restored from a backup that was older than an erasure. Until the holder had compared its trail with the ledger, every site answered with the version that saw the patient, and the holder placed her.

**The cause.** The comparison runs beside the session, and only links waited for it.

**The fix.** A site that starts on a restored folder with a trail does not count as caught up until it has asked for that trail's lost erasures again. Until then it takes no lease, places nobody and contributes nothing. Restored hubs have no earlier contribution of it, so the other sites serve without its part. An ordinary restart or reboot does not wait.

**What failed.** At first the site offered its old contribution when the wait ended. In 4 of 10 runs another site then gave up to 4 risks from the old version. The site now offers only what it has trained since. The wait also delayed a site's word that it holds no unexplained patient, so an erasure named a sound hospital as unsure. That word no longer waits for the trail.

**What else was weighed.** The hubs could withhold all leases until each restored site has caught up. One site with a full disk would then stop every hospital's predictions.

**What is left.** The wait also ends when a comparison fails that was begun in session with the hubs. Otherwise a full disk, or keepers that are down, would stop a site that was restored beside a sound ledger for as long as they last. If the ledger has gone back too, the patient is then served until a comparison succeeds. No script shows that.

**The cost.** A restored site serves later, by the time that it takes to go through its trail and the ledger's erasures.

**The test.** [Its script](../../tests/known_bugs/fixed/erased_patient_is_served_before_a_restored_trail_is_read.py), which failed before the fix.
