# Trees lost most alerts where sepsis is rare

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** With 60 septic stays among 6,000 real ones, the trees took the alerts from 27% of septic hours to 13%. With 30 they went from 16% to 2%. The AUROC did not fall.

**The cause.** The trees learn their hospital's low rate, and its few septic patients by heart. Half of that shift in the log-odds reached every risk.

**The fix.** The members keep their share, and their level is corrected. A smaller share was our first idea, and would have cost up to ten points where there is a sign; see [the rules for scarce sepsis](../decisions/members-that-saw-little-sepsis.md).

**The test** is `trees_that_have_seen_little_sepsis_keep_the_alerts_of_the_base` in `crates/tamsin/tests/federation/worth.rs`.

**The cost.** Where sepsis is truly that rare, risks stay near the base's level, which is too high for such a hospital. A hospital below one septic hour in a hundred tells the others its rough rate.
