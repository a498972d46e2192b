# A card dropped a panel's contained results in silence

**Found by** an independent test of the clients and connectors at 06b20d1d.

**How it showed.** A blood gas panel contained a lactate of 9 mmol/L. The card neither used it nor warned.

**The cause.** A panel with members was passed over, and `contained` was never read.

**The fix.** A card warns of `unreadable_value`, and a load lists such panels among what it skipped.

**What was weighed, and the cost.** The results are still not used. They may lack a subject, a time and an id of their own, and reading them would change stored stays. The warning also comes if none of them is a measurement.

**The test.** [Its script](../../tests/known_bugs/fixed/card_drops_a_panels_contained_results_in_silence.py).
