# A list that was cut left charts which its preview had shown

**Found by.** An outside test of the leader's budgets, before they were released.

**How it showed.** Sixty charts shared a placeholder number, and each was linked to a national number that a chart at another hospital carried. A list named the charts and then the numbers. Its preview showed all the other hospital's charts, but 56 of them kept their records and went into drafts.

**The cause.** The leader cuts a list that is more work than a step may take. It stopped collecting connected orders at its budget, and still took the first of them. The others were judged in a later step, as repeats that reach nobody.

**The fix.** Connected orders stay in one step, and in the list's order, for up to four budgets. Even beyond that, an order is not parted from the orders for those whom it takes along. That also mends longer lists of this kind, on which dbdcff31 failed too.

**The test.** `a_placeholder_on_many_charts_does_not_part_the_orders_of_a_list` in the leader's tests.

**What it costs.** Such a step can take five budgets of work.

**Since then.** This fix had holes too, and [one rule](../decisions/cutting-a-request-into-steps.md) has replaced it.
