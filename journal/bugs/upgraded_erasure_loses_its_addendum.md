# An upgraded erasure lost its addendum with the ledger

**Who found it.** An independent test of the operator's tools.

**How it showed.** An erasure from 6881317d had a late holder, which d5d8d780 shows as an addendum. The ledger was then lost together with that holder's disk. After the recovery the erasure said `not_found`, with no addendum.

**Cause.** A hub makes such an addendum while it replays the old entries. The keepers went on from the bookmarks of the earlier release, so they were taken to have saved it, though their copies have no addenda.

**Fix.** [The migration](upgrade_waits_for_removed_hospitals.md) lists every request and completion from before the first keepers as changed once more. The keepers then fetch them like any other news, and no reply about an erasure leaves before a quorum has them.

We first meant to void the old bookmarks. That needs a second rule in the leader, for keepers whose sessions are open when the last hub is upgraded, and it would also resend every link.
Repeating only the erasures with addenda would be cheaper, but would rest on our knowing everything else that the old copies lack.

**Test.** `test_addenda_and_times_outlast_the_ledger_and_their_hospitals_disk` in `tests/test_earlier_ledgers.py`. With d5d8d780 it fails earlier, on the removed hospitals. The finder's script, which has none, showed this bug by itself and passes now.

**Cost.** A federation from before the keepers sends them its earlier erasures once more. Requests and lookups wait for that, and get 503 after five seconds. We did not measure it with millions of erasures.
A federation that d5d8d780 founded resends only what a recovery of its whole ledger had brought back.
