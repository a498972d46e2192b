# A woken site went on as if no copy had stood in for it

**Found by** an outside test of the core.

**How it showed.** A site's machine hung, a copy stood in for it, and the machine woke. Six scripts showed four harms.

- It finished a load of patients whose erasure the copy had completed. 188 of 200 stayed stored, and other hospitals served what it trained on them.
- It answered 200 to a load that the ledger never noted, so the rows were lost with no alarm. Two machines that ran at once lost 5 to 15 of 600 in this way.
- It approved a draft that an officer had cancelled at the copy.
- It enforced a limit on age that had been lifted at the copy.

**The cause.** Each had its own line of code, but they share one belief: that what a process checked at its start stays true, since only it acts for its site. Where the scripts restarted the old machine instead of waking it, they passed.

**The fix.** A process starts again as soon as a welcome shows that another run of its site has joined the ledger (`crates/site-rules/src/replacement.rs`). That comes before it acts on the welcome, and nothing is acknowledged without one. Its clients lose their connections, and send again.

| option | why not |
|---|---|
| Mend the three places: purge on a confirmation, merge diverged holdings, and read the trail's mark at each welcome | The tester had two more leads of the same kind. A start already checks all of them, and is what the tests exercise most. |
| Exit, and leave the restart to systemd | Without a supervisor the hospital would stay down. The process replaces itself, and keeps its id. |
| Have the hub refuse the older run for good | The stand-in may be gone by then, and the old machine may be the only one left. |

A ledger that has lost entries can name an earlier run, and a restart would then throw away a memory that the recovery needs. So only a ledger that extends the site's head counts, and only once the process has had a lease.

**The test** is `tests/test_replaced_sites.py`, which failed with a 202 before the fix. Five of the tester's scripts pass as they are.

**A wrong guess.** We expected this rule to cover two machines that run at once, too. They still lost 13 to 19 of 600 rows, since each can be welcomed before the other has joined. So a load also gets 503 if what the ledger has confirmed does not stand for it.

**The fix bred a bug.** A site whose program's file had been replaced could not start again, and exited. It now runs the copy that the kernel still has.

**What it costs.** Two machines that run as one site keep restarting each other until one is stopped, where both used to answer.
