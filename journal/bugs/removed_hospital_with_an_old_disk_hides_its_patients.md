# A removed hospital with an old disk hid its patients

**Found by.** An independent test of restores, as a lead. We reproduced it on real processes.

**How it showed.** The ledger was lost, and a removed hospital ran during the recovery with a disk from before its last load. The erasure of a patient of that load said `not_found`, and named no hospital as unsure. With an empty disk it said `not_found` too, but named the hospital.

**The cause.** The leader dropped the keepers' copy of the roster if the hospital was connected or had vouched. A removed site also skipped both checks by which a member notices that its disk may be old.

**The fix.** The leader takes the copy whenever it adds to the roster, and has the hospital vouch again. A removed site doubts its disk as a member does, unless that disk already knew of the removal, after which no load can have come.

**The cost.** A hospital that was switched off before its removal, and first runs again after a lost ledger, says `records_missing` though it may lack nothing. Erasures name it as unsure only if the keepers lack its roster.

**The test.** `test_a_removed_hospital_that_vouches_with_an_older_disk_still_answers_for_all_its_patients`. Its three cases were seen to fail without the fix.
