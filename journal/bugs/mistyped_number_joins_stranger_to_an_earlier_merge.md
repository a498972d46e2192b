# A mistyped number joined a stranger to an earlier merge

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Who found it.** An independent test of the rules for drafts.

**How it showed.** A woman's chart named a merged duplicate by her national number. A year later a clerk of the same hospital typed that number on a man's chart. His erasure took her too.

**The cause.** Any chart of the hospital that carried the number was taken for the merged one, whatever it stated.

**The fix.** If a chart got a copied number after the merge, by the ledger's order, and contradicts the survivor, the merge counts only as a number on her chart. Each then gets a draft when the other is erased. The merge is still followed if the versions that brought the number are both dated, and show that the other chart had it first. A time that a chart gets afterwards does not count.

**What else was weighed.** We first refused every merge by a copied number between charts that contradict. But a duplicate often exists because its date of birth was mistyped, and [following a hospital's own merge is deliberate](mistyped_merge_erases_stranger_elsewhere.md).

We then went by the ledger's order alone. The check of promises, with seed 63001, at once showed a true merge that was left in a draft, because one export had its two charts in that order. So we demanded that the charts' times agree with the ledger, and undated strangers were erased again.
Now the leader takes a call's undated merges after its other charts, and `tamsin load` sends them last. The order within an export then decides nothing.

**What it costs.** A true duplicate with another date of birth needs an officer if it is first sent after its survivor and no times excuse that. The erasure stays open meanwhile. Undated charts that an earlier release took keep the order that they had in their export.

**What is left.** If the stranger's chart has the number before the merge is first sent, or in the same export, it is joined. The charts of a true merge are the same, byte for byte, and promise 37 demands that it is followed. [A script](../../tests/known_bugs/fixed/merge_by_a_number_takes_a_stranger_who_had_it_first.py) shows this.

**The tests.** `strangers::a_merge_by_a_copied_number_joins_no_contradicting_chart_that_gets_it_later` and the two after it, in `crates/protocol/tests/leader`. Those two were run only with the fix. The script's control is the undated case on real processes, and was seen to fail without it.
