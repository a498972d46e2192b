# An upgrade revived a loss that had been written off

**Found by** the test that compares [eventful folders](../decisions/folders-with-a-past.md) with what their own release answered.

**How it showed.** A hospital wrote a patient off under an earlier release. After the upgrade, it said that the patient's records were missing.

**The cause.** Earlier releases left the loss in `recovery-log/losses`. A patient who is wholly written off has no frame that could name that loss as its ancestor.

**The fix.** The file now says whether its losses may have ended, and only an earlier release's may. Such a loss is dropped if the last confirmation has no rows and a higher revision.
A file of this release is never judged by revisions, so a loss from another history still counts.

**The cost.** An earlier release's file is judged once by the weaker rule. If a restart of d5d8d780 has already put the false loss in the ledger, it needs another write-off.

**The test.** `tests/test_eventful_past.py`, which no longer excuses that patient.
