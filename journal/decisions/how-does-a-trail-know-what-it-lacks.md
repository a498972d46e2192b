# How does a trail know what it lacks?

**The problem.** A site's trail had only what its own routes wrote. One hospital erased 1,000 of another's patients, and that hospital's
trail showed nothing. The identifiers that links brought into a request were in nobody's trail. And an operator who followed the restore
runbook got a trail that looked whole, and was not.

## Erasures come from the ledger

A holder could write a line when it is told to purge. But that is the erasure's critical path, and a holder that is restored after it has
attested is not told again. So a task of its own asks the hub for the erasures that concern the site, 5,000 at a time
(`protocol/src/state/trail.rs`), and reading the trail asks first. Erasures that were accepted together share a line.

We planned a bookmark, saved in the trail. It is wrong in three cases: a recovery reorders the erasures, a backup that turns up makes a
site the holder of an erasure that it has passed, and a damaged line lies before the bookmark. Each would have needed its own rule.
Instead nothing is saved. The site goes through the ledger from the start whenever it starts or the epoch changes, and skips the
pseudonyms that its trail has. That costs one question for each 5,000 erasures in history, and a set of pseudonyms in memory.

After one hospital had erased 50,000 of another's patients, the holder's first reading of its trail took 0.13, 0.19 and 0.13 s, and found
them in ten lines. That was two sites and one hub on loopback, a development build, and a 32-core machine at a load near 100.

**What we first got wrong.** The ledger's word for who took a request was the site that had sent it. After a recovery that is whichever
site gave it back first, often the holder, whose trail would have said that it had asked for the erasure itself. A request's receipt now
names the site that first took it.

## A gap needs a witness outside the disk

| witness | why not |
|---|---|
| The file's inode and time of birth | A virtual disk that is rolled back keeps both, and a move to another machine changes both. |
| The ledger's list of the site's starts | A snapshot of a running site has the last start, and lacks what followed. |
| Requests in the ledger that the trail lacks | Look-ups and cancelled drafts never reach the ledger. We do this too, and get the request back. |
| A mark at every start | True, but nobody reads a warning that is always there. |
| **The trail's length and last id, in the ledger** | Chosen. |

A site that starts with fewer events up to that id has lost some, whatever the cause, and knows how many at least. A mirror that mends the
trail leaves no gap, with no rule for mirrors. Each start is an event, so a backup from before the last start is always noticed.

The mark is one small entry, at most once a second and only after the trail has grown. Lines that came from the ledger are not counted,
so a storm makes its holders write no marks. Nobody waits for a mark: putting it before each answer would stop sign-ins and look-ups
whenever the hubs are away. So the loss of the last second alone is not seen, unless it had a request. Hubs learn when a privacy office
is at work.

A reader from outside hid a gap in two ways, both because we compared only counts. A long old backup passed for the short trail that it replaced, so
the last id must now be there too. And a ledger that had lost the mark vouched for an empty trail. A mark is now stale after a recovery: a site that starts
against a stale mark writes a gap if its trail is empty, and otherwise a line that says that nothing could be checked.

A gap is found after it ends. An export of the lost days would not have had its line, so an export adds each gap that touches its period.
