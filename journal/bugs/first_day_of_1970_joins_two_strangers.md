# The first day of 1970 joined two strangers

**Who found it.** An outside test of an earlier release noted it as a lead.

**How it showed.** Two charts had one number, and both had `1970-01-01` for want of a date of birth. A request for one erased the other.

**The cause.** That date is possible, so it was not among the placeholders, and the two agreed.

**The fix.** The site sends it as a disputed date, which agrees with no other. As a placeholder it would have stopped contradicting real dates.

**The test.** `test_the_first_day_of_1970_shows_no_two_charts_to_be_one_persons` in `tests/test_strangers.py`.

**What it costs.** A patient who was really born that day needs an officer if she has two charts. Charts that are stored already must be sent again.
