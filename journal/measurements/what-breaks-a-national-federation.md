# What breaks a national federation?

**The first question for many machines.** [The last run](where-the-storms-stand.md) timed storms at 400 hospitals, 60M identifiers and 4M standing requests, with one fault at a time.
At that size, and with predictions, loads and single erasures going on, does anything get lost, answered wrongly or stuck in these cases?

- Forty hospitals each send a list of 50,000 at once.
- Power fails during a storm: at the leader together with keepers, at the asker just after its 202, at a whole machine of sites, or at all three hubs.
- About 140 hospitals are away while several storms are requested, and then all return at once.
- A hub loses its disk, catches up and then leads.

One machine of 32 cores cannot say, [for the same reasons as before](ten-storms-in-a-row.md), and it cannot cut the power of one node. We use the smaller layout of 248 cores, since tenths of a second do not matter here.

**The second question.** The last run gave up on a lost ledger after 8 minutes, so nobody has checked the record after a recovery of that size. At ce75e29c, sites give their checksums back after the halt.
With the same fill, after five storms and a leader's power loss, when are predictions, requests and completions back from a lost ledger? What does the status show meanwhile, and is the whole record right afterwards?
A smaller federation cannot say, because the time grows with the identifiers.
