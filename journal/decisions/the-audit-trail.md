# The audit trail is the only thing stored

*Since extended: [the ledger adds lines to the trail, and witnesses its length](how-does-a-trail-know-what-it-lacks.md).*

**The problem.** A request had no case reference, and who asked was only a line in a log that may be rotated away. Nothing stood between
one slip and 50,000 erasures. Unlike nearly all else at a site, these facts cannot be recomputed. They do not belong in the ledger,
either: a reference and the names of staff are one hospital's business.

## One table

References, drafts and the trail could be three stores. Instead there is one table of events that only grows, and the rest is built
from it in memory at each start (`crates/office`). So nothing can be asked or approved that the trail lacks. Two copies are mended by
giving each the rows of the other, with no rule for conflicts. And a list of 50,000 is one row of 800 kB, not 50,000 index entries.
The price is that a start reads the whole trail, and that each erasure taken here keeps a few dozen bytes of memory.

We chose SQLite over redb for the full disk, from their documentation and without a trial of redb. SQLite rolls a failed commit back and goes on,
and its write-ahead log is one file that never shrinks, so room can be set aside for it. An auditor can also open the file. It has no
checksums, so each row carries one.

The event is durable *before* the ledger hears of the request. Writing both at once would hide one sync, but a crash could then leave
an erasure that nobody asked for. The other way round, the trail may show a request that got a 503, which is true: it was asked.
If no disk takes the event, the request still goes to the ledger, and only the 202 is withheld.

Time to the 202, in three alternate runs of each: one site and one hub, a development build, on a 32-core machine that other work kept
at a load above 100, so the noise is as large as the effect.

| | without the trail | with it |
|---|---|---|
| one patient, median of 150 | 16.7, 7.4, 4.4 ms | 5.8, 5.8, 5.1 ms |
| a list of 50,000 | 460, 455, 428 ms | 434, 522, 514 ms |

## Repeats

An erasure has one id however often it is asked for, but a patient may write twice and get two case numbers. Replacing the first would
rewrite history, and refusing the second would refuse an erasure. All are kept. The first is shown as `reference` and `requested_by`,
the next 15 as `later_requests`.

## A second person

A draft is answered with 409 and a problem, because many clients take any 2xx for success, and would tell a patient that they are erased.

A limit on one list is passed by sending two. So the limit is on what one name has erased alone within a window, a day by default.
Patients asked for here before do not count, or a retry after a timeout could turn an acknowledged request into a draft. Approved lists
do not count either. A request that a link opens counts like any other, or links would be a way round the limit; beyond it, the link is a draft.

It guards against a slip, and against one stolen or misused credential. It does not stop someone with two (a token and a sign-in are two
names), or with the site's folder, or with an account at a hospital that has no limit. A person counts as one patient however many
identifiers they have, so someone who links strangers first can erase up to 64 for each one counted; the links are in the trail.

**What failed.** With two late links to one erased person, approving one erased both: an erasure followed every link, those that
waited for approval too. It now follows a late link only towards someone who is erased already. The trail also tipped over the test that a small site's
disk use stays level. We blamed SQLite's log, and now empty it four times a second, but the trail was only 58 kB of a growth of 658 kB.
Nearly all the rest was the recovery log, whose records had been doubled to hold a link. Five enrolments now share one.

## Floods

A refusal costs a stranger nothing. Each name, and all strangers together, get 64 lines an hour, and then a line with a count each time
that the number doubles: a million refusals are 78 lines. A line names the route as the code spells it, never the path that was sent,
which could hold a patient's id. Following an erasure by its id is not recorded. Clients poll, and the id names nobody.
