# A card took a contained Patient's reading for the patient's own

**Found by** an independent test of the clients and connectors at 06b20d1d.

**How it showed.** A newborn's pulse was filed under the mother's Encounter, with the subject `#baby`. Her card used it, with no warning.

**The cause.** The Encounter vouched for every subject that could not be placed, except a uuid.

**The fix.** It does not vouch for a contained subject either, so the card warns of `unattributed_data`.

**What was weighed, and the cost.** The reading is still used, as with a uuid. Giving no risk would take every card from an EHR whose devices embed a copy of the patient. Those cards now always warn.

**The test.** [Its script](../../tests/known_bugs/fixed/card_takes_a_contained_patients_reading_for_the_patients_own.py).
