# A passing read error destroyed sound records

**How it showed.** Reads of one file failed for two seconds, and the site wrote zeros over 1,000 acknowledged records.

**Cause.** Three failed reads within milliseconds counted as damage, and damaged frames are wiped. A start did the same with every block that it could not read.

**Fix.** Unreadable is no longer damaged (`store/src/unreadable.rs`). Such a frame leaves the model and is reported as missing, but stays on the disk,
and each round of the scrub tries it again. It is wiped only when its patient is erased, sent again in full, or written off. Four other ways to destroy it are closed:
a load of part of the patient is refused, compaction keeps its segment, a purge does not overwrite a whole bad block that holds a neighbour's only copy,
and a site does not start while it cannot read bytes that the mirror lacks too. A copy of the audit trail that was set aside as damaged is read again at each start.

**Test.** `tests::unreadable` in `crates/unlearn` has one for each of the five. The older test of a block that stays bad now gives the operator's consent where there is no mirror,
and then demands all that it did before. The simulator's `FailReads` mixes such faults with crashes and failing calls.
Its seed 48 showed that the scrub did not report a try that had failed for another reason, which it now does.

**Cost.** Availability, at a site with no mirror and a block that stays bad. It refuses to start, its purges can wait, and loads that have part of an affected patient get 503, until
an operator sends the records again or makes the file `give-up-unreadable`. Before, it gave those records up by itself. No format changed.

**What we did not do.** A site could start and leave the unread bytes alone. But it cannot know whose they are, so it could attest no purge, and a site serves only after its first purge.
A time limit would be one more guess at whether the fault will pass.
