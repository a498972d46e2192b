# A list that its site had to split left charts which its preview had shown

**Found by.** An outside test of lists, and at the same time the new test by made-up truth.

**How it showed.** A reviewed list named 200 charts, 17,000 other linked patients, and then the charts' national numbers. Its preview showed 200 charts at another hospital. It got 202, and all 200 kept their records in drafts. Under a lease below 15 s, any list of over 5,000 could do the same.

**The cause.** The leader kept connected orders together only within one call. The site sends at most 50,000 identifiers in a call, so the numbers came later, as repeats that reach nobody.

**The fix.** [A list's later orders are judged as if its earlier steps had not been taken](../decisions/cutting-a-request-into-steps.md), wherever it is cut. That also covers the parts in which `tamsin erase` sends a previewed list of over 50,000.

**The tests.** `small_histories::cut_lists`, and [the script](../../tests/known_bugs/fixed/overload/list_that_its_site_splits_spares_previewed_charts.py).

**What it costs.** The ledger has a new event, and an order names its list.
