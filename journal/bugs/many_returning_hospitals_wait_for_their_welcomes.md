# Many returning hospitals wait for their welcomes

**This is open.**

**Found by.** An outside test at 400 hospitals and 60M identifiers.

**How it showed.** 144 hospitals returned after five storms, and all said hello within 7 s. The last was welcomed after 65 s, and had no lease until then. Nothing was lost, and no answer was wrong.

**The cause, as far as it is known.** The leader sent 217 parts of rosters, with 134 MB in all, and its thread was 97% busy. It makes one part of 10,000 patients after each write, which came to four a second. About 30 sites took turns, so for 30 s none was through.
Those are far more patients than the storms had erased, so these sites' digests must have differed from the ledger's in many buckets. We did not find out why. One guess is that a site forgets an erased patient's checksum without a sync, so that a loss of power brings it back.

**What we changed.** The listings of a part are now made on eight threads. In [a profile of a smaller federation](../decisions/what-a-halt-must-wait-for.md#where-the-time-went), making them on one took 2.7 s of the leader's 3.7 s for parts. We have not measured the gain at the large size.

**What would be right.** A returning site should be sent only what has changed, and one that has begun should finish before the next begins. The second would halve the typical wait, but needs a bound, or an emptied site would keep all others waiting.

No test shows it yet, since we cannot make the digests differ without knowing why they did.
