# A site of d5d8d780 refused assumed times, and nothing said why

The check for an earlier site, and its test, went when a release came to speak only one wire format.

**Found by** a reading of the command at 06b20d1d, and then by running it against a site of d5d8d780.

**How it showed.** `tamsin load --as-of` with undated Patients declared their systems, and then failed with "a field is missing, unknown or of the wrong type" and the advice to run it again.

**The cause.** That release does not know `is_time_assumed`.

**The fix.** Before it changes anything, the command has the site check an empty table. Only the earlier release refuses that as malformed, and the command then says to upgrade the site.

**What was weighed.** Leaving the field out would load the export, but would let an old one bring back a merge that was undone. A check of the charts themselves would be stored, since that release ignores `check_only` on that route.

**The cost.** One more request for such a load. A job that uses the flag with undated Patients must keep the earlier command until its site is upgraded.

**What else we ran.** That site answers the check of a whole load with 400 and stores nothing of it. Tables of up to 45,000 patients and our series of FHIR exports load there. It keeps its own faults, such as storing a part of a load that it then refuses.

**The test.** `test_assumed_times_are_refused_before_the_previous_release_is_changed` in `tests/test_gateway.py`, where a gateway refuses the check as that release does.
