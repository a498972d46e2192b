# An older FHIR export brought back a stay that was entered in error

**Who found it.** A tester of the clients and connectors, by loading series of exports in random orders.

**How it showed.** A patient's first load named a full export, and an increment that retracted all their values. Loading the full export alone then stored those values, and the command succeeded.
Had the patient been loaded before the retraction, it would have been refused.

**Cause.** A site [enrolled only patients with a record](../decisions/whole-stays-from-fhir.md), sent or stored, so that a stay without values would not make it a holder. It dropped the others with their versions, and so kept no count of what had been removed.

**Fix.** A value in any version of an hour is enough to enrol the patient. The site then keeps what it would have kept had it loaded the exports one by one: which cells were removed, without their values.

**Test.** `whole_stays::an_older_export_does_not_bring_back_a_stay_that_was_retracted_before_its_first_load` in the federation tests failed without the fix.
It also compares the model with that of a twin which never heard of the patient, with a learner that subtracts and one that replays.

**Cost.** Such a patient is on the roster, their erasure waits for this site, and its outcome is `erased`. No format changes.
An increment that was loaded without its full export still left no history of a new patient, since it had no value to enrol them by. [That was fixed later](../decisions/old-record-or-correction.md): a removal enrols too.
