# A card took a pressure named PAP or CVP for the blood pressure

**Found by** an independent test of the clients and connectors at 06b20d1d.

**How it showed.** A mean pressure of 25 mm Hg with the general code and the name "PAP mean" moved the risk, with no warning.

**The cause.** Only words that are spelt out marked another pressure.

**The fix.** The usual English abbreviations do too, in cards and in loads.

**What was weighed, and the cost.** "PA" alone, "PAS", "PAD" and "PAM" are the arterial pressure in Romance languages, so they do not count. No list of names is complete. A stored stay that has such a pressure needs `--fhir-replace` once.

**The test.** [Its script](../../tests/known_bugs/fixed/card_takes_a_pressure_named_pap_or_cvp_for_the_blood_pressure.py).
