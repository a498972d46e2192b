# Subtract where we can, replay where we must

**Problem.** A storm of 5,000 touches nearly every shard. However well replay is coalesced, it then retrains most of the
site, and meanwhile serves little of it. `ridge`'s checkpoint is a sum of integers, so a patient can be taken out of it
exactly. Was a second way of training worth its code, and which layout suits it?

**Setting.** One site alone (the example `one_site`, commit c63010d): 300,000 synthetic records, 4 threads, a real disk;
60 single erasures, then 163 at once, which is a site's share of the storm. One run each, on a 32-core Xeon VM at a load
average of 90 to 190, so trust the rows, the megabytes and the processor time more than the waits. Every time on this page
is from before b5fe95a, which made training faster.

| checkpoints | layout | on disk | one erasure purged, median | storm purged | storm's rows | its processor time |
|---|---|---|---|---|---|---|
| every slice | 4 x 16 | 113 MB | 790 ms | 6 s | 0.95 F | 2 s |
| every slice | 20 x 50 | 1,761 MB | 110 ms | 1 s | 0.87 F | 4 s |
| every slice | 250 x 4 | 1,761 MB | 16 ms | 790 ms | 0.31 F | 2 s |
| head | 1 x 64 | 1.8 MB | 14 ms | 54 ms | 0.024 F | 55 ms |
| head | 2 x 32 | 3.5 MB | 12 ms | 48 ms | 0.024 F | 60 ms |
| **head** | **4 x 16** | **7 MB** | **10 ms** | **25 ms** | **0.024 F** | **62 ms** |
| head | 8 x 8 | 14 MB | 13 ms | 38 ms | 0.024 F | 81 ms |
| head | 20 x 50 | 35 MB | 14 ms | 86 ms | 0.024 F | 155 ms |
| head | 64 x 4 | 113 MB | 15 ms | 138 ms | 0.024 F | 274 ms |

**Checkpoint size against replay.** With checkpoints of 1.76 MB, replay reaches 0.35 F only at 250 x 4, which is 70 GB for 40
hospitals. Keeping the head alone and subtracting is 13 times less work than that, on 1/250 of the disk. The head has the
name and bytes that replay gives it, so an audit replays slice by slice and does not know the difference.

**Why 4 x 16.** Under subtraction a shard isolates nothing; it only costs a copy, a hash and a tally update of 1.76 MB
whenever it is touched. But a shard trains on one thread, and one shard took 3.1 s to train where four took 1.1 s. Slices
then only bound the memory of an audit, and the disk of a hospital that chooses to keep them all.

**What it costs.** A tainted head's file is deleted at once, and the new one is written 200 ms later, off the erasure's path.
A crash in between costs that shard a retrain from nothing: 1 to 2 s at 4 x 16 and 3 s with one shard, against 0.1 s for a
restart with every slice kept. The shard is out of service meanwhile, and its erasures wait.

**Details that turned out to matter.**
- A name must cover all that a slice fed the learner, but hashing every patient again for each erasure grows with the site.
  A slice's content is therefore the *sum* of its patients' keyed fingerprints, which one subtraction updates.
- While a head is being updated it is tainted, so a steady stream of erasures would never leave a moment to contribute.
  New erasures wait for the round under way, and then go together.
- A correction needs the old records after they have been overwritten. They wait in memory, and loads wait beyond 32 MB of them.
