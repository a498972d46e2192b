# A holder's trail lost an erasure that a recovered ledger could not repeat

**Found by** an independent test of the operator's tools at 06b20d1d.

**How it showed.** A hospital loaded and erased a patient after its backup, and was restored while the ledger was lost. Later it lost `data/` alone, and the trail that it took back from the ledger lacked that line `patients_erased`.

**The cause.** Such lines are not deposited, since the ledger is expected to repeat them. The recovered ledger no longer knew that the hospital had held her.

**The fix.** When a restored site gives its roster back to a ledger that has lost it, it adds the patients whom those lines name. The ledger then gets the same erased patients as from a disk that had not gone back.

**What else was weighed.** Depositing those lines would change what a mark counts, and earlier releases' marks do not count them.

**What is left.** A removed hospital adds nobody. Nor does a trail that is merged only after the site has given its roster back.

**The cost.** A restored site briefly needs 16 bytes of memory for each erased patient of its trail.

**The test.** [Its script](../../tests/known_bugs/fixed/holders_trail_loses_an_erasure_that_a_recovered_ledger_cannot_repeat.py), which failed before the fix.
