# An older backup of a trail overwrote later decisions

**Found by.** An independent test of the fixes in 4227b80b.

**The fault.** Each site kept a copy of the signed configuration beside its trail, so that a removal would outlast a restore. An older backup of that copy could overwrite the later decisions in it.

**What became of it.** In 7561bbea we undid that change for worse faults, so there is no such copy any more. That does not save the decisions: [a restore of every node undoes them](restore_of_every_node_undoes_a_removal.md), which is an open bug.

**The test.** It has none of its own. [The open bug's script](../../tests/known_bugs/fixed/restore_of_every_node_undoes_a_removal.py) was an expected failure until the fix.
