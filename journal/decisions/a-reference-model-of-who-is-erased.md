# How can a simulation tell that the right people were erased?

An erasure cannot be undone, and [whom it reaches](whom-an-erasure-erases.md) depends on the order of links, withdrawals, reviews and
decisions, even across a lost ledger. The simulator's earlier check read each link's state and revision from the ledger, so it believed
whatever order the ledger had written.

## What does the model take as true?

| the order of events comes from | verdict |
|---|---|
| the positions in the ledger | It would repeat the code, and agree with its mistakes. |
| when each client sent its call and had its reply | A call that gets no reply may take effect at any later time, so after a few crashes nearly every erasure is allowed. Not built. |
| **the simulated time at which a call was first written, in any history** | Chosen. |

The model has to trace each link in the ledger to the call that made it, also when a site gives it back after three rollbacks. So the simulator numbers
each call as a site sends it, in the place of the author's name. What the call meant, whether it came late and what an officer was shown
are then the model's own knowledge. [The simulator's page](../../tools/simulator/README.md#who-is-erased) has the rules.

## What it found

Writing the rule "the latest withdrawal or restoration stands" showed three cases in which the code did otherwise, with every clock right. They were
fixed before the first run, and each has a test in `tests/leader/lost_links.rs` that fails without the fix.

- **A repeated withdrawal wrote nothing.** If the ledger had lost a restoration and did not know it yet, that restoration came back and
  overruled a withdrawal that had been confirmed. A stranger could be erased.
- **A restoration was written as a plain link,** or not at all, unless the ledger knew of a withdrawal. A lost withdrawal then overruled it.
- **The higher epoch always won.** A rollback can take the epoch back too, and an old restoration then overruled a newer withdrawal.

Now a withdrawal or a restoration is written even if it is a repeat. A restoration wins only if the epoch and the clock both put it later, and otherwise
the withdrawal stands and takes the greater of each. Without that last step, old copies could overrule each other in a circle. The price is that
restoring a link which already waits gives its draft a new id.

The seeds found a fourth, in seed 8037198. One entry fenced an erasure and brought back a link to it. The erasure then counted as one that had been
fenced before the link returned, so clients were told `fenced` while a known identifier of the person was not. Only what was fenced before the entry counts now.

## Can it do without a clock?

Not while a link that only an absent site knew is still to take effect. Take a link and a request from two histories that went on from the same entry,
neither knowing of the other. Whichever history came first, the sites hold the same receipts but for their times. A rule that reads no clock must
decide both cases alike, and can only make every such link a draft. It would also have to tell such histories from one that continues another, which needs
each position to carry its ancestry. We kept the clock, and counted how often it misleads. The simulated clock jumps by up to 35 years either way.

| seeds | recoveries | erased through a link | strangers erased, or withdrawals lost | drafts in place of erasures | restorations lost |
|---|---|---|---|---|---|
| 100,000 with links, from 9,010,000 | 75,381 | 306,312 | 0 | 4 | 1 |
| 6,000 with only rollbacks, crashed sites, old disks and clock jumps | 15,257 | 67,790 | 0 | 1 | 0 |

These ran on a 32-core VM that was busy with other work, and no seed failed. Our guess was that the clock would mislead far more often. The likely reason
that it does not: each receipt that comes back moves the ledger's clock past its own, so one site that saw the end of the lost history repairs the order.

The worst case has never occurred in a simulation, but it is possible. The simulator's stock seeds also miss the planted bug `the-higher-epoch-wins`,
which only its scripted test catches. The 1,500 seeds from 10,000 take 45 s of CPU, where they took 42 s at 03f0422.

## Was the model loosened when lists got words of their own?

In five places, as a reader found by comparing it with 9c4fe45. Somebody who had written neither the model nor the product then tightened it.

| what had become looser | now |
|---|---|
| The allowances for unclear order covered plain links. | They cover only the order of a restoration and a withdrawal or cancellation. |
| A repeated withdrawal took whatever position the ledger gave it, and the ledger's word on other lists. | A word may get a new position only if it is a retraction, and only to pass a truly earlier restoration. Any other move is a violation. The model counts the other lists itself. |
| Words were ordered by the product's `Position::precedes`, and nothing showed that the ledger agreed. | Within one history they are in the true order, and between two in the order that the guarantees state. After each change, the ledger must name the same standing lists. |
| A cancellation was too late only if its own list stood. | It is too late whenever both ends are erased and any list joins them, with the one exception below. |
| A reply was not judged if anything was written meanwhile, even the call's own link. | It must be true of some moment between the call and the reply. |
| An erasure could stop being fenced wherever the product's own code said that a link reached it. | Only when a link that was truly before the request returns from lost entries. |
| Several hubs never took their first start for a restored one. | They do in every second seed, as hubs on an operator's own etcd do. |

Two things are still allowed that 9c4fe45 forbade, because the promises changed. One is that step back from `fenced`, which replaced an excuse for a linked id that went on serving. The other is a cancellation of a list
that was taken back before: it changes nothing, and must be safe to send again even after another list has led to an erasure. Without that exception, 7 of the 10,000 seeds with links fail.
The tightened model passed 20,000 new seeds (8,000,000 on), and 18,000 with twelve patients and only rollbacks, jumps of the clock and crashes of sites (8,112,000 on). Earlier seeds of that second kind showed
one false alarm of the model, now corrected: it did not recognise a request that had been made twice, once it had taken the earlier time. Five planted bugs of links were tried again, and all were caught in the same words.

Drafts are now judged for each list instead of each pair. Every standing list must have one, and an approval must be of its first standing word, which a restoration of that list leaves standing.

The fix for [clocks](../bugs/clock_orders_two_histories.md) changed the model again, and the same reader read that. It is stricter on who is erased: no order excuses a stranger any more. It is looser on who must be:
a link that was made while a hospital was unheard may become a draft with every clock right, if the ledger lost it or its request.

One of 30,000 further seeds of the second kind (8,218,805) is not settled. A hospital's removal comes back from lost entries while that hospital is unheard after another rollback, and an erasure then completes without it,
though it holds the patient. The model excuses that only where the hospitals remove it while it is unheard, since they are told then.
