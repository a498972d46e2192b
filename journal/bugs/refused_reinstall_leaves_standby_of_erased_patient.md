# A refused installation left a standby of an erased patient in place

**Found by.** An independent test of upgrades.

**How it showed.** d5d8d780 had installed a standby, and another hospital had then loaded the same file. After the upgrade one of those patients was erased at the standby's site. Installing the standby again was refused, and the old one answered in the next outage.

**Cause.** Such a standby has no pseudonyms, and only those were compared with a request. The command did not look at the standby that was there.

**Fix.** After a refusal, the command checks the patients whom the present standby has seen, and removes it if any is the federation's. A site also compares the ids of its own requests with the keyed hashes that such a standby has.

**What is left.** Until it is installed again, such a standby learns nothing of erasures that other hospitals take.

**Test.** `a_standby_without_pseudonyms_goes_at_a_request_or_a_refused_installation`.
