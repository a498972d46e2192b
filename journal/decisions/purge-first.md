# Purge first, and attest twice when it must

**Problem.** A holder signed once, when it had retrained. Its records were overwritten at once, but nobody could tell, and its disk was
not clean either: a run that [goes on for an earlier erasure](finish-the-run.md) wrote each tainted checkpoint before throwing it away,
and any checkpoint that a job or the aggregate held stayed in its file. With a model that takes days, `purged_at` took days.

## The disk

The checkpoint store now knows who is erased, and one lock decides each race. Either the erasure comes first and the checkpoint is not
written, or the purge finds the file and waits for its write. No trainer takes part, so a candidate, a dismissed lineage and a base are
covered alike.

That leaves the tainted file that somebody still needs. The options were judged by argument, and only the last was built.

- *Wait for whoever holds it,* as before. That waits for a learner.
- *Delete it anyway.* A run that has yet to read its first checkpoint begins again, which brings back endless restarts, and a head that
  was to be subtracted from costs its whole shard. The planted bug `purge-restarts-the-run` is this option.
- *Move it into memory.* The handle keeps the bytes, and its holder notices nothing.

Catching up after a restore turned out to be the purge of the first batch, so its own report and bookkeeping are gone.

New erasures used to wait without limit for the subtraction under way, which a hung learner never ends. They now wait a second. The site then
contributes without the shards that are still at it, so a stream of slow subtractions does not starve `complete` either.

**A shard that is never clean** loses no progress that it did not lose before, since tainted checkpoints were never kept. It writes
nothing: in `tests/purge.rs`, with an erasure and a load after every slice, the folder stays empty and every erasure ends within two runs.
In memory it has its run, as before, and the checkpoints that were moved there: the run's first, and the last one contributed. A dismissed
lineage whose learner has yet to stop may hold all its tainted ones.

## The signatures

An attestation has a *claim*, which the signature covers: `Purged` or `Retrained`. The second includes the first. A site holds the
first back for 250 ms, and drops it if the second comes. The first goes into the next ledger write, and waits for no version.

I first meant it to name only the patients. But a site that loses its disk between the two would then have deleted checkpoints that
no certificate could name, so it lists them too. That takes about half as much again of a slow model's ledger.

**A wrong guess.** I had the simulator require that `purged_at` never goes back to null unless the ledger is lost. Two seeds in 20,000 showed
otherwise: a hub that starts on an empty disk doubts the roster of a site that it cannot hear. The time is then withheld, as it should be.
The oracle now allows that only while a roster is unknown, and goes on requiring clean disks meanwhile.

## Measured

All on a 32-core VM that was very busy with other work, with a load average of 40 to 200. [slow-models.md](../measurements/slow-models-before-0.2.0.md#the-purge-does-not-wait)
has the storms. With `ridge`, before this change and after it, alternately:

| | before | after |
|---|---|---|
| median wait of 100 single erasures at 10 hospitals, ms | 75, 81, 111 | 44, 96, 49 |
| all syncs in a run of 200 at 4 hospitals, by `strace` | 3,952 and 3,882 | 3,998 and 3,870 |
| the hub's among them | 1,806 and 1,770 | 1,779 and 1,750 |

The differences are noise. 100,000 fresh seeds kept every promise, with every byte of every disk read after each step.
