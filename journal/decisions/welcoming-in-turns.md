# Welcoming in turns

**Problem.** We killed the leading hub of [400 hospitals with 120M records](../measurements/benchmarks-of-earlier-releases.md#02), and the federation did not come back. In the 86 s that
we watched, the other two hubs took over 14 times, and the site that we asked had no lease. 0.1 did the same when a storm deposed its leader: 26 takeovers
in 81 s. No earlier run had lost a hub at this size.

A welcome lists a site's whole roster. A new leader answered every hello after one write, and three million patients at about 3 µs each held it
for 10 s. It wrote no heartbeat meanwhile, so after a second another hub took over, and began the same work. `perf` showed the driver in the rosters' maps.
By that arithmetic the trouble starts at about 300,000 patients in all, which is near the 40 hospitals of the benchmark.

| option | |
|---|---|
| A longer silence before a takeover, or cheaper look-ups | Not tried. Either only moves the size at which it happens. |
| Build welcomes on another thread, from a clone of the state | Not tried. It would be faster, but all that a site is told after its welcome would have to wait for it. |
| **Stop at 50,000 patients for each write** | Chosen ("Welcome sites a few at a time, so that a new leader keeps its heartbeat"). |

A queue of 12 s outlasts both a lease and a call for offers. So those who wait have their leases renewed, as during a cold hub's survey, and
nobody loses a slot until 3 s after the queue has ended. Only a site's first welcome from a leader counts for that, or a few sites could hold up every
version by saying hello again and again. First welcomes also go first.

**Result.** In two kills, the longest erasure took 19.3 and 21.5 s, and 45 and 26 of 122,000 predictions were refused.
In the first, the takeover took 2.5 s, the welcomes 12 s and 210 MB, and the first version 3 s and 250 MB. A start of all nodes at once took 21 s to settle.

**What remains.** The wait grows with the number of patients, and erasures are accepted but not fenced during it. One roster is still listed in one go, so a
single hospital of 300,000 patients or more could hold a leader for a second. A site that has kept its state should be sent only what has changed.
We did not trace the refusals.

**Wrong guess.** I expected the resending of every member and key to be what hurt. It is 3 s of the 19.
