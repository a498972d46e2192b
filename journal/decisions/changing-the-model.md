# Changing the model on a live network

**Problem.** The ledger can name a candidate and the engine can train one, but an operator must know when every site is
ready, and a proposal made at one hospital must not be able to hurt the others.

**Readiness** could be a ledger entry from each site. That is durable, which is the wrong property: a site that loses its disk would
still count as ready. So sites repeat their progress to the leading hub each second, and it forgets a report after five.
Nothing that is promised rests on this. The same report carries a site's trouble, so `tamsin model status` shows at one
hospital why another cannot train. I built only this one (16f955c).

The check for readiness is made by the site that takes the request to switch, just before it, and not by the ledger's compare-and-swap. If another
admin abandons and proposes in those milliseconds, the switch goes to a candidate that is still training. That is safe but poor.

**The command stays home.** A model spec holds a Python learner's fingerprint and nothing that can be run. I first put the
commands in `site.toml`, but adding a learner would then take a restart of every site. They are in `workers.toml`, which is read
whenever a worker starts, under a name with a hash, so that two versions of one file can run side by side.

**A wrong guess.** I assumed that a candidate which had never trained could not delay an erasure, and added a line to a
test to say so (4ca94da). It failed: the purge waited for the candidate's shard to be retrained, which could never happen at a
site without the command. One admin's proposal would have stopped every hospital's erasures. Now a failing candidate that has never had
a record in a checkpoint releases them. One that has learned something still holds them open, visibly, like the model that serves.
(Overturned: [no candidate is waited for](what-an-erasure-waits-for.md) any more.)
