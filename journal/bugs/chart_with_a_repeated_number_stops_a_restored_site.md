# A chart with a repeated number stopped a restored site

**Found by.** An independent test of the fixes to restores.

**How it showed.** A chart listed one number 64 times. After a restore, its site answered every request with 422.

**The cause.** The site showed the chart as a list of links, with its repeats, and the refusal of that list ended the comparison.

**The fix.** A recalled chart has a shape of its own, with a set of identifiers, and no rule refuses it.

**The test.** `test_a_chart_that_repeats_its_number_does_not_stop_the_comparison` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
