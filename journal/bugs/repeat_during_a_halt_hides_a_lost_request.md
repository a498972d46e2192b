# A repeat during a halt hides a lost request

**Fixed since:** see [the later design](../decisions/which-line-is-the-request.md). The rest of this page describes the earlier one.

**Found by** an independent test of the core at 06b20d1d, together with [a wrong time in the export](repeat_takes_the_time_of_a_request_whose_line_was_lost.md).

**How it showed.** A request's line was lost together with the ledger. The same person asked again during the halt, and the trail then got no `request_recovered`.

**The cause.** `line_of_own` takes any line of the same person for that of the ledger's request.

**What was weighed.** The rule that we tried for the export could be applied there too. It would write a false line for good after a lost reply at a site with a fast clock, and would miss all but the first refused request of a case. It has not been built.
A sure rule needs each request to know whether it came before the trail was compared with the ledger.

**The test.** [Its script](../../tests/known_bugs/fixed/repeat_during_a_halt_hides_a_lost_request.py) was an expected failure until the fix.
