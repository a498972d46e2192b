# A blood pressure was dropped if its panel named the CVP, and it was not called arterial

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** "Systolic blood pressure" was left out of a panel named "Hemodynamics (ABP, CVP)".

**The cause.** Only the value's own name could outweigh [an abbreviation in its panel's](arterial_pressure_is_dropped_if_its_panel_also_names_cvp.md).

**The fix.** Such an abbreviation counts only if neither name has "arterial", "ART", "ABP" or "NIBP".

**The test.** [Its script](../../tests/known_bugs/fixed/blood_pressure_is_dropped_if_its_panel_names_cvp_and_it_is_not_called_arterial.py), which failed without the fix.
