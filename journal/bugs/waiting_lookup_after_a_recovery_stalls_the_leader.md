# A waiting lookup after a recovery stalled the leader

**Found by.** An independent test of [the fix that caused it](lookup_waits_for_an_erasure_that_is_complete.md).

**How it showed.** One lookup of 10,000 linked identifiers held the leader for 2 s.

**The cause.** To tell whether the wait was over, the hub built a whole status for each identifier whose completion had come back from a lost ledger.

**The fix.** Since a4fcaf60, the stage follows from the completion alone.

**The test.** The finder's script times a lookup, so we ran it again by hand, and did not keep it.
