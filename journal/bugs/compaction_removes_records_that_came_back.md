# Compaction removed records that had just become readable again

**How it showed.** A read error passed, and the patients whom it had hit came back in two groups. The first had their segment rewritten. The second came back during
the rewrite, and was deleted with the old file: 25 of 100 patients.

**Cause.** Compaction moved the frames that were entries when it began, and removed the segment unless one was unreadable when it ended. A frame that came back in between was neither.

**Fix.** A segment is removed only if the index has no frame in it at all.

**Test.** `tests::unreadable::compaction_spares_records_that_come_back_while_it_is_under_way` in `crates/unlearn`. The simulator cannot show it, since it runs a round of upkeep as one step.

**Cost.** One more pass over the index for each segment that is rewritten. No format changed.
