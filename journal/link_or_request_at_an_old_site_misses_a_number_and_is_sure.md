# A link or request at an old site misses a number and is sure

**Found by** an independent test of upgrades.

**How it shows.** 6881317d stored a patient as `412345.0`. While the hubs run this release, a site that still runs d5d8d780 links or erases `412345`. The erasure completes with no unsure hospital, and the records stay.

**The cause.** The ledger takes its second vocabulary to mean that links and requests were searched. That shows only the hubs' release, and it is the asking site that searches.

**What is left.** No fix has been tried. The leader would have to note in the ledger that a site of the earlier wire format has linked or erased.

**The test.** There is none, since it takes a running site of d5d8d780, and the suite has only folders of earlier releases.
