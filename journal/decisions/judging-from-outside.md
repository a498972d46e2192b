# Judging from outside

*The test has since [gained faults and promises](chaos-with-an-operator.md), and certificates [no longer name a checkpoint too many](checkpoints-that-know-whom-they-saw.md).*

## The problem

The simulator's oracle looks inside the nodes, and was written with the protocol in mind. We wanted a check that
shares none of that: real processes, and a judge written from the requirements and our documents before reading
the code. It may use only what a client sees.

Most promises are then easy, given one discipline: two calls are ordered only if one's reply came before the other was
sent. The hard one is *no prediction that starts after `fenced` owes anything to the patient*. No route says whom a
version saw.

## Options

Weighed on paper. The last three were built, and work together.

| option | what it catches | why not, or not alone |
|---|---|---|
| Retrain every served checkpoint in the judge | Everything | It would use the code under test as its own oracle, and must guess which of the erasures in flight each checkpoint had applied. |
| Plant a patient who visibly moves a risk | Gross failures | One patient in 12M records moves a risk less than the noise that a site adds. |
| **Believe the certificate's retired checkpoints** | A retired checkpoint that serves again | It is the system's own word, and only a sample of certificates is fetched. |
| **A checkpoint served before the request was sent saw the patient** | A skipped lease wait, a stale slot, a restored backup | It misses a retrain that ends *after* the request and still holds the patient. |
| **Two checkpoints that should be of the same records must be equal** | That stale retrain, since the right one follows it | It needs to know the records exactly. |

The last rule works like this. A checkpoint cannot lack anyone whose erasure was first sent after it was first served,
and must lack everyone fenced before it last served. If that leaves nobody in doubt, its records are known. Loads would
spoil this, as nothing says when one has been trained. So only even-numbered sites take new records, and the rule is
applied to the others. The final comparison with a twin ties the last checkpoint of every shard to the truth.

## What it cannot see

- A stale retrain at an even-numbered site, or one that is replaced while another erasure of its shard is in flight.
- A tainted version at the site that it empties, from then on, unless a certificate names the checkpoint. That is why
  it always empties the same one.
- The time between a fence and a client's learning of it. It polls 25 times a second, and half of its requests wait.
- A site that reports one checkpoint and contributes another. That is for `tamsin audit`.
- Bytes left on a disk. The `traces` tests scan for those.

## What it found

- **A certificate named a checkpoint that never saw the patient.** After a restart, the default learner rebuilds a
  shard from an empty head. An erasure that met that head listed it as retired, and ten seconds later the same digest
  served, rightly, at the same site after it was emptied. No prediction was wrong, but the certificate was. It showed in
  the third run, and was fixed in ee3df33.
- **The same with `mlp`,** for a patient who was erased between being loaded and being trained; fixed in f7c0b3c. We had
  seen this case in the code and guessed that no run would meet it. One did within a quarter of an hour, while a
  planted bug was being tried, and we first took it for that bug. A shard that is *partly* retrained since the
  patient's arrival can still have older checkpoints named in excess. None of them saw the patient, so no prediction is
  wrong, but the judge reports it under `fenced` if one ever serves again.
- **Two more on two cores,** after twenty clean runs. Patients purged together shared one list of retired checkpoints, so
  one in the last slice was given those of the first (28f43b7). And a site that had just been restored from a backup
  answered `/v1/placements` from it, 85 ms after starting (a9b57a8). Runs at full size had met neither.
- **Our own mistake:** the first two runs reported one untraceable version each. The run had never asked about the final one.
- **A short lease costs availability.** With a lease of 2 s or less on a busy machine, losing the leading hub
  refused up to 16% of the predictions sent meanwhile. Keep the default of 5 s.

## Can it fail?

Its unit tests doctor an honest record once for each rule. Against real processes with a planted bug, in one 60-second
run each: a site that serves without a lease broke `fenced` 18 times; completing without a silent holder crashed a hub
before the judge had its say; and a hub that accepts a stale retrain went unnoticed, since that needs a race which these
faults seldom make. So it complements the simulator and does not replace it: see [planted-bugs.md](../../docs/planted-bugs.md).

## Changed fault tests, read again

Each fault test that was changed after it first landed was read beside its older self. Three had become less strict, and all
three pass with the strictness put back.

| change | what it lost | restored in |
|---|---|---|
| A kill that is certain to land in mid-retrain (62fd408) | It replayed whole shards before the comparison with the twin, which would wash out an error made by the earlier erasures. | 6c96e07 |
| Shared fixtures for the worker and changeover tests (8355840) | Half the checkpoints, and up to three quarters of the records. | 119f19a |
| The simulator's excuse for a restored backup (0f086d7) | After a rollback, it excused every patient in the backup, and for good. | 65d3a7f |

The same commit 0f086d7 also narrowed who counts as a witness of a rollback. That is a real limit and not a slack test, so
[guarantees.md](../../docs/guarantees.md) now states it.
