# `tamsin join` and `tamsin invite` did not sync what they had made

**Found by** an outside test of the operator's tools, by reading.

**How it showed.** Under `strace`, `join` synced its new folder but none above it, and `invite` synced nothing. After a power cut, a hospital could be admitted and have lost its only key. We did not cut any power.

**The cause.** A new folder's name lies in its parent.

**The fix.** `sync_name` in the crate `files` syncs every folder on the way to a path. `init`, `join`, `invite` and `audit` use it, and `join` does so before it applies.

**The test** is `tests/test_durable_names.py`.
