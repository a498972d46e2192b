# A recovery gave a complete erasure a false addendum

**Found by.** An independent test of upgrades.

**How it showed.** Under d5d8d780, an erased patient's chart gained a number and a merge at once, from a sender who may erase. Both erasures completed with no addendum. Every node was upgraded, and the ledger was later lost and recovered with every hospital whole. About half of those numbers' erasures then counted one more identifier and got an addendum, although no holder had turned up. That breaks promise 62. A recovery by d5d8d780 does the same.

**The cause.** d5d8d780 approved the two drafts in turn, so the first erasure's person lacked the second id. The recovery rebuilds the person by the present rules, and takes the difference for a late holder.

**The fix.** The identifiers of one person complete together. So if some identifiers of one call were complete before the rest, and only an earlier erasure joins the two groups, the first group was a person by itself.
The leader writes that person down ahead of the whole one (`protocol/src/hub/recovery/earlier_persons.rs`). A change to the rule for addenda would have altered the results of written entries, and would have left the count of identifiers wrong.

**What is left.** If both groups completed in the same entry, their receipts are those that the present release gives for one person. The recovery then counts them all in `identifiers`. It opens no addendum, and changes no time or outcome. We made no attempt at that, since a receipt does not list the person. `a_recovery_adds_no_identifier_to_erasures_that_an_earlier_release_completed_together` is its expected failure.

**The test.** `earlier_persons` in `crates/protocol` writes the entry as d5d8d780 did. It was seen to fail without the fix, on the count of identifiers. The script that found the bug needs the program of d5d8d780, and so is not in the repository. It now passes.
