# A second recovery lost an erasure that the first had brought back

**How it showed.** After a recovery, the site that had taken a request replaced its disk. The ledger was then lost again, with the holder's disk.
The erasure was gone, and its patient could be stored again.

**The cause.** A restored request belonged to whichever site had given it back first, and only that site and the holders were sent copies.

**The fix.** [Every member keeps every request](fenced_request_dies_with_one_site.md), whoever gave it back. A site with an empty disk, or with a bookmark from a lost history, fetches them all again.
Requests that are given back cost no quota any more, since the first site to do so may bring those of the whole federation.

**The tests.** `the_taker_gets_its_copy_again_whoever_gave_the_request_back` and `a_bookmark_from_a_lost_history_counts_for_nothing` in `protocol/tests/leader/copies.rs`.

**The cost.** After each recovery the history is sent to every site again. A site keeps each copy once, and holds their names in memory meanwhile.
