# How can a version arrive without its bytes?

**The problem.** A version was one message with every new member in it, and so was an offer. After an erasure a site needs the new version, so the fence, and then the lease, waited for those bytes.
On a regional network (40 ms, 50 Mbit/s a node), a storm at 40 hospitals with `mlp` in 20 shards of 50 slices was fenced after 17 to 19 s, and 192 predictions were refused.

We had patched this four times: [a pace](../bugs/versions_crowd_out_leases.md), [parts that went ahead of their version](../bugs/large_message_outlasts_a_lease.md), [a time limit for the queue](../bugs/queued_holder_stays_in_service.md)
and [a switch that stopped overtaking](../reviews/third-attack-on-leases.md). Each chose between serving an erased patient for longer and refusing predictions, and two known issues remained.

**The decision.** An offer and a version now carry each contribution's *cover*: the sealed base, and for each member its name, key, hash and length, about 115 bytes. Whoever lacks a member fetches it.
An erasure only ever needs members to go, and going takes no bytes.

## The choices

**How does the base verify alone?**

| option | verdict |
|---|---|
| Name the base and the members apart in the manifest | Every `model_version` with members would change at the upgrade. |
| Check only the base's signature, and its name once the members are there | A hospital that withheld a member could have any base served under the ledger's name. |
| Fetch the list of members too | Until the list came, a site could not tell which of the members that it has are still clean. Without a base it would have no model. |
| **List every part's keyed name in the cover** | Chosen. A contribution's name was already the hash of those names, so no name changes, and each part is checked by itself. A cover travels as a difference from the last, so each entry crosses a link once. |

**What keeps members out of the way?** A second connection, or a low priority in the sender, does nothing about bytes that a router has queued, and the leader's links all share one line with its ledger.
So the receiver asks for so many bytes at a time, and sets that number by how much later than its quickest the answer came, as LEDBAT does. It aims at 20 to 50 ms of queue. We did not build the other two.
Asking costs one round trip more than pushing, but the hub keeps nothing for each reader, a new leader sends nothing twice, and uploads use the same code.

**When does a site move to a version that it has only a part of?** At once, if an erasure needs it or a hospital has left it. Otherwise it waits for the members, so that an ordinary load causes no `partial_model`.
Without a base, a storm leaves a site only its own members, which is a fortieth of the model, and is refused. The site then keeps the older version until it has enough, but no longer than its last lease.
That is the one case in which a fence still waits for model bytes. We chose it over refusing.

**A slow link.** The links used to skip stale versions, by comparing every part for every link. The leader now works out a difference once for all sites that had the same version, and sends a site
no version while four earlier ones, or 16 KiB of them, are unanswered. That moved from the wire into the rules, where the simulator sees it.

**A new leader and an overdue erasure.** We had written that only the wall clocks can tell a new leader how long an erasure has waited. That was wrong: a hub that followed the leader saw the last entry arrive, on its own clock.
A hub that has started cold allows three seconds. A leader that is late grants no lease, as before, but now publishes within a quarter of a lease, without the sites that have not offered.

## What it gained

The same storm of 5,000, once each. No prediction was refused in any row. The aim was a fence in 1.5 s.

| | machine | fenced | complete |
|---|---|---|---|
| this change alone | load 373 on 32 cores | 8.0 s | 18.1 s |
| with [the pace of versions](the-pace-of-versions.md), and compressed entries | load 227 | 2.6 s | 8.1 s |
| the same | quiet | 1.7 s | 7.3 s |
| the same with `--no-base` | load 434 | 22.0 s | 22.1 s |

An earlier run of the first row, at load 137, showed 16.2 s for both. The leader's line needs about half a minute for all the new members, and the sites serve subsets meanwhile.
We did not trace the last row. The likely cause is that every retrained slice replaces a member faster than the line carries it, so that a site is long in gathering a twentieth of the newest ones.

## What stayed

Leases still overtake long messages, since a welcome with a large roster, or a candidate's sample, is as long as ever. A version cannot overtake the welcome, so after a change of leader a site's link must still carry its roster within a lease.

## What it costs

While members change faster than the links carry them, a site serves some of the newest, where it used to serve all of an older version. A hospital that lists a member and never sends it keeps the others from saying `settled`.

## Wrong guesses

- We took the simulator to cover skipped versions. A bug that was planted there passed 200 seeds, because its versions never add up to 16 KiB. With the bound of four versions, the 57th seed caught it.
- The windows do not keep the queue as short as their model does. The quiet storm still lost 3,925 packets.
- The first fetch had 8 KiB. In a model of 400 sites behind one line of 50 Mbit/s, the sites took the queue that they had made together for the length of the route, and kept it at 187 ms. The first answer is now empty.
