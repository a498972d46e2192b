# A rolled-back keeper let a complete erasure change its times

**Found by.** An independent test of leads from other tests and from a review of the design.

**How it showed.** Two of three keepers saved a completion. The ledger was lost, one went back to a snapshot, and the other was left out. The patient was erased again, and the later times stood for good.

**The cause.** The rolled-back site had all its records, so it passed for one that had all its copies.

**The fix.** [The witness vouches for the head too](snapshot_hides_longer_lease_and_fence_is_false.md). [The halt lasts](recovery_without_one_of_two_denies_its_request.md) while those left out may have the only copy.

**The test.** `a_halt_lasts_while_those_who_are_away_or_restored_could_be_a_quorum`.
