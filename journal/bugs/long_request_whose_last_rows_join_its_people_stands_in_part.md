# A long request whose last rows join its people stands in part

This is fixed: [a long request is one entry](../decisions/a-long-request-is-one-entry.md).

**Found by.** An independent test of long requests of links.

**How it showed.** The last rows of a request of over 54,000 pairs gave all its people one placeholder. It got 409, and its first rows stood.

**The cause.** The rehearsal judges only the first 50,000 suspect pairs, and here every row is suspect.

**What was weighed.** It should choose rows that together make one person too large. Judging them all would stall the leader. No fix has been built.

**The test.** Its script is an expected failure.
