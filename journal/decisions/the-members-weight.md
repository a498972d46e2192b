# Who sets the members' weight, and where is it kept?

At 6881317d a fixed rule gave the members up to half of the log-odds, by the size of their shards alone. A simulation showed that this is too little where the base misses a pattern.
On real records it is too much. With four hospitals of one `mlp` shard each, on 7,717 held-out patients, the rule gave a weight of 0.5:

| weight | AUROC | less the base's (95% interval, paired) |
|---|---|---|
| 0 | 83.68 | |
| 0.1 | 83.75 | +0.06 (-0.11 to +0.22) |
| 0.25 | 83.46 | -0.22 (-0.63 to +0.14) |
| 0.5 | 82.34 | -1.34 (-2.07 to -0.69) |
| 0.75 | 80.89 | -2.79 (-3.82 to -1.92) |
| 1 | 79.43 | -4.25 (-5.44 to -3.15) |

The served model's own interval is three points wide, so only a paired difference shows that loss.

## Who chooses

A weight that Tamsin fitted would be learned from patients, and would need erasing. So the hospitals choose it, as they choose any setting.

`tamsin model score` could suggest the weight with the highest AUROC. We suggest the best one whose interval lies above zero, since the best of five beats the base by chance too often. For `mlp` that was 0 on each of four
separate sets of about 1,900 patients, which gave up at most 0.16 against the best weight in hindsight. For each hospital's own trees it was 0.25, which gained 0.34 (0.03 to 0.68).

A chosen weight ignores the size of a shard. Otherwise "all" would have meant 0.3 with 20 shards at a hospital of 300,000 records.

## Where it is kept

| option | cost |
|---|---|
| a new field of the plan | Plans are stored by position, in the ledger and at sites, so each place needs a migration. A version's name does not cover the plan, so one name would mean two functions. |
| one of the learner's settings | Checkpoints are named by those, so every change would train all members again. |
| **a first line of the base's settings, which training never sees** | A model spec has two names: one for versions, and one for checkpoints. They are equal if no weight was chosen. |

A federation that 6881317d had trained came up with the same version and the same bits, and trained nothing. Proposing a weight and switching to it took 0.1 s each, and trained no record.
A site sends the risks at the weights 0 and 1 only, since the log-odds at any other weight lie on the line between them.

## What went wrong on the way

- The site keeps a candidate's score in a file, so that a later switch can mention it. An audit fails on any file that it does not know, and only a run on real records showed that.
- Scoring `trees.py` on 2,000 stays ran past the client's two minutes on a very busy machine. Scoring now uses several threads, and waits longer.
- We first meant a switch to a worse candidate to fail without a flag. That would break scripts that score and then switch, so it warns, and asks only on a terminal.
