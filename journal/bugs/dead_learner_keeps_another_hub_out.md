# A dead learner kept another hub out

**Found by.** An independent test of hubs and keepers.

**How it showed.** Two of five hubs were emptied, and the first died while joining. The second never joined.

**The cause.** Only its own hub ever removed a learner, and a hub replaces its voter only while there are five.

**The fix.** Once the other hub has been silent at both its ports for 15 s, the waiting hub removes that learner and lists its own dead voter under the silent hub's address. It then joins as usual (`ledger/src/etcd/member/join.rs`).

**What else was weighed.** Removing the dead voter too would leave three, so that two of five hubs could commit a write.

**The test.** `a_hub_that_died_as_a_learner_keeps_no_other_from_joining`.
