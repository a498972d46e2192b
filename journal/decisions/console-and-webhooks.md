# The console and webhooks read the hub's state, and keep none of their own

**The problem.** The console must stay quick with 100,000 requests and show the overdue and blocked first. Webhooks
must survive a crash. But a site knows only the erasures that name it or that it took, and the hub's one thread also
carries every erasure.

## Lists are paged at the hub

The hub's state gained two indexes (777fc0b): the erasures that each site owes, and the order of completion. With the
open erasures, which it already kept in order, any page of "overdue, blocked, open, complete" is a merge of sorted sets.
Nothing is sorted when a page is asked for.

Measured shortly after 5a6b234, on a 32-core Xeon VM busy with other work (load average 110), release build, one hub.
It is the worst case that we could think of: 100,000 requests, *all* open and blocked on a dead hospital.

| what a client asks for | median | bytes |
|---|---|---|
| one erasure, for comparison | 0.9 ms | 219 |
| the first page of 25 | 1.2 ms | 5,529 |
| the last page | 1.9 ms | 5,529 |
| the network, with its counts | 1.8 ms | 5,411 |
| all 100,000, as sorting in the browser would need | 323 ms | 22,000,028 |

With 40 consoles refreshing each second, another hospital's single erasures took a median of 28.7 and 29.1 ms in two runs
of 100, against 28.0 and 28.0 ms with none. So we poll, and did not build a stream of changes.

The chart of waits reads only the last 20,000 completions, so after a storm its oldest bar is partial.

## The review step shows only this hospital

*Overturned: the review now says how many hospitals hold each patient, though not which, and each use is in the audit trail. See
[the privacy officer's console](the-officers-console.md).*

It would be more useful to show every hospital that holds a patient before the erasure is confirmed. But any privacy
office could then learn where anyone was treated, and leave no trace in the ledger. So other holders are named only once
the erasure is accepted. The price is that a mistyped id looks like another hospital's patient; the console flags both.

## A bookmark instead of an outbox

The usual design writes each event to an outbox on disk. That needs a bound, and loses events when the disk is emptied
or restored, which Tamsin allows at any time. Instead a site keeps one bookmark in each of the hub's two ordered lists,
and moves it after the receiver has answered. A lost bookmark, or one from before a rolled-back ledger, starts again from
the beginning: repeats, never gaps.

We first meant to tell a site only of the requests that it took. But the ledger records only the first site to ask, so a
second hospital asking for the same patient would have heard nothing. Each site is told of all.

## No framework, no cookie

*Since [signing in](signing-in.md), a person who comes through an identity provider has a cookie. Tokens are as described here.*

The console is small ES modules over the public JSON routes, so it needs no build step and can do nothing that
the API cannot. The token stays in the tab's session storage and travels in a header. That leaves no cookie to forge a
request with, and revoking a token signs its bearer out within a second. The cost: a plain link cannot carry the token, so
the printable certificate is fetched and printed from a frame, and its one inline style is allowed by hash.
