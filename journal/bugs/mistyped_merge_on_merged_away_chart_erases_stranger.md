# A mistyped merge on a merged-away chart erased a stranger

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** A woman's old chart stated nothing, and had a merge with a man's national number by mistake. A link gave that number to his chart at another hospital, and her erasure took him.
The same happened with the merge on her own chart, if her hospital had a stay of his under the number.

**The cause.** The first chart had nothing to compare. In the second case, any records under the number passed for proof that the merge named one of the hospital's own charts.

**The fix.** The first ended when a merge [began to need a date of birth](chart_without_traits_is_erased_with_stranger.md) to reach another hospital, which its script now confirms. The second was still there.
Records under the number no longer excuse a merge that leads to a chart of another hospital which cannot be compared.

**What it costs.** A true merge of that shape needs an officer.

**The test.** `strangers::records_under_a_mistyped_merge_do_not_lead_to_the_chart_that_is_linked_to_it` in `crates/protocol/tests/leader`.
