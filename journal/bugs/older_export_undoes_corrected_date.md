# An older export undid the correction of a date

**Found by** an independent test of the clients and connectors.

**How it showed.** An increment corrected an Encounter's start. The full export was then loaded by itself, without a manifest, and put the mistyped date back with exit code 0. The whole series could not correct it again, and a limit on age erased the stay.

**The cause.** `tamsin load` sent every version of a value, but only the newest date. So the site took any other date for a correction.

**The fix.** The command sends each date that the series had, as a row without values. A stay with such rows changes the date only if the stored one is among them. It goes back to a replaced date only if it shows more changes than the site has seen, which is the rule for values.

**What else was weighed.** To refuse every whole stay that changes a date without a time would break the programs that correct dates through `/v1/stays`. Several dates in the column `admission_date` would hide the mistake that a second date now reveals. Rows without values already carry [retractions](../decisions/old-record-or-correction.md), and need no change to any reader.

**The cost, and what is left.** Each stay of an export has one more row on the wire. A fresh export without a manifest needs `--as-of` or `--fhir-replace` to change a date.

**The test.** `test_an_older_export_does_not_undo_the_correction_of_a_date`.
