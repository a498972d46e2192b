# A failed sync was merely repeated

**Found by.** A reading of the design, at 0718e156.

**How it showed.** It was not seen on a real disk. After a failed sync the kernel may drop the pages, and the next sync succeeds without them. A hub could then tell etcd to drop entries that its archive lacked.

**The cause.** A replica's archive, the log of served versions and the list of confirmed records only synced again. Nine routines wrote and renamed files, with three policies for syncing.

**The fix.** The crate `files` has one routine that replaces a file, and a file that repeats its writes after a failed sync. The archive and the log of versions use that. The list of confirmed records can be too long to keep in memory, so a failure takes its witness away, and the next start sets it against the ledger.

We did not put these files behind the store's `Disk`. They rely on open files, inodes and reserved room, which that interface lacks, and their tests can already fail a write or a sync.

**The test.** `what_a_failed_sync_has_dropped_is_written_again_unless_it_was_taken_back` in `crates/files`, and `a_sync_that_follows_a_failed_one_vouches_for_nothing` in `crates/site/src/confirmed.rs`.

**The cost.** A hub keeps the entries since its last sync in memory, which is at most one segment of 16 MiB.
