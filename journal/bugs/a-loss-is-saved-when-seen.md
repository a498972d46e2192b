# A loss is saved when it is seen

**The problem.** Seeds 33124, 34889 and 41374 ended with a removed hospital that lacked confirmed records and did not say so. In each,
its disk was emptied or restored, and a *halted* ledger then welcomed it with the seals of what it had held. A site neither reported nor saved a
loss during a halt, because the ledger may still list patients whom it has rightly purged. A second rollback took the seals, and
nobody knew any more.

Only the *report* has to wait for the halt to end. A saved loss is harmless, since the next welcome drops whoever turns out to be erased.

**Two siblings.** Saving during a halt fixed the three seeds, and would have been the wrong place to stop.

| when the site knew | how we found it | seeds that failed |
|---|---|---|
| removed, in a halt | the three seeds | 3 of 15,000 |
| a member, in the session that gives the ledger back what it lost | The oracle had asked the site what it knew, and a recovering site said nothing. It now also reads each welcome itself. | 16 of 10,000 |
| with no hub in reach, when the scrub found rot | fresh seeds: 106336 | 1 of 30,000 |

**The fix** is the same for all three. What the ledger has confirmed was part of an ordinary session, and died with it. It now belongs to
the site: every welcome replaces it, and nothing else drops it. Losses are saved whenever it or the disk has news.

**A narrower exemption.** After any rollback, the check that linked identifiers are fenced together had excused every identifier that was
fenced already. It now excuses only those that a restored link reaches after they were fenced. That uncovered no bug, but it sees more:
with late links wrongly made active after a recovery, 139 of 2,000 seeds fail, where 8 had.

**A run that ended too soon.** Of 100,000 fresh seeds, 278565 and 296855 failed with a lost link. The ledger had been rolled back in the
last second, and the only site had yet to notice that its hub was gone. It looked settled, so the run was judged before any recovery
could begin. That was the simulator's mistake. A run now also waits until no site believes in a closed link, and then makes the same
checks. Both seeds go on to a recovery that brings the link back.

Of the next 200,000, seed 300414 was judged too soon in another way. A removed hospital's last scrub had found rot 176 ms earlier, and
the report was still in the queue between the engine and the rules. A run had waited for the scrub; it now waits for its report too.
After that, seeds 500,000 to 699,999 all passed.

**Pinned seeds did not last.** These nine seeds were kept as tests. Any change to what the simulator draws makes a seed another run, and after
approvals and sealing, none of them failed with its bug put back. Scripts have taken their place: `losses.rs` in `crates/protocol/tests/leader`, and a test
in the simulator's `world.rs`. A run also no longer ends while a removed hospital is between sessions, which had excused it from reporting a loss.
