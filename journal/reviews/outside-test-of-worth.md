# An outside test of what members are worth

This tested commit 522348bc, with one to four hospitals of up to 150,000 synthetic records each and the sign `pair`. Clients asked for the risks of held-out patients throughout.
Figures are points of AUROC on up to 20,000 such records.

## A restart turned a refusal into a poor answer (fixed)

Four hospitals served `mlp` at a chosen weight of 0.5, and only the first had the sign. An erasure there took its member out, and every site rightly refused. Then the first site restarted, and **the sites answered with 78.0, where the retrained model had 83.3.** In a storm it was 77.6 against 85.8. A shared PyTorch learner gave 77.2 against 84.4.

The restart had lost that hospital's score. Its members then counted as ten points, times the share that had no score, times the share that was lacking. So a quarter of the members came to 0.6 points, although promise 130 allows only a tenth if nobody has measured them.
That product assumed that the hospitals with scores speak for the one without, which is false just when it matters. Release 58204880 refuses whenever erasures have taken a tenth of the members.

Now lacking members without a score count in full. The price is that a hospital with over a tenth of the records stops the others until its first members are trained, or those after a lost disk.
A unit test holds the rule. An older one let a hospital of 10.3% of the records go without a score, and now expects a refusal there.
We did not save the score instead, since that would keep something of an erased patient on a disk. Nor would a hub's memory do, since it may restart too.

## What is left

Both were mended since; see [an earned weight stays](../decisions/an-earned-weight-stays.md) and [the saved score](../decisions/a-score-that-outlasts-a-restart.md).

- **A restart in a storm refuses although the members are weak.** Two hospitals whose members were worth at most 0.5 refused for 13 s, until the restarted one had retrained.
- **An earned weight can be lost by one erasure.** Two of four hospitals had the sign, and the default model had 92.5. After 80 more erasures the scores proved no gain, and the settled model had 82.2. Nothing is lacking then, so nothing refuses.

## What held

- After erasures, a set-aside and a kill in mid-replay, the version and all risks equalled a twin's, and both audits passed. That was with three slices.
- So did a lone hospital after 25 single erasures, with one slice and with four, and an audit passed after each. Nothing shows who is held out, so we only know that a tenth of the later patients are.
- Federations that 58204880 founded, with 20 x 50 and 1 x 2, kept their version and risks. After 60 erasures they equalled a twin that 58204880 trained. Proposing `--learner mlp` again changed nothing.
- A storm refused none of 86 batches with weak members. With strong members and `--serve-while-retraining` it refused none of 115, an audit passed meanwhile, and the end equalled a twin.
- Strong PyTorch members that stay at home, worth 11 points, made their own site refuse while they were out, also after a restart. The other site answered.
- Without a restart, no answer with strong members lay a point below the model before the erasure. No `model_version` gave two sets of risks at one site.

## Runs that failed for our own mistakes

The first twin differed, because an older build had erased a linked patient whom our script still gave to the twin. A first try at shared Python members used trees, which `init` rightly refused.
