# Loading the earlier hours of a long stay stopped every load

A request of 8 MB added 400,000 hours before the 400,000 that a stay had. It held the lock that all loads share for many minutes.

**Cause.** Each row was inserted by moving all the later ones, and nothing bounded a stay or a patient.

**Fix.** New rows are merged in one pass. [A request's stay is bounded](one_long_stay_kills_site.md), and a patient may come to have 250,000 records at one hospital. That is checked before anything of
the request is enrolled or stored, and only hours that are new count. So a patient at the limit, or past it from before, can be corrected, sent again and erased.

**Test.** `bounds::no_patient_grows_without_bound_and_the_largest_can_be_corrected_and_erased`.

**Cost.** A load that passes the limit gets 413. One that could pass it together with other loads under way gets 503.

**What failed.** At first each load was checked only against what was stored, so two together could pass the limit. `bounds::loads_that_run_together_cannot_take_a_patient_past_the_limit` shows that they no longer can.
