# An earlier release's lost withdrawal was not even named

**Found by.** An independent test of the fixes to restores.

**How it showed.** Release d5d8d780 took a withdrawal. Every node was then upgraded and restored, and the ledger was recovered. No site named the loss, and an erasure took a stranger.

**The cause.** That release's events do not say which identifiers were in one list, so the hubs were not shown them. After a recovery, only what the hubs found was named.

**The fix.** A withdrawal of two or three identifiers was one list, and is shown like any other. Longer calls are compared with previews and named, unless the recovery was whole. They lead to no draft, since their lists cannot be known.

**The test.** The script that found the bug now passes. It has no ordinary test yet.
