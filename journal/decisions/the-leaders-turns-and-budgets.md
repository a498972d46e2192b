# Whose call does the leader take next, and how much in one step?

**The problem.** The leader has one thread and one entry in flight. During a step it hears no call and grants no lease. That showed in two ways.

- At 400 hospitals, the 202 of a storm came seconds after its list was accepted, and loads beside it took up to 12 s. This grew from storm to storm.
- Four loads that need no fault stopped every hospital: [widely linked patients](../bugs/list_of_widely_linked_patients_stops_every_hospital.md), [national numbers](../bugs/registry_of_national_numbers_shuts_out_other_hospitals.md), [a returning holder](../bugs/returning_holder_stops_every_hospital.md) and [twelve lists at once](../bugs/lists_from_several_hospitals_stop_all_requests.md).

**The limit.** A call needs one write, which takes 40 to 80 ms between regions. It may also find one entry in flight.

## What the 202 waited for

After a storm, every site reads its part of the trail in ten pages. An entry answered 64 such questions, and those used up the share of all calls.
The first site in line depended on the ledger's length. A write with only questions adds no entry, so the same sites stayed in front.

We scripted 400 sites that each ask for ten pages, and had one of them send a deposit. For ten choices of that site, dbdcff31 took it after **2, 12, 22, 22, 32, 32, 42, 42, 52 and 61 writes.**
A run on 400 real sites agreed: 300 to 670 calls stood unanswered, the storm's call waited up to 1.2 s, and its deposit 2.9 s.

## What we chose

| option | why it was or was not chosen |
|---|---|
| Take erasures and deposits first once over 64 sites have calls | This was [the earlier try](a-storm-on-several-threads.md#what-is-left). It leaves loads and clients' questions in the line. |
| A priority for each kind of call | Whatever comes last can starve. |
| **Four lanes, each with a budget of work** | Chosen. They are short calls, long calls, long questions, and the following of the trail (`hub-rules/src/work.rs`). |
| Within a lane, one call from each hospital in turn | A list of 2,000 would wait behind every list of 50,000, and it has only 8 s. |
| **Within a lane, equal shares of work** | Chosen. It is self-clocked fair queueing (`turns.rs`). |
| The leader goes on with a long list by itself | It saves a round trip for each step. But nothing would keep it from outrunning the site's line, and a new leader would begin again. |
| **The leader takes the beginning, and the site sends the rest** | Chosen. The protocol already allowed it. |
| The leader gives each call a deadline | It would have to guess the site's, which moves with every grant. |
| **The site says when it has given a call up** | Chosen. That goes ahead of its next call, so no later call can pass one that then still takes effect. |
| A repeat joins the call under way | Not built in the leader, which drops the first try. [The site now does it](ten-times-too-many-lists.md). |

One unit of work is a request for a patient without links. A step has 65,536 for long calls and attestations together, so a plain list of 50,000 stays one entry. Short calls have a quarter of that besides.
A linked identifier counts 8, a pair 3, an enrolment 2, and an attested erasure a half, or 4 if its rows are on the disk. **These weights are estimates, and were not fitted.**

Only lists and questions can be passed. A load's calls rest on each other, and a deposit vouches for the loads, links and decisions ahead of it.
A list of over 1,024 gets 503 at once if 16 full lists are waiting. A hospital's own count twice, so that it cannot fill the line.

## What each change gains

Times on one machine were taken while it had 40 to 400 runnable threads for 32 cores. They show kinds of behaviour, and no speed.

| change | commit | figure | before | after |
|---|---|---|---|---|
| Lanes and turns | 3faf64da | writes until a deposit is taken, while scripted sites follow their trails | 2 to 61 | 1 |
| | | the wait of a storm's call in the queue, at 400 real sites | 0.2 to 1.2 s | 0.00 to 0.03 s |
| Budgets of work | 3faf64da | receipts in one step, for 40 patients with 64 identifiers | 83,200 | under 25,000 |
| | | old erasures attested in one entry, of 50,000 | 50,000 | under 20,000 |
| Long work waits for the keepers | 926731d6 | the longest time without a single erasure's 202, beside twelve lists | 33 s | 5 s, with the client's pause of 1 s |
| Attestations wait for a round's version | 96b9bda4 | the version's wait after the last offer, at 400 real sites | 0.13 to 0.40 s | not measured yet |

The second and the fifth row also have the other changes of that day, among them the keepers' shorter pages.

## What failed

- **We thought that turns would be enough for twelve lists.** With them, single erasures were written within a second, and still got no 202 for 33 s. The leader wrote lists faster than the keepers saved them, and every acknowledgement waits for all earlier copies.
  So lists now wait while the keepers lack more than one step's copies, and attestations while they lack two.
- **The first such wait lasted 4 s at most** (d0f01260). On a starved machine the leader still ran further ahead with each step, and the gap was 48 s. Now the wait ends only once the keepers have saved nothing for 4 s.
- **At first every long call waited for the keepers, and did so anew after each step.** The simulator's tight budget found the flaw, in seed 100000021. A keeper that returns after a recovery saves nothing until it has given its copies back, and each of those calls waited 4 s for that very keeper.
  Now only lists and attestations wait, and keepers that were silent once are not waited for until they save something.
- **Smaller steps would have changed who is erased.** Of two orders for one person, the second may reach further, but only within the same step. So a step also takes the later orders that share links or numbers with its own, and the site sends all of the rest each time.
  The existing cases of that rule passed without this, and the test needed a new one.
- **That rule first stopped at the budget, in the middle of such a group.** An outside test had 60 charts share a placeholder number. Its list of 120 ids then left 56 previewed charts in drafts, which dbdcff31 had erased.
  Now a group stays whole for up to four budgets, and beyond that keeps the list's order, and each order with those for whom it takes along. That also mends longer lists of that kind, on which dbdcff31 failed too. An order for an id that is erased already brings no others along. `a_placeholder_on_many_charts_does_not_part_the_orders_of_a_list` shows it.
  [One rule](cutting-a-request-into-steps.md) has since replaced all of that.
- Ties went to the lowest site number at first, which cost the last hospitals some of their turns.

## The simulator

Its patients are too few to fill a real step. One test therefore gives the leader a budget of four requests, so that calls wait, pass each other and are cut under every fault. In every seed, an entry with over three budgets of requests fails the run.
That check counts requests, and not rows or receipts. Scripted tests count those.

## What is left

1. **A step is far from the aim of 100 ms.** A plain list of 50,000 takes 0.07 s to build and 0.2 s to apply. It stays one entry, because each further one costs a round of bases.
2. **A step of 1,630 persons with charts took 1 to 1.6 s** on the busy machine. A quarter of the hub's samples were in counting its work, which finds each order's reach a first time. That could run on eight threads.
3. **A linked list now takes more steps,** and each costs a round trip, the rest of the list on the line, and new bases. 50,000 numbers that are all on two charts take about 30. We have not timed that at 400 hospitals.
4. A fence has no budget. One that covered several lists took about a second to apply.
5. A list that is sent again after a 503 begins at its first order, and its repeats are as much work as before.
