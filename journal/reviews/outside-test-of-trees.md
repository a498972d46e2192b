# Testing the trees, and "stored nothing"

A tester who wrote neither ran a debug build of 269d4e12 as real processes, with one to four hospitals and one hub.

## One find: stays that begin alike give wrong risks

We padded the first four hours of stays with the same normal values, as an export might. One hospital had 217,531 records, of which 2.6% were septic, and the defaults. The figures are from 1,500 unseen stays of the same kind, and one seed.

| learner, and padded stays | AUROC | mean risk | healthy hours above 0.1 |
|---|---|---|---|
| `ridge`, all | 88.8 | 0.023 | 1.5% |
| **`trees`, all** | **83.9** | **0.098** | **40%** |
| `trees`, all, with varied age and sex | 83.9 | 0.094 | 37% |
| control: `trees`, all, with under 0.01 added to the first pulse | 89.6 | 0.022 | 2.6% |
| `trees`, a third | 89.7 | 0.027 | 4.1% |
| `trees`, a tenth | 91.3 | 0.023 | 2.8% |
| `trees`, none | 91.4 | 0.022 | 2.8% |

The last three rows have no control of their own, and padding also removes information. Empty first hours did no harm.
`members_worth` said -4.9, but the site served these risks and called nothing implausible.

The likely cause is `key_of` in `crates/learn/src/trees/hours.rs`, which hashes only the first four measured hours. Such stays share a key, so thinning drops the same hour numbers from all of them, and only septic examples of those hours remain.
**It is mended:** a stay's key now hashes all its measured hours. That deals every draw anew, so the fixed risks in the trees' test changed with it. The figures in [their design](../decisions/trees-from-counted-bits.md) were taken with the earlier key.

## What held for the trees

- **Twins** had the same version, risk bits and `data/score` after another order and format, and after erasures with four kills of the site. So did three shards of two slices. The kills were timed to meet retraining, which we did not confirm.
- **The earlier bits came back** after a correction was undone, after stays were erased or removed, and after a draft was set aside, cancelled or approved. Negative zero and dates of admission changed nothing.
- **Every audit passed** and its report verified, as did the certificates that we sampled.
- **Odd hospitals** served risks from 0 to 1 and matched their twins: one without sepsis and with only a pulse, one with one patient, and one with values from 1e-45 to ±3.4e38.
- **Raising lactate** never lowered a risk in 48,000 comparisons, though one hospital's records mostly said otherwise. We tried no other direction.
- **Switches** to `ridge` and back gave the same bits. After `mlp` and back, with an erasure and a kill meanwhile, the twin agreed.
- **On the disk,** a marked value was there before its erasure and gone after it. `data/score` changed after erasures, and was deleted with the last patient or under `ridge`. Searching for ids proves little, since the records file has none in clear even before.

## What held for "stored nothing"

No site that had stored a patient was told as not having held her. Her first load waited for the keepers, the site was killed, and a second load stored her. The erasure then said `erased`, with that holder, after each of these:

- a restart, a wipe, a restore, or a restore and a reboot;
- a wipe and a further load that raced the erasure;
- a restore of both the site and the ledger, or a wipe and a lost ledger after the erasure;
- storing her in a copy of the site's folder, with its own witness, and going back to the old one, with or without a lost ledger.

The control, without the second load, said `not_found`. A site that was killed while writing 3,900 new patients, and then restarted or wiped, gave `erased` for all 98 that we sampled.
Two certificates did not pass `verify`, both where the site and the ledger had gone back before the erasure. We reran one: it exits with 4, since the hospital cannot say whom it lost, as documented.

## Failed runs

All were our scripts' faults. One lacked an import. Two waited for a federation without records to serve. Two were refused as implausible, until we passed `accept_implausible`.
One met our own time limit, and passed when run again. Three runs of the kill during a write came too late, until the script watched for a marked value.
