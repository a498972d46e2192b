# Is the test of a restored mirror as strict as before 84abcf5a?

That commit let `recover_from` in `tests/test_restored_copies.py` find the halt in the site's log, where it had needed the site's status. This is its second reading, by somebody who did not write it.

**The verdict.** The old wait was wrong for one of the callers, which restores the site's folder together with the ledger. Its halt ends by itself, so the wait was a race. That test's faults and its assertions about the records are unchanged.
But the change was too wide. The other callers restore only the ledger, and their site must name the halt in its status until an operator consents. They had come to pass on a line in the log. Only the first caller now reads the log.

**Why that site vouches by itself.** Its folder and the ledger come from one backup, so the ledger continues the head on its disk. Only its witness in memory has a later head, and that makes the hub halt.
A site asks for consent only before it lets go of the head on its disk (`History::open`). This one therefore gives back what it has, reports an unknown loss, and vouches. It is the only hospital, so the halt ends after one lease, which is a second in that test.

**Whether that is right.** An operator could bring nothing back, since no copy of the lost entries is left, and `records_missing` stands until somebody writes the loss off.
But promise 175 says that nothing is served until operators recover the ledger, and here the site serves again without them. It takes a restore of the hubs and of every site, on machines that were not rebooted.

**The other Python tests that wait for `tamsin recover` in a status** have no such race, by reading. Most ask a site that has kept its disk, and whose trouble lasts until its operator consents.
`test_lost_lease.py` and `test_lost_requests.py` ask a restored site too, but another hospital keeps their halt from ending.
