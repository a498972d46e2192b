# A site trusts its disk for nothing but records

## The problem

A site's disk may come back empty, or as last month's backup, and nobody tells it so. It must still keep
erased patients out, purge those that came back, and notice that it lacks a correction. It also has 256 MB,
and the ledger may hold millions of requests.

## Options

Weighed on paper; only the last was built.

| option | why not |
|---|---|
| Each site keeps the list of all erased tokens and a cursor into the log | Memory and catch-up time grow with all requests ever made anywhere, and an old disk has an old cursor, so it needs a second path anyway. |
| One digest of all that a site holds, as in the starting design | It says *that* something is missing, not whose. Every erasure changes it, and after a partial resend it can never match again. |
| **The hub sends the whole roster at each welcome, with a sealed digest for each patient** | Chosen. |

## What was chosen

A restart, a wiped disk, an old backup and a dropped connection are one code path
(`protocol/site/holdings.rs`), which therefore runs all the time instead of once a year. Suppression moves to
the hub: a load makes one round trip to enrol its patients, and hears who is erased. Sites that do not hold a
patient never hear of the erasure at all.

The costs: a load needs a quorum of hubs, and a welcome is about 35 bytes for each patient that the site has
ever held. The hub learns when a token's records change, though not how many there are.

## A ledger that was rolled back

Each site keeps the newest head that a hub signed, and saves it before it acknowledges anything. A hub shown
a head that its log lacks writes `Halt`, after which nothing is served or completed. With an operator's
consent (`tamsin recover`) each site enrols the patients that the ledger forgot, puts back the requests in its
journal, and vouches.

The first sketch assigned a recovered request to its holders as soon as it was put back. That is wrong: the
holder's enrolment may be lost too and come back later, and the request would by then be complete with no
holders. Requests that arrive during a halt are assigned only when the last site has vouched.

A hub that starts cold cannot know that its ledger is current, so it acts on nothing until every site has
shown its head, or for one lease. Waiting for every site without limit would let one dead hospital stop the
rest after any restart. What is left is stated in [docs/guarantees.md](../docs/guarantees.md): if *every*
site that saw the lost entries is down, the rollback is noticed only when one returns.
