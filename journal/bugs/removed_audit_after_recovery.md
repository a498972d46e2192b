# Nothing told a removed hospital to recover

**How it showed.** A tester of the operator's tools removed a hospital, lost the ledger, and recovered it as the runbook said: at the members alone.
From then on every audit of the removed hospital got 503, and every new certificate called it silent and failed `verify --strict`. No status named a remedy.

**Cause.** A removed site attests erasures in any history, but signs rosters and heads only in one that continues its own, or that its operator has accepted.
The runbook said that it "only needs to run", and its status said the same.

**Fix.** Its status now says what it withholds, and asks for `tamsin recover` (`Trouble::RemovedAndDiverged`). The runbook has that step.

**What we did not choose.** The site could sign without being asked. Its signature would then support a history that it knows to contradict one that it has checked, which is what a cheating hub would want.

**Test.** `recovery::a_removed_hospital_asks_for_the_consent_that_its_audit_needs`.

**Cost.** A recovery has one more step for each removed hospital. Neither serving nor erasures wait for it.
