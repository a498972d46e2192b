# A linked erasure stopped all predictions until the founders started

**Found by.** An independent test of the core.

**How it showed.** Three of five founders were live. Erasing a patient whom all three had linked left all three out of the model until a fourth started.

**The cause.** Links are held back while two members are in doubt, and founders that had never started counted as such.

**The fix.** They count only once a loss has been found, or a cold start has missed a member that had run.

**The test.** `founders_that_have_yet_to_start_hold_back_no_link`.
