# An old backup wiped newer records from the mirror

**How it showed.** Both disks were emptied and loaded again, and an earlier backup of `data/` was then restored. Its frames won, and the mirror's newer ones were wiped.

**Cause.** Frames were ordered by a counter that starts again on emptied disks.

**Fix.** The counter now decides only between frames that lie in the same folder (`store/src/open.rs`). Between the folders there are two witnesses: which holding has built on more of the ledger,
and which frame was written later by the clock, at whose time each start now begins to count. The first is wrong only if the ledger has lost loads, and the second only if the clock was set back.
If they disagree, the mirror wins, since backups are restored to `data/`. Before the other frame is wiped, the winner is given every hour that only the other has, except in a stay that the winner was sent whole.

**What failed.** The first fix asked only the ledger. The backup still won if the ledger was lost too, or never had the backup's last loads.

**Test.** `tests::mirror` in `crates/unlearn` restores a backup with the ledger whole, lost or behind, with the clock set back, and over the mirror instead.

**Cost.** The first start after such a restore reads both frames of each patient who differs, and needs room for those that it joins. No format changed. Frames of earlier releases have no time,
so between two of them the ledger decides, and then the mirror.

**What cannot be told.** The older values still win if both witnesses are wrong at once, or if one is and the old copy was put in the mirror's place, which the runbook forbids.
The disks then hold just what they would if the other frame were the later. `records_missing` reports it.
