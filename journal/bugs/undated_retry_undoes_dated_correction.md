# A retry without a time undid a dated correction

A load without a time now [changes no hour that a dated one has sent](../decisions/a-dated-hour-needs-a-time.md).

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A table without a time was loaded, and a dated one corrected a value and a label. The first was sent again, and the model went back to the version that had the old ones.

**The cause.** A row without a time could change any cell that no whole stay had corrected.

**The fix.** Each hour notes which of its cells have changed, and which of those a dated load or a whole stay has sent since. A row without a time that would change one of the latter is left out and reported. Values, labels and dates share one comparison, `may_replace` in `store/src/times.rs`.

**What else was weighed.** To refuse every change without a time would stop the daily labels of hospitals that state none. A hash of each replaced value would let a third value in, but whoever has the site's secret could find the old values from it by trying, and the notes are meant to have none.

**The cost, and what is left.** Once a dated load has corrected a cell, its next correction needs a time too.

**The test.** `what_a_dated_table_has_replaced_does_not_return_without_a_time`.
