# Requests that were taken back onto a nearly full disk had only one copy

**How it showed.** A tester of the latest fixes let a site take its audit trail back onto a disk with under 8 MiB free, restarted it, and lost the ledger. The references were gone, and a person passed their limit.

**Cause.** [An earlier fix](full_disk_deposits_nothing.md) kept all events that are taken back in memory until there is room, so the ledger had their only durable copy.

**Fix.** Requests, the decisions on drafts and the marks of gaps are written at once, as they were before that fix. Other events still wait.

**Test.** `test_a_request_that_is_taken_back_onto_a_nearly_full_disk_is_written_there` in `tests/test_disks.py`, which failed before.

**Cost.** A long trail that is taken back onto such a disk can use up the room that is set aside. The site then answers 503 about erasures until there is more.
