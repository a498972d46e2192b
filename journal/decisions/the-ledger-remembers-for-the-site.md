# A site trusts its disk for nothing but records

*Its recovery was replaced by [a recovery that forgets nobody](a-recovery-that-forgets-nobody.md).*

## The problem

A site's disk may come back empty, or as last month's backup, and nobody tells it so. It must still keep
erased patients out, purge those that came back, and notice that it lacks a correction. It also has 256 MB,
and the ledger may hold millions of requests.

## Options

Weighed on paper; only the last was built.

| option | why not |
|---|---|
| Each site keeps the list of all erased pseudonyms and a cursor into the log | Memory and catch-up time grow with all requests ever made anywhere, and an old disk has an old cursor, so it needs a second path anyway. |
| One digest of all that a site holds, as in the starting design | It says *that* something is missing, not whose. Every erasure changes it, and after a partial resend it can never match again. |
| **The hub sends the whole roster at each welcome, with a sealed digest for each patient** | Chosen. |

## What was chosen

A restart, a wiped disk, an old backup and a dropped connection are one code path
(`protocol/src/site/holdings.rs`), which therefore runs all the time instead of once a year. Suppression moves to
the hub: a load makes one round trip to enrol its patients, and hears who is erased. Sites that do not hold a
patient never hear of the erasure at all.

The costs: a load needs a quorum of hubs, and a welcome is about 40 bytes for each patient that the site has
ever held. The hub learns when a pseudonym's records change, though not how many there are.

## When lost records count as back

**Overturned** by [loss by content](loss-by-content.md): this rule let rows and corrections go silently.

An equal digest proves it, but an EHR's resend usually has newer hours too, and a digest cannot show that one
set contains another. The first rule therefore took any request with at least as many of the patient's rows
as were confirmed. That was wrong: the patient's next hours, or a new stay, passed for the lost ones and
cleared `records_missing`. A holding now also has a 32-bit Bloom filter of each stay's encounter and first
hour, and the request must have those beginnings as well as the count. This is still a judgement by shape: one
stay passes for another once in 4,096 times (more often in a request with several of the patient's stays), and
a resend with a gap in the middle passes if newer hours make up the count. A digest for every row would be
exact, and would put 12M digests in the ledger.

## A ledger that was rolled back

Each site keeps the newest head that a hub signed, and saves it before it acknowledges anything. A hub shown
a head that its log lacks writes `Halt`, after which nothing is served or completed. With an operator's
consent (`tamsin recover`) each site enrols the patients that the ledger forgot, puts back the requests in its
recovery log, and vouches.

The first sketch assigned a recovered request to its holders as soon as it was put back. That is wrong: the
holder's enrolment may be lost too and come back later, and the request would by then be complete with no
holders. Requests that arrive during a halt are assigned only when the last site has vouched.

A hub that starts cold cannot know that its ledger is current, so it acts on nothing until every site has
shown its head, or for one lease. Waiting for every site without limit would let one dead hospital stop the
rest after any restart. What is left is stated in [docs/guarantees.md](../../docs/guarantees.md): if *every*
site that saw the lost entries is down, the rollback is noticed only when one returns.

That wait showed up where nobody had looked. With one hospital down, hub 1 was restarted and the leader was
paused straight after. Hub 1 had the first turn to take over, was cold, and waited out a lease: 58 of 290
predictions were refused and an erasure took 6.1 s (32-core Xeon VM, busy with other work). Cold hubs now
take their turns after all the others. If every surviving hub has just started, the wait remains.

## When a restored site has caught up

At first it was when the erased patients had left the index, which lives in memory. On a busy machine the site then
answered predictions while their frames were still being overwritten. Waiting for their purges to be reported would be
right, but those wait for the replay, which can take days, and the site would serve nobody meanwhile.

So the sweep now makes a report of its own, once in each process: the first batch's records are overwritten, every
checkpoint file that saw them is deleted, and both are synced. Every start waits for it, even if the index has nobody
to erase, since a backup may hold a torn frame or a stray checkpoint of anyone. A learner that subtracts needs the old
checkpoint until it has, so that brief step is waited for.
