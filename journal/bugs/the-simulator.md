# What the simulator found

*The simulator now [runs the real engine](../decisions/the-real-engine-in-the-simulator.md), and the recovery in which it found these bugs [was replaced](../decisions/a-recovery-that-forgets-nobody.md).*

## The problem

The worst faults of this protocol are orderings a few milliseconds wide, between a lease, a retrain, a takeover and a restored disk. Real processes
try a few hundred of those an hour. And from outside, nobody can tell whom a model has seen.

## The design (6423096)

The production state machines run unchanged. A model is a 64-bit set of patients, so the truth is one AND away and is checked after every step. Signatures are blank,
since links check them and not the rules. A seed takes about 5 ms of CPU for 22 simulated seconds (32-core Xeon VM, busy with other work). Each seed
switches on a random half of the kinds of fault, and draws delays from several orders of magnitude.

## Seven bugs, all after a rollback of the ledger

| bug | first seen | fix |
|---|---|---|
| A follower took any change of heartbeat as proof that the ledger was not just restored, even a stale read catching up or another cold hub's survey, and then skipped its own survey. | 56 of 20,000 seeds, with the next | 83ac6fb |
| The survey ran out while the hub was paused, or could not write and so could not greet. | alone, 1 of 10,000 | 83ac6fb |
| A removed hospital with a patient on no roster retried the enrolment for ever, and never attested. | 1 of 40,000 | 992566b |
| A site showed a later head and hung up before the next write. The hub forgot, and trusted the ledger. | 3 of 1,000,000 | fed399b |
| A ledger restored to the middle of an earlier recovery still counted that recovery's vouches. | 2 of 1,000,000 | 6756c9a |
| A request still queued for the site's recovery log was left out of the recovery, and then acknowledged. | 8 of 1,000,000 | bbc6e4a |
| A load that outlasted a whole recovery wrote patients who were no longer on the roster, and their erasure completed without that site. | 1 of 30,000 rollback-heavy seeds | 190a146 |

No seed has broken a promise without a rollback.

The first million (0f086d7) had those 13 failures, where the 10,000 of the tests had none. By the time I had fixes, other commits had shifted the random stream
and the 13 seeds passed without them, which proved nothing. So I added a scenario of rollbacks in quick succession: of 30,000 seeds, 72 failed without the fixes, 69 with the fourth and fifth,
1 with the sixth, and none of 60,000 with the seventh. It now takes one seed in sixteen. The sixth fix is in the daemon, which the simulator only imitates: the simulator shows that the idea is right, not the code.
Applied one by one to 0f086d7, the fourth, fifth and sixth fixes cure exactly 3, 2 and 8 of the original 13.

**The second million (seeds 0 to 999,999 at 7d0054f) had no failure:** 5,970 simulated hours, 3.8 billion steps, 27.7M faults, 3.6M takeovers, 662,000 recoveries and
14.8M erasures, in 84 minutes of CPU.

## Where I was wrong

- I expected the check "no fenced patient is served" to catch the survey bugs. It did not in 40,000 seeds, because too much else has to line up. They appeared
  at once when I checked the rule itself: no hub acts while a site that knows better can reach it.
- Several first failures were the model's, and I corrected it each time. A rollback report came after the retrain had finished, which the engine never does. A later lease
  revived a withdrawn version, which the daemon does not allow; the rules had not said so, and now do. A removed site, or one about to finish its recovery, was counted on as a witness. A backup from an
  abandoned history was held against the protocol before the site could purge it. That last correction went too far, and excused all of a backup
  after a rollback. Since 65d3a7f it excuses only patients whom no roster lists; the second million ran before that.

## It can fail

Each of these was planted by hand at f6dbcf3 and run on 2,000 seeds. A test keeps one such check: clocks that drift by 15% must be caught.

| planted | seeds that failed |
|---|---|
| fence after half a lease | 213 |
| a new leader forgets its predecessor's leases | 21 |
| count a lease from the grant, not the asking | 42 |
| complete with one holder silent | 844 |
| publish a stale retrain | 6 |
| sign for a low watermark before leaving the older versions | 932 |
| serve from a backup before purging it | 161 |
