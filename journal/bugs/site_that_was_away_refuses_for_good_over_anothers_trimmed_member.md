# A site that was away refused for good over another's trimmed member

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** While a site was paused, one hospital's member was trimmed, and another hospital's patient was erased. The site then refused every prediction until it was restarted. Release d5d8d780 did not have this fault.

**Cause.** The site saw the member go and the low watermark rise at once, and waited for a retraining that never came.

**Fix.** A site puts nothing down to erasures at a hospital whose budget has no room for another member like its largest.

**What else was weighed.** A site could forget all that it had noted after any absence, but would then answer through a storm that began meanwhile. The hubs' count of erasures that wait for a hospital leaves out patients who are set aside.

**What was left.** The rule was an inference, and missed a hospital whose members were all trimmed. [The hospitals' own reports](site_that_starts_in_a_storm_without_a_base_answers_poorly.md) have since replaced it.

**Test.** `a_site_that_was_away_does_not_take_a_trimmed_member_for_a_tainted_one`.
