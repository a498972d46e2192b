# A refused load makes its hospital a holder

**Who found it.** Our own journal admitted it, and a review of the known bugs showed it on real processes.

**How it shows.** A load gets 503 while most keepers are down, and stores nothing. The patient's later erasure says `erased`, and its certificate names that hospital, though nobody ever held a record.
No record survives and none is lost, but the outcome is wrong.

**The cause.** A patient must be on the roster before anything of theirs is written, and a roster only grew. A certificate proves its holders from the rosters, and the verifier derives the outcome from them.

| option | why it was not built |
|---|---|
| Refuse an enrolment while too few keepers are connected | It would pass the script, but not with keepers that are paused, or a site that dies before it writes. Loads would also fail at once whenever keepers reconnect. |
| Wait for the keepers before enrolling | They have saved everything until the enrolment itself is written, so that wait ends at once. |
| Count only holders that have confirmed records | A site may die between writing and confirming. Its erasure would then say `not_found` while it deletes records, which is the worse error. |
| Have the holder attest that it never stored anything | It needs a new kind of attestation, a new format of certificate, and copies that keep the difference through a recovery. There was no time to test those. |

**The fix.** A site takes back the enrolments that its own process made and never let a load write, once no load waits for them (`site/unenrolling.rs`). The hub refuses that for a patient who is erased or confirmed, so a roster from after a request still tells who held the patient, and certificates are unchanged.

**What it costs.** Each refused load now uses the quota for loads twice, and again with each retry. A site that has restarted, or whose disk refused the write, cannot tell and stays a holder.

**What was left.** An erasure that came while the load still waited said `erased`. That is [fixed by the attestation](../decisions/a-holder-that-stored-nothing.md).

**The tests.** `refused_loads` in `crates/protocol/tests/leader`, and the simulator's `UnenrolledWritten`. They were not run without the fix, but the bug's script passed only after it.
[A script](../../tests/known_bugs/fixed/refused_load_makes_hospital_a_holder.py) checks the fix on real processes.
