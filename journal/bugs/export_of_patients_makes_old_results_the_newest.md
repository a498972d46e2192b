# A fresh export of Patients made old results the newest

**Who found it.** An independent test of the fixes to stays and series of exports.

**How it showed.** An old full export was loaded with a fresh one of Patients and Encounters, under `--fhir-replace`. That deleted a newer hour and undid a correction, and the true series was then refused as outdated.

**The cause.** The last export dated the whole series, whatever it held.

**The fix.** Only an export that covers results dates them. One test now decides both what an export covers and what it dates.

**The test.** `an_export_of_other_results_neither_hides_a_hole_nor_dates_the_series` in `crates/fhir/tests/hospitals/series.rs`, which failed first.
