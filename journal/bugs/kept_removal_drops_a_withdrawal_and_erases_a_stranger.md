# A kept removal dropped a withdrawal, and a stranger was erased

**Found by.** An independent test of the fixes in 4227b80b.

**How it showed.** A hospital withdrew a mistaken link, and was removed. Every node was restored from before both. A later erasure followed that link.

**The cause.** Only that hospital's trail had the withdrawal, and the removal returned before it was shown.

**The fix.** We [undid that change](restore_of_every_node_undoes_a_removal.md).

**The test.** [Its script](../../tests/known_bugs/fixed/kept_removal_drops_a_withdrawal_and_erases_a_stranger.py) was seen to fail without the fix.
