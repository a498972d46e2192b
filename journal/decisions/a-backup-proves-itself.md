# A backup proves itself

## The problem

A backup was good unless it failed. An outside test made backups that exited with 0 and lacked [all the records](../bugs/backup_lacks_the_records_that_only_the_mirror_has.md) or [most of the trail](../bugs/backup_copies_a_rotten_trail_in_silence.md), after which `--keep` deleted the good one.

## What shows that the records are whole

These were weighed by reading, and only the last was built.

| option | verdict |
|---|---|
| Scan the copy, and fail on anything that is no intact frame | This was our first plan. But a zeroed block looks like an erasure, and a lost segment like a compaction. A frame that a power cut had torn, or that the site was wiping, would also fail a sound backup. |
| Ask the running site | A stopped site could not be checked, and the backup's unit has no network. |
| Always copy both folders | It doubles the reading and the room, and proves nothing about a site without a mirror. |
| **Compare the copy with the site's list of what it has confirmed** | The list has a checksum for each patient, and lies apart from the records. The mirror is read only if the copy falls short, the mirror has more, or the list cannot be trusted. |

The list is read before the copy, and again for any patient who seems to be lacking, since that patient may have been erased or loaded meanwhile.

## A site that already lacks records

Its backup has all that the node has, so the command warns and exits with 0. The manifest says that it may lack records. Such a backup contains no earlier one, so a restore takes both, and it never justifies deleting one.

That pulls against the other duty of `--keep`, which is to bound how long an erased patient stays in the backups. Neither may happen in silence, so the command keeps the old backup, names it and fails, until the records are back or written off.
We first judged this by the present run alone. The nightly run with `--no-records` would then have deleted what the run before it had spared, which is why the manifest has the flag.

## What it costs

One site with a mirror was backed up alternately by both programs, three times each. The machine had 32 cores and a load of about 150, so only the processor's time means much.
The earlier program was a release build and the new one a development build, so this overstates the cost.

| records | seconds of processor, before | after | seconds in all, before | after |
|---|---|---|---|---|
| 20,000 (1 MiB) | 0.02 to 0.03 | 0.04 | 0.10 to 0.20 | 0.17 to 0.21 |
| 3 million (210 MiB) | 0.52 to 1.06 | 1.97 to 2.13 | 0.95 to 2.76 | 4.09 to 5.55 |

The new work is one pass over the frames and one reading of the finished file from its disk. We did not time the two apart. The node waits for neither.
