# After a recovery, any key passed for a former secret

**Found by** an independent test of the fixes for stays and losses.

**How it showed.** A successor had the wrong key in `former-secrets/`, and rightly took no records. After the ledger was lost and recovered, it stored a stay that its predecessor had erased.

**The cause.** A key is checked against one of the predecessor's sealed checksums, and a removed hospital gave none back. Without one, whichever key was left passed.

**The fix.** A key that cannot be checked does not count until the operator has answered for it in `lost_former_secrets`. The keys in the folder are used all the same.

**What else was weighed.** The site could remember a key that it has checked, and spare the operator this step. That was not built.

**The cost, and what is left.** A removed hospital that runs now gives its checksums back, by a fix of another bug. After a recovery without it, a successor whose predecessor erased single stays takes no records until it returns or that setting is made.

**The test.** The end of `test_a_successor_takes_records_only_once_it_can_keep_the_stay_out` in `tests/test_stay_erasure.py`.
