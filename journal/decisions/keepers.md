# How can a few hospitals guard the ledger for all?

## The problem

To survive a lost ledger, 6881317d had every hospital keep a sealed copy of everything, and had the hubs hear every hospital after a reboot. That failed in three ways.

- A request was acknowledged with one copy when no other hospital answered. Losing the hub's disk and recovering without that hospital lost the request, and its patient served again.
- With one hospital of eight down, a reboot of the hubs stopped all predictions until an operator stepped in. Among 400 hospitals, one is always down.
- Copies cost the leader 260 bytes for each request and hospital. A storm of 5,000 at 40 hospitals made it send 60 MB.

The first two have one cause. If one copy may confirm, then everybody must be heard.

## The design

The ledger names up to seven keepers. Four must save a decision before it is reported, and a cold start hears five. Two of those five were among the four, so one may have gone back in time too.
[The guarantees](../../docs/guarantees.md#the-keepers) have the rules. These were the choices within that.

| question | options | chosen, and why |
|---|---|---|
| What waits for the keepers? | A rule for each kind of reply, or one mark for all. | One mark: the head and the copies as of the reply. A new kind of event is guarded unless it is listed as harmless. The price is that one unsaved request makes all lookups wait. |
| How does an enrolment wait? | Hold its reply, or send a second call behind it. | The second call. The leader may send the erasure of a patient just after the enrolment, and the site must get the two in order. The second call also covers a load that is sent again after 503, whose patients are on the roster but unguarded. |
| How does the set change? | One keeper at a time after it has caught up, or any change followed by a handover. | The handover, as in Raft's joint consensus. A keeper counts only for what it has saved, so it needs no time as a learner, and four can be replaced at once. |
| What if four keepers die? | Wait for an operator, or let most of all the hospitals save the change. | Most of all the hospitals. Every cold start must then hear most of them too, which a quarter being down still allows. |
| What of a lease that lost entries granted? | Make the survey last a lease, hold every new leader's fences, or list an unknown process for each absent site. | The unknown process. The code for leases then holds fences across leaders, and lets go when the lease ends or the site is heard. |
| How does a keeper know that it was restored? | The stamp of `data/`, or a stamp of its own. | Its own. The first is revoked at every reboot, so a power cut would have needed an operator. |
| How do copies get small? | A layout by columns for each kind, or DEFLATE over a batch. | DEFLATE. A new kind of fact needs no codec. A batch fits the stored shape of a single copy, so sites' files keep their format. |
| Do other sites drop their copies? | Never, or once all seven keepers have as much. | They drop them. Otherwise every former keeper would give the whole history back in a recovery. |

## What each change gained

| change | gain |
|---|---|
| Seven keepers in place of 40 or 400 hospitals | By arithmetic, 5.7 or 57 times fewer copies. A test checks that the others get none. |
| Compressed batches | From 260 bytes for each request and site to at most 42, for a storm of 5,000 that nobody holds. Two pseudonyms are 32 of those, one with the request and one with its completion. Held patients were not measured apart. |
| Larger stretches, sent without waiting for a write | That storm takes two pages at most, where it took five. Not timed. |
| All together | In a storm of 5,000 at 40 hospitals with 2M records on the simulated regional network, the leader sent 17.5 MB, and 61.3 MB at 6881317d. That is one run of each, under a load average of over 200, so its times mean nothing. Copies should be about 1.6 MB of the 17.5. The rest was not broken down. |

It costs a load two more round trips to the keepers, and a completion one. A federation of three or more no longer acknowledges anything while most of its keepers are down and cannot be replaced.

## What became of the old recovery code

We wanted less of it, and got more: about 2,080 lines in the files concerned, from 1,440. It is now one module on each side.

- **The taking back** by offers of names is gone, since only the keepers have a history to give.
- **The newcomers' witnesses** are gone. The handover does their job.
- **The state in which erasures went on but nothing was served** is gone. The survey simply goes on until most hospitals are heard.
- **The survey** stays, with a new way to end. The hubs' witnesses and the unheard hospital that holds everyone stay too, because two or three hospitals with one down can never hear enough keepers, and old ledgers have those events.
- **Held-back links** stay for those cases, and for a recovery that leaves out two hospitals. A ledger that was lost whole does not know who its keepers were. An ordinary reboot no longer holds any link back.

## Wrong guesses

- **"The keepers have all that a site may drop."** The simulator's count of disks failed 3 seeds of 1,000. Completions that a recovery had taken back were not sent again until the erasure completed anew. They now travel with the request.
- **"A removed hospital need not count towards a quorum."** We lowered the quorum so that four hospitals could remove one while another was down. A second reader then had three of seven remove two, confirm alone, and lose that unseen. Now the quorum stays, and the removed hospital may save the head. The price is that removing dead hospitals cannot restore a lost majority: their sites must be started, if need be with empty disks.
- **"The first keepers need nobody's word."** Two hospitals of seven recovered an empty ledger and confirmed requests, and a backup of the old ledger then passed its survey with the other five. Now a halt dismisses the keepers, and the first naming needs most members.
- **"Only erasures, links and configurations are reported."** A cancelled list and a withdrawn proposal got their replies with no keeper. Both now wait.
- **"Random crashes and rollbacks will test the quorums."** They caught two of eight planted bugs in 1,000 seeds, because all seven keepers save within milliseconds. We added a fault that first splits the sites, and checks on what the leader held to be guarded. In 400 seeds, these then failed:

| planted bug | failing seeds |
|---|---|
| records are written before the keepers know of the enrolment | 388 |
| quorums meet in one keeper only | 28 |
| a restored site counts in a survey | 20 |
| no handover | 11 |
| a survey hears the keepers, but not most members | 5 |

Dropping copies early, and forgetting an absent site's lease, were not planted again. `protocol/tests/leader/keepers.rs` has a test for each.

## What is open

We ran 24,000 new seeds that strike the keepers, from 100,400,000 on, and three failed. In two, a completion that a late holder had opened again was not sent to new keepers. Those pass now that a completion never changes.

Seed 100,418,147 was the third. Two linked identifiers were asked for one after the other, without a quorum, and the ledger was lost. Only the later request returned, since the site with the earlier one was left out.
The ledger noted that a link precedes a request only when the request erased its other end. So nothing showed the order, and the link became a draft.
Each request now notes that order for every link that it would follow alone, and inherits the numbers that a held-back request crosses on the way to it.
Our first version noted it for all the person's links. Beyond a late link that is useless, and a test of 6,000 large persons then no longer fitted into two entries.
Sending the earlier request along with the later one would have needed
a change to every way in which a request is copied, whereas remarks already travel. Later changes gave that seed another course, so the tests are scripts in `doubts.rs` and `charts.rs` of `crates/protocol/tests/leader`.

`tamsin-lab chaos --hubs 3 --duration 3m --seed 770105` has not been run to its end. It kept every promise through 13 kinds of fault and three recoveries, which took 100 to 200 s each on an overloaded machine.
A run at d40d6cfb was stopped after 48 minutes, at a load of 100 to 380 on 32 cores. Its record has 8.9M requests, 122,956 erasures and 29 faults. It broke none of the promises that are judged as it goes; `recovers`, `traceable` and `twin` need the end, and have no verdict.
The run slows itself down: before each recovery or removal it traces every version so far again, 32 at a time, and by the end a call to the hubs took 3 to 9 s. It needs a quiet machine.
It then stalled in `restore-ledger-unseen`, which needed a lone site's request to be acknowledged. That fault now keeps a bare quorum up, and passes at four hospitals.

A second run, at 0106792c and beside the whole test suite, had begun 35 faults after half an hour, and had no verdict yet. `restore-ledger-unseen` took 425 s of that. So that command has still not been seen to pass.
