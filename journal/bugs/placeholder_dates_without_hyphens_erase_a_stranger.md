# Placeholders without hyphens agreed, and a stranger was erased

**Who found it.** An independent test of the second fixes for charts and drafts. Release d5d8d780 has the bug too.

**How it showed.** Two hospitals wrote `19000101000000` for a missing date of birth. A mistyped number then took a stranger with the patient. So did `01011900` and `0000-01-01`.

**The cause.** The year of a placeholder was found only at the start of four or eight digits, and 0000 was not among the years.

**The fix.** The year is looked for at either end of the first eight digits, and a time after the date is left out.

**What else was weighed.** The tester proposed that a date in any other form than the documented one should contradict and never agree. That would end this whole kind of bug, and is the next step if another spelling turns up. It needs the hubs to tell such a date from a year, and so a change of the charts' format.

**What it costs.** Nothing.

**The test.** `a_placeholder_is_no_date_of_birth` in `crates/site`.
