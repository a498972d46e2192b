# A lookup waited for an erasure that was complete

**Who found it.** The check of promises with seed 201001, in an independent test of the core.

**How it showed.** After a recovery that left a hospital out, an erasure still said `complete`. Yet a lookup with `?wait=complete` was held for 30 s, against promise 81. Release d5d8d780 does that too.

**The cause.** The wait went by the steps that the new ledger had proved again, and the reply also by those that had come back from the lost one.

**The fix.** The hub waits for the stage that the reply will report.

**It was too costly at first.** The hub built a whole status for each identifier with a lost completion. An independent test of the fix then held the leader for 2 s with one lookup of 10,000 linked identifiers.
The stage now follows from the completion alone. That test's script times a lookup, so we ran it again by hand, and did not keep it.

**The test.** [The finder's script](../../tests/known_bugs/fixed/lookup_waits_for_an_erasure_that_is_complete.py), which fails with 50c21acd.
