# A card counted the hours after intensive care whose period had only an end

**Found by** an independent test of the clients and connectors at 06b20d1d.

**How it showed.** The patient had left intensive care six hours earlier. The card used those hours too, with no warning.

**The cause.** An entry without a start made no stay, and the whole Encounter then passed for intensive care.

**The fix.** The unit is in doubt if every such entry ends before the Encounter does. The card warns of `outside_population`, and a load counts the stay among the doubtful ones.

**What was weighed, and the cost.** The later hours are still used. Ending the stay there would still count from a start that nobody gave, and would refuse each such stay that is already stored.

**The test.** [Its script](../../tests/known_bugs/fixed/card_counts_hours_after_intensive_care_whose_period_has_only_an_end.py).
