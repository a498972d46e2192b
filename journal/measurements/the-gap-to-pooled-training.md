# Which layout stays within a point of pooled training?

**The problem.** `tamsin plan` took it that `mlp` adds nothing to the base, as on our real records, and so recommended the cheapest layout: a hundred shards. A simulation had shown that small shards lose up to 11 points
where a nonlinear model matters. Our only synthetic sign was a product of two values, which is the easiest kind. So we added three, and measured the real learner with the example `layout_gap`.
[The current figures](../../docs/reference/accuracy.md#the-gap-to-pooled-training) are of other seeds than the one below, on which we chose the settings.

## Large shards were not enough

We expected one shard a hospital to close the gap. But `mlp` as it ships finds the parity or the rhythm only by luck, even in 300,000 records. Its 16 units seem to go to learning a few hundred septic patients by heart.
This is the AUROC at the best weight, for 4 hospitals of one shard and one slice. The base has 84.2 and 85.4, and a learner that finds the sign has about 95.3.

| settings | parity | rhythm |
|---|---|---|
| as it ships | 94.2 | 88.0 |
| the same in 50 slices | 84.5 | 85.4 |
| a quarter of the draws septic, with the log-odds corrected | 89.3 | 85.5 |
| inputs centred on the shard's means | 84.7 | 85.5 |
| `shrinkage=0.02` | 84.6 | 94.7 |
| `shrinkage=0.02`, three times the learning rate | 84.6 | 85.4 |
| `shrinkage=0.01`, `epochs=12` | 94.1 | 95.2 |
| `width=64` | 95.2 | 94.4 |
| **`width=64`, `shrinkage=0.01`** | **95.3** | **95.1** |
| **`width=64`, `shrinkage=0.02`** | **95.4** | **95.1** |
| `width=64`, `shrinkage=0.04` | 84.6 | 95.2 |

Drawing more septic hours was our first guess, and was the worst: on real records it took the members alone from 79.7 to 73.7. We kept only `shrinkage`, and took the value between the two that worked.
The shipped settings stay, since four times the width costs four times as much in 20 shards too, where it finds neither sign.

## The yardstick was wrong too

`tamsin evaluate --retrain` stopped the pooled network once it had made no progress for a while. On the parity it therefore scored 84.4, where the same network with its own settings scores 95.4, and a layout that lost 11 points seemed to lose none.
It now takes the better of the two. It also mixed at the default weight, whatever the hospitals had chosen.

## What the plan recommends

Under the strict rule a storm takes all that the members add, so large shards pay only if they serve while they are retrained. The plan now recommends that unless it is told that the members add at most a point.

- Its first recommendation met a deadline of 72 hours in 72.0. Real waits have been up to 15% longer than forecast, so that rule now needs a quarter to spare.
- It cannot know the right weight. The 0.75 that suits the signs costs 2.7 to 4.3 points on real records, so it sends the user to `tamsin model score`.
- For 400 hospitals it compares the layouts on 40. The longest wait grows with the number of hospitals, so each choice that it names is simulated again on all. The example in its help fell from 54 to 21 seconds of processor time.
