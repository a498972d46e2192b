# A layout that was held back took over after a lost disk

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A hospital's own layout was [held back](layout_whose_shards_get_no_model_takes_over.md). The site lost `data/`, and its records were sent again. It then trained only that layout, and without a base it refused every prediction.

**Cause.** Only `data/` said which layout had served.

**What we tried.** In 7fe9c512, a site whose own layout left it too few sound members also trained the federation's, which took over if the site could answer with it. That also left a layout whose members were only trimmed, [failed honest audits](audit_fails_an_honest_site_that_trains_the_fallback_layout.md), and [broke exactness](fallback_layout_keeps_the_mark_of_an_erased_patient.md). The last is worse than this bug, so we undid the fallback.

**What else was weighed.** The site could have set its layout aside until its next start. But the first part of a resend would then have decided the layout for good.

**Test.** [The script](../../tests/known_bugs/model/held_back_layout_takes_over_after_a_lost_disk.py) is an expected failure.
