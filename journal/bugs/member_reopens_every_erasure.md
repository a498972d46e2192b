# One member could open every erasure again

**How it showed.** A hospital that held nobody sent one `RestoreRoster` with every erased pseudonym. All complete erasures went back to `fenced`, and stayed there after it was removed.

**Cause.** The hub took that call from any member at any time.

**Fix.** The call may name erased patients only while the ledger does not know that member's roster: at the founding, after a halt, or after the member has shown a
head from a lost history. A member that a cold start has not heard may name those erased since, which wait for it anyway. Otherwise it is answered like an enrolment. A site that is refused in this way purges those patients before it serves.

**Tests.** `recovery::a_member_whose_roster_is_known_*` in `crates/protocol/tests/leader`. The test of a holder that turns up late relied on the hole; its holder now shows a lost head.

**What that broke.** Records that turned up after a lost ledger without their recovery log were purged, but the certificate did not gain that holder. So once a ledger has been recovered, a site whose hello says that it has
such records may name erased patients too. `recovery::a_holder_whose_records_turn_up_without_its_recovery_log_is_certified` shows that.

**Cost.** A ledger that has never lost an entry refuses as before.
After a real loss of the ledger, a member [can still claim to hold anyone](lost_head_reopens_erasures.md).
