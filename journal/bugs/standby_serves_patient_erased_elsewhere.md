# A standby served a patient who was erased elsewhere

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** Another hospital loaded the standby's file. After a complete erasure of one of those patients, the standby answered.

**Cause.** Only the site's own loads were checked against its standby.

**Fix.** A site removes its standby before it asks to erase one of its ids. It also keeps their pseudonyms, asks the ledger about them when the model changes, and removes the standby once any is held or erased.

**What else was weighed.** Putting standbys' patients into the ledger would close every gap, but needs a new event and a place in the fence.

**Cost.** A public id that equals an erased one costs the standby. The gap remains for a site that is cut off before it has asked, for records under other ids, and for another site's erasure if d5d8d780 installed the standby.

**Test.** `a_standby_goes_once_its_patient_is_erased_or_loaded_elsewhere`. It was not run without the fix.
