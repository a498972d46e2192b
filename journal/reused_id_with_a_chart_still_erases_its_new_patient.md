# A reused id can erase its new patient although her chart was sent (open)

**Who found it.** A test of the fixes to drafts and learners, on c5c58c2f.

**How it showed.** The new patient is erased with no draft if the erased chart had only a sex, if the new chart has a merge and neither a time nor a date of birth, or if d5d8d780 took both charts.

**The cause.** By reading, `traits_after_erasure` drops an added date without a dispute, `keep_traits` lends an undated version the stored date, and d5d8d780 kept no sign of the second chart. No fix has been tried.

**The test.** [Its script](../tests/known_bugs/drafts/reused_id_with_a_chart_still_erases_its_new_patient.py) shows the first case, as an expected failure.
