# One member could open every erasure again

**How it showed.** A hospital that held nobody sent one `RestoreRoster` with every erased pseudonym. All complete erasures went back to `fenced`, and stayed there after it was removed.

**Cause.** The hub took that call from any member at any time.

**Fix.** The call may name erased patients only while the ledger does not know that member's roster: at the founding, after a halt, or after the member has shown a
head from a lost history. A member that a cold start has not heard may name those erased since, which wait for it anyway. Otherwise it is answered like an enrolment. A site that is refused in this way purges those patients before it serves.

**Tests.** `recovery::a_member_whose_roster_is_known_*` in `crates/protocol/tests/leader`. The test of a holder that turns up late relied on the hole; its holder now shows a lost head.

**Cost.** Records that turn up without the recovery log that belongs to them are purged, but the certificate does not gain that holder.
`recovery::a_holder_whose_records_turn_up_without_its_recovery_log_is_certified` shows that, and is expected to fail.
After a real loss of the ledger, a member that has kept a lost head [can still claim to hold anyone](lost_head_reopens_erasures.md).
