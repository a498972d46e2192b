# A resent restoration erased a stranger whose link was withdrawn again

**Found by.** An independent test of restores.

**How it showed.** A withdrawn link was restored and withdrawn again after the backup. After a restore, an officer sent both calls again, and the first erased the stranger.

**The cause.** The trail's withdrawal left no doubt on a pair that the ledger already had as withdrawn.

**The fix.** It now leaves that doubt, so the restoration leads to a draft.

**The test.** [Its script](../../tests/known_bugs/fixed/resent_restoration_erases_a_stranger_whose_link_was_withdrawn_again.py), which failed before the fix.
