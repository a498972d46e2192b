# An unknown system in a second installation left a standby of an erased patient

**Found by.** An independent test of upgrades.

**How it showed.** Release d5d8d780 had installed a standby from two files, one of which had ids such as `study|123`. Another hospital loaded the other file, and erased one of its patients. Installing the standby again was refused for the unknown system, and the old one answered in the next outage.

**Cause.** The command [checked the present standby](refused_reinstall_leaves_standby_of_erased_patient.md) after only one kind of refusal. The site also refuses a whole lookup if one of its ids names an unknown system.

**Fix.** Once it has read the files, the command checks the present standby after any failure. It leaves out the ids of unknown systems, which no hospital can have had. If one site cannot be checked, it says so and goes on to the others.

**Cost.** If a site with such a standby is out of reach, the command waits for it a second time before it fails.

**Test.** `a_standby_without_pseudonyms_goes_at_a_request_or_a_refused_installation`. Its new case was run only with the fix. The finder's script failed before the fix, and passes with it.
