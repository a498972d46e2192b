# An index's link made a number erase a second chart at one hospital

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A feed linked Anna's number to her chart and to Bob's. An index confirmed that it was hers, and that Bob had another. Her request erased Bob at two hospitals.

**The cause.** Once the index had linked her chart, it no longer counted as a carrier. A person's hospitals were known only from charts that had been sent, so nothing showed that one hospital had both.

**The fix.** A person's hospitals also follow from who holds its records, and from its ids' systems. A carrier to whom an index gives another number of the same system is left for a draft.

**The test.** `small_histories` in `crates/hub-rules`, above all `two_strangers_of_one_hospital_that_states_no_dates`.
