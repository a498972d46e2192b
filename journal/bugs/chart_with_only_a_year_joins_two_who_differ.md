# A chart with only a year of birth joined two who differ

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** One chart stated only a year, and had two numbers. Each was on one other chart, and those two had different birthdays in that year. Both were erased.

**The cause.** Hubs can compare two charts only under a number that both have. Each agreed with the patient's chart, and that was taken for agreement with each other.

**The fix.** Two charts that are reached by different numbers must be comparable, or else the patient's chart must state all that both of them state.

**The test.** `a_chart_that_states_only_a_year_joins_no_two_who_state_more` in the leader's tests.
