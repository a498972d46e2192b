# A layout that was held back took over after a lost disk

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A hospital's own layout was [held back](layout_whose_shards_get_no_model_takes_over.md). The site lost `data/`, and its records were sent again. It then trained only that layout, and without a base it refused every prediction.

**Cause.** Only `data/` said which layout had served.

**What we tried.** In 7fe9c512, a site whose own layout left it too few sound members also trained the federation's, which took over if the site could answer with it. That also left a layout whose members were only trimmed, [failed honest audits](audit_fails_an_honest_site_that_trains_the_fallback_layout.md), and [broke exactness](fallback_layout_keeps_the_mark_of_an_erased_patient.md). The last is worse than this bug, so we undid the fallback.

**What else was weighed.** The site could have set its layout aside until its next start. But the first part of a resend would then have decided the layout for good.

**Fix.** While a layout waits, the site notes the one in service beside `site.toml`, which a lost `data/` leaves alone and a backup of the keys has. An emptied or restored site trains that layout until no records are missing and it is at rest. Then the waiting layout is tried again by the usual rule.
So there is still only one rule by which a layout takes over, and the site ends where it stood before the loss.

**Cost.** A site that loses its disk during a change of layout trains both layouts again. A hospital that sets up a new folder with such a layout still gets it untried.

**Test.** [The script](../../tests/known_bugs/fixed/held_back_layout_takes_over_after_a_lost_disk.py) now sends the records in two parts with a restart between them. It fails on the earlier program.
