# A hospital without its keys keeps every erasure open

**Found by.** A review of the limits, and then a script.

**How it showed.** A founder never started, lost its folder, and was removed. The erasure of another hospital's patient was fenced, and waited for that founder for good. So did every other erasure. The same followed if a recovery had left a hospital out.

**The cause.** A hospital whose roster is unknown counts as a holder of everyone, and only its own signature ended that. We had [refused a write-off](../decisions/approvals.md#why-an-unknown-roster-cannot-be-written-off), since a completion could not say what it did not know. It can since it has `unsure_sites`.

**The fix.** The event `WriteOff` ends the wait for a removed hospital's roster, once a quorum of the keepers has saved the removal. Each completion then names that hospital as unsure. If its site runs again, it gives its roster back, its erased patients get addenda, and later completions no longer name it.

| who may cause the event | verdict |
|---|---|
| The removal, always | A hospital that was left out is often removed only to end a halt, and comes back with its patients. Its erasures would be called complete for no need. |
| **The removal, if the hospital has never started and the ledger was never recovered** | Built. No patient is stored before the keepers have the enrolment, and they have shown no loss while they saved the removal. |
| A second vote | It would outlast a lost ledger, but adds a kind of decision to every verifier. Most hospitals have approved the removal already. |
| **One operator, with `tamsin recover --write-off`** | Built for all other cases. That is the same authority as `--without` has. |

**The tests.** [`written_off`](../../crates/hub-rules/tests/leader/written_off.rs) runs the rules, and [the script](../../tests/known_bugs/fixed/hospital_without_keys_keeps_every_erasure_open.py) runs both cases on real processes.

**The cost.** Every later certificate names that hospital, and `tamsin verify` exits with 4 for it. A ledger that is lost loses the write-off. Patients whom the ledger has on that hospital's roster still wait for it, since a holder's silence is no attestation.
