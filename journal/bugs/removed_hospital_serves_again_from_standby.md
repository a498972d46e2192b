# A removed hospital served again from its standby

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** It emptied `data/`, started without a hub, and answered.

**Cause.** The news of the removal lay in `data/`, and the standby outside it.

**Fix.** A site that hears of its removal deletes its standby within half a second.

**What else was weighed.** A mark beside the standby would have been a second file to lose.

**Cost.** If the site cannot write its own folder, its status asks the operator to remove the standby.

**Test.** `a_removed_hospital_does_not_answer_from_its_standby`. It was not run without the fix.
