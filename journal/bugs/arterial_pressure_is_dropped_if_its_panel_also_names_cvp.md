# An arterial pressure was dropped if its panel also named the CVP

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** "Arterial systolic pressure" was left out of a panel named "Hemodynamics (ABP, CVP)".

**The cause.** [The new abbreviations](card_takes_a_pressure_named_pap_or_cvp_for_the_blood_pressure.md) counted in a panel's name too.

**The fix.** There they yield to a value whose own name has "arterial" or "ABP".

**What it costs.** A value whose own name has such an abbreviation is still left out, and named as that. Abbreviations that we do not list, such as "RAP", still pass for the blood pressure under its general codes.

**The test.** [Its script](../../tests/known_bugs/fixed/arterial_pressure_is_dropped_if_its_panel_also_names_cvp.py), which failed without the fix.
