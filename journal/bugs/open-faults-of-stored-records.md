# Which faults of stored records are still open?

Only [a stay's purge on a full disk](full_disk_holds_up_the_purge_of_a_stay.md) has been fixed since this was written. The fixes for [a clock that went back](correction_is_dropped_after_a_clock_went_back.md) and for [a copy from before a write-off](copy_from_before_a_write_off_is_trained_on.md) each left a case open, and [both are now closed](../decisions/what-an-old-copy-cannot-prove.md).
We read the four below again for lost data and wrong answers, and found none: two make an erasure or a start wait, and two raise an alarm that a write-off ends.

| fault | errs towards | a way that may work | its test |
|---|---|---|---|
| Without a mirror, one unreadable block keeps a site from starting, and holds up its purges until an operator acts. | waiting | None can work. The block may have an erased patient or another's only copy, and nothing else says which. Wiping it is wrong in one case, and serving or attesting in the other. | `an_unreadable_block_keeps_no_site_from_starting`, expected to fail |
| A stay's purge waits if the disk has no room to write the patient's other stays again. | waiting | A reserve of room for the largest frame. Loads already leave 16 MiB, so only another program can fill the disk so. | `a_full_disk_holds_up_no_purge_of_a_stay`, which now passes |
| `records_missing` outlasts a full resend if a long stay has gained many late rows. | a false alarm | A longer checksum, in a few padded sizes. | `a_long_stay_is_recognised_although_late_rows_have_filled_all_gaps`, expected to fail |
| A site that lacks nothing says `records_missing` after both it and the hubs were restored. | a false alarm | Hubs give back a patient's earlier seals. | the expected failure in `tests/test_restored_copies.py` |

**The reserve was built, and left out** (32593b4f). An empty file beside `records/` held 1 MiB. Whenever an append found the disk full, that file was renamed to a segment, and the next new segment set the room aside again. Three of the engine's 146 tests then failed.
`a_disk_without_a_free_byte_holds_up_neither_the_fence_nor_other_erasures` relies on the purge having to wait, and `a_full_disk_refuses_loads_and_still_erases` no longer saw any trouble in the status. We have not traced the third.

Reading it again showed that it is not sound as it is:

- Every append could take the reserve, that of a compaction too. Erasing other patients on a full disk would spend it before any stay needed it. That is probably why the second test saw no trouble.
- It was set aside only when a segment began. A site that was upgraded or restored had none until it next wrote records.
- It held about 20,000 records, and a patient may have 250,000. A limit on age also erases the stays of many patients at once. Both would still wait.

A sound reserve would serve only purges, be set aside at each start, be as large as the largest frame, and be won back after each patient.

**The other three were only read again.** [No longer checksum can end the first alarm](records_missing_never_clears.md) without telling the hubs a stay's length, and in the second [two pasts look alike](../decisions/which-hour-is-newer.md#what-is-left).

**A start with an unreadable block was weighed again, and not built.** If every patient on the roster has an intact frame, the block is nobody's only copy, and the site could wipe it without an operator.
Otherwise it could serve and wipe what it can read, but attest no purge, since the block may have any patient's superseded frame. Both need the store to open before it can judge the block.
The second also needs the rules to tell "clean enough to serve" from "purged", for which a site's first purge is today the one signal.
