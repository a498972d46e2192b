# A score outlived its erased patients

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** A list left a hospital 200 patients. It went on stating the score of the erased ones until it was restarted, so `members_worth` differed from a twin's.

**The cause.** The last score stood until the next, and so small a hospital is never scored again. Its file was deleted, but not the copy in memory.

**The fix.** A hospital that cannot score its members states no score. The same holds if scoring fails.

**The test** is `a_hospital_that_has_become_too_small_to_score_states_no_score_of_its_erased_patients` in `crates/unlearn/src/tests/scoring.rs`.

**The cost.** None.
