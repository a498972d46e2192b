# "Keep erased" was confirmed for a patient who was never erased

**Found by.** An independent test of the privacy office's work.

**How it showed.** A patient left a registry's list while it waited in a draft. The office was told that she stayed erased. The draft was cancelled, and the list still said "Taken".

**Cause.** Departures and decisions went by the trail, which knows only what was asked for.

**Fix.** Both ask the ledger. A departure says `not_erased` and names its draft. A decision passes over such a patient, and the command exits with 4. A cancellation gives the list the state `draft_cancelled`.

**What else was weighed.** Letting the decision request the erasure would have gone round the second person.

**Cost.** Showing registries and departures, and deciding, need a hub.

**Test.** `test_a_patient_in_a_draft_is_not_called_erased_and_a_stale_review_erases_nobody`, in a browser. The finder's script passes. The test was not run without the fix.
