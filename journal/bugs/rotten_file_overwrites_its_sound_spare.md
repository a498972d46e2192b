# A rotten file overwrote its sound spare

**Found by.** A reading of the design, at 0718e156.

**How it showed.** A test flipped a bit in a file of the recovery log. The next start copied that file over its spare. A damaged list of lost records then counted as an empty one, without a line in the log.

**The cause.** The original always won unless the disk refused to read it, and a bad checksum was decoded as nothing.

**The fix.** Checksums choose, record by record, and a backup mends its copies in the same way. A file is now intact, absent or damaged. If both copies of the list of losses are damaged, the site doubts its disk until the ledger has vouched for it.

**The test.** `rot_in_either_copy_of_a_file_never_reaches_the_other` and `a_disk_whose_list_of_losses_is_damaged_is_doubted` in `crates/site/src/recovery_log/tests.rs`. Three older tests there damage a file to see what is lost, and now take its spare away first.

**The cost.** A start reads the log from the device and not from the cache.
