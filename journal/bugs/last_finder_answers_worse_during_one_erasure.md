# The last hospital with a sign answered seven points worse during one erasure

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Two of four hospitals had a sign. While one's member was retrained, the other answered with an AUROC of 88 for 95.

**The cause.** The loss of a member was taken for a smaller share of the same gain. But one finder among three members is no longer the median, and the vote then loses most of the gain at any share.

**The fix.** The member is [handed over](../decisions/one-handover.md), so nothing is lacking. If it is lacking all the same, [no estimate allows an answer](../decisions/no-estimate-allows-an-answer.md): a site needs nine tenths of the members, nine tenths of the finders, and the finders' majority if they had one.

**The test** is `the_last_finder_does_not_answer_without_the_other`, with `a_hospital_that_has_found_a_pattern_is_missed_even_if_it_is_small`, in `crates/learn/src/worth/tests.rs`.

**The cost.** Among fewer than ten hospitals with members that matter, one hospital's slow replay stops all.
