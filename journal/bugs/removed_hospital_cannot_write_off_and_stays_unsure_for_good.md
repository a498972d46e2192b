# A removed hospital could not write off, and stayed unsure for good

**Found by** an independent test of the operator's tools at 06b20d1d.

**How it showed.** A hospital lost its disk while the hub was restored, and was removed after the recovery. Its `tamsin missing --write-off-all` got 403. Every later erasure named it as unsure, so `tamsin erase` and `tamsin verify` exited with 4.

**The cause.** A write-off went the way of a load, which the hubs refuse a removed hospital. So it never reached the call that ends an unknown loss.

**The fix.** A removed hospital notes a patient's write-off on its own disk only, and from then on trusts that note over the ledger's older checksum. The end of an unknown loss goes to the ledger, as before. The roster does not change, so erasures of those patients still wait for the hospital.

**What else was weighed.** Ending only the unknown loss would leave `records_missing` true for good. Letting the hubs take the checksums would let a removed hospital add to the ledger at will.

**The cost.** If such a hospital empties its `data/` again, or restores an older one, it must write off again.

**The test.** [Its script](../../tests/known_bugs/fixed/removed_hospital_cannot_write_off_and_stays_unsure_for_good.py), which failed before the fix.
