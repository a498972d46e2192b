# A removed holder keeps an erased patient after a restore of every node

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of the fixes to restores, at 10bef0c2.

**How it showed.** A removed hospital held an erased patient again, although its trail proved the erasure. Only the asker's `requests_lost` showed the loss.

**The cause.** A removed hospital may ask for no erasure, so it does not read those lines.

**What was weighed.** It could purge such patients without the ledger's order. No other purge works that way, and we have not built it.

**The test.** [Its script](../../tests/known_bugs/fixed/removed_holder_keeps_an_erased_patient_after_a_restore_of_every_node.py) was an expected failure until the fix.
