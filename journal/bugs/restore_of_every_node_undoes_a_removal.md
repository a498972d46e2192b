# A restore of every node undoes a removal

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of restores, as a lead. We reproduced it on real processes.

**How it showed.** A hospital was removed. Every node was then restored from an earlier backup and rebooted, with its audit trail kept. The ledger did not halt, and the hospital was a member again.

**The cause.** The signed membership was only in the ledger and the recovery logs. The trail has proposals and approvals, but does not say which were carried out.

**What was tried.** In 4227b80b, each site kept the signed configuration beside its trail, and took a later removal from it at its start. The hubs halted, and reinstated the membership.
But a removed hospital's trail is never compared with the ledger. So [its erasures were lost](kept_removal_silences_the_removed_hospitals_trail.md), and [a stranger was erased](kept_removal_drops_a_withdrawal_and_erases_a_stranger.md). The copy was also missing from the mirror, and an older backup of it could overwrite later decisions.

**Why we undid it.** A hospital can be removed again, though it gets the model meanwhile. A wrong erasure is for good. A right fix must hear that hospital's trail before the removal returns, without letting it keep the others waiting.

**What else is left.** The other decisions since the backup are lost in the same way. By reading, a restored hospital's trail also goes unheard if its removal survives at another node, and its requests do not. We have not run that.

**The test.** [Its script](../../tests/known_bugs/fixed/restore_of_every_node_undoes_a_removal.py) was an expected failure until the fix. It replaces the test of the undone fix.
