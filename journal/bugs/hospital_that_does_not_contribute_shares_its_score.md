# A hospital that did not contribute shared its score

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** With `contribute = false` and trees, a hospital still sent its counts and sixteen figures of AUROC. They moved another hospital's `members_worth`.

**The cause.** The report was withheld only if the members would have been shared.

**The fix.** Such a hospital sends no report at all. Its site goes by its own last report, and by the manifest of its contribution in the version.

**The test** is `a_hospital_that_does_not_contribute_keeps_its_score_to_itself` in `crates/tamsin/tests/federation/worth.rs`.

**The cost.** None that we know of.
