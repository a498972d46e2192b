# Erasures stayed open when a pipeline raised on what was left

**Found by.** A follow-up of leads from independent tests and a review of the design.

**How it showed.** Erasures left ten septic hours. The fit raised on every try, and no erasure at that hospital completed.

**Cause.** Every failure of a fit was tried again for ever.

**Fix.** A `ValueError`, an `IndexError` or an arithmetic error from a pipeline's `fit` gives the shard no model, as it would a twin's. The status names the kind of error. A crash, a lack of memory and a system error are tried again, also where a search reports them as a `ValueError`.

**What else was weighed.** Giving up after several failures of any kind would let a passing fault decide the model. A learner with its own `train` is still tried again, since its errors cannot be told from a broken installation.

**Cost.** That member is left out until its records change.

**Test.** `test_an_erasure_completes_although_the_fit_raises_on_what_is_left`, which also audits the site. No test covers the passing errors.
