# Planning over a base

**The problem.** `tamsin plan` looked for a layout that kept 60% of the data serving. Over a base something always serves, a tainted member is dropped
whole, and its weight depends on its shard's size. So the plan answered a question that nobody had any more, and said that no layout keeps both promises.

## What it forecasts

Only completion. I meant to forecast the fence and the purge as well, but they wait for no replay, so their columns would have been constants that looked like results.
The plan says so in words, and the test that checks the forecast fails if either takes the scheduler more than a second.

The forecast still drives the production `ReplayQueue`. Driving the whole `Scheduler` would leave nothing to model, but it needs records and checkpoints for
every slice, and a plan tries some fifty scenarios of 40 hospitals in under a second. So the scheduler is the test instead, and agrees to within 0.1% on five scenarios.
Where reading records takes half as long as training them, it agrees to within 6%, since the forecast takes slices to be equally large.
[docs/slow-models.md](../../docs/slow-models.md#how-far-to-trust-the-forecast) has the check on a real clock.

## Which accuracy

"Within a point of a full retrain" can be held against two things, and the plan gives both.

- *The same layout, settled* (`storm_loss`). Tiny shards pass this easily: members that add 5.7 points lose 0.5 in 100 shards. But that is only because they
  have 3% of the weight. A plan that optimised this would keep the promise by throwing the model away.
- *The same learner, pooled* (`auroc_cost`), as `tamsin evaluate --retrain` has it. The verdict uses this one.

I expected some layout or number of machines to keep the second for members that add two points. None does. With *e* erasures in *S* shards, about exp(-*e*/*S*)
of the shards stay clean, and each has a standing in proportion to 1/*S*. The product is greatest at *S* = *e*, about 160, where the members keep 0.7% of the weight.
Machines shorten the loss, and do not make it shallower unless a shard retrains in much less than the storm's hour.

To turn weight into points I considered a straight line and a parabola. In `blend_accuracy`, on synthetic records where `mlp` adds 4 to 14 points at its full weight, a weight of 0.15
gave 40 to 52% of that. The line says 30% and the parabola 51%, so the line would understate what a storm takes from 20 shards.

## Which answer

The fewest cores that meet the deadline is the old answer, and over a base it is misleading alone: one core, 100 shards, and members with 2.5% of the weight.
A flag for the least share of time that members must serve would not help, since the smallest shards serve most and count least. The plan
therefore gives a second answer, the layout with the greatest mean weight on all the cores allowed: 20 shards on 16 cores, with 11%.
