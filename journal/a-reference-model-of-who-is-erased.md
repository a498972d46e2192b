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
are then the model's own knowledge. [The simulator's page](../docs/simulator.md#who-is-erased) has the rules.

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
