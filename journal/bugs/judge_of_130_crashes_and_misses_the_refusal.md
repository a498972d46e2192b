# The judge of promise 130 crashed, and missed the refusal

**Found by.** [An independent run of the check of promises](../reviews/outside-tests-of-84abcf5a.md) on 84abcf5a, with seed 101002 and `mlp`.

**How it showed.** A real violation of promise 130 ended the check with a `KeyError` and no verdict. The judge also recognised none of the record's 51 refusals.

**The cause.** `scripts/promises/judge_refusing.py` read `warnings`, which a reply without warnings lacks. It also looked for other words than the site's refusal has.

**The fix.** Since cd94d3ec, it knows the refusal and accepts a reply without that field.

**The test.** A mended copy found 794 violations in the same record, all of [one bug](hospital_left_out_of_a_recovery_is_missing_without_a_warning.md).
