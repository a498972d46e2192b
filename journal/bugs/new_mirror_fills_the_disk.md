# Filling a new mirror filled the site's own disk

**How it showed.** After a mirror was added, every record was written to the site's disk a second time. The disk filled up for good, and loads got 503.

**Cause.** Upkeep restored patients from all segments at once, and compacted none until all were restored.

**Fix.** Upkeep has one step now: it rewrites one segment and removes the old one. A segment with a lost copy goes first.

**Test.** `tests::mirror::filling_a_new_mirror_takes_room_for_one_segment` in `crates/unlearn`.

**Cost.** Restoring one rotten frame rewrites its whole segment, of about 4 MiB.
