# Must a release work beside the one before it?

**The problem.** Up to 58204880 it had to. That took 28 uses of the previous wire format, 13 gates on new kinds of event, and an exchange of vocabularies between the hubs.
The simulator never spoke the earlier format, so those paths had few tests, and three known bugs needed a node of d5d8d780 or a ledger that had not yet named its vocabulary.
We were about to change who is one person, how a restore works and what a load sends. Each change would have needed its old rule alive beside the new one.

| option | cost |
|---|---|
| Keep both formats, as before | Every redesign keeps the code that it was meant to delete. The rules that guess who is one person would stay in the live path until all hubs had been up together. |
| Speak one format, and name the vocabulary once all hubs are up | A federation with one dead hub would run the old rules for as long as that hub stayed dead. |
| **Speak one format, and name the vocabulary in the claim to the lead** | An upgrade stops every node once, and a hub of the earlier release cannot come back without being upgraded. |

We took the last. The first option is the code of 58204880. A leader now always writes under the newest vocabulary, so the live rules have no second case, and earlier rules are needed only to replay stored entries.
A claim names each vocabulary that the ledger lacks, in turn, since each has a migration.

**What went with it.** Seven tests made a live node act as an earlier release or wait for one, and those cases can no longer arise. One of them was an expected failure: a new leader refused old certificates until all hubs had been up together.
Three tests of migrations used the same switch to write their earlier ledgers. They now take the later events out of a ledger and replay it.
The planted bug `new-events-while-a-hub-is-down` went with the rule that it broke.

**What is still to build.** Hundreds of hospitals cannot act in the same minute. A package should stage the next release beside the running one, and a site should restart into it when the hubs have moved. Until then, a site that is not upgraded is a hospital that is away.
