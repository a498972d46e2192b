# A second restore trained on written-off hours in silence

**Found by** an independent test of the fixes to write-offs.

**How it showed.** A backup from before a write-off was restored, the patient was sent again, and the same backup was restored once more. Its removed hours were then in the model, with no alarm. The right backup counted as incomplete.

**The cause.** The load confirmed a checksum that included the hours which were given up, and noted them as an ordinary loss to keep the alarm on. The ledger thus came to expect them.

**The fix.** Those hours are in no checksum. The frame that has them raises the alarm by itself.

**The test.** `test_a_load_does_not_make_the_ledger_expect_the_hours_that_were_written_off` in `tests/test_restored_copies.py`, which was seen to fail.
