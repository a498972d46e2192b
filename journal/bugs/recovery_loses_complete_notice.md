# A recovery lost a notice of completion

**How it showed.** After a recovery, a webhook never announced one complete erasure.

**The cause.** A bookmark was trusted if its erasure had kept its place, although those ahead of it had changed. That could also happen in one
history, when erasures opened again.

**The fix.** A bookmark has the ledger's head, and counts only in a history that contains that head, and only if its erasure has not completed anew.
An epoch would have missed two histories of one epoch.

**The test.** The two tests named `causes::a_bookmark_*` in `crates/protocol`.

**What it cost.** Old bookmarks count as none, so every erasure is announced once more after the upgrade, and after each recovery that lost the head.
