# An earlier request lagged behind a linked identifier after a recovery

**Found by.** The simulator, in seed 17930, after two new messages had sent that seed down another path.

**How it showed.** A reviewed request erased an identifier that nobody held, and a later request erased a linked one. The ledger was then lost, together with the disk of that second identifier's holder. After the recovery the later erasure completed as `erased`. The earlier one waited for the holder to write its loss off, and would then have ended as `not_found`.

**Cause.** An erasure has found its patient if a hospital held any erased identifier of that person. For its own identifiers, the keepers' word that one was held was enough. For those of another request only an attestation counted, and a hospital that has lost its disk gives none.

We first guessed that the saved fence was at fault. Both erasures were fenced, and they differed only in the last step.

**Fix.** The keepers' word counts for linked identifiers too, and for a chart that carries an erased number. Entries of the first vocabulary keep their results.

**Test.** `an_earlier_request_has_found_its_patient_if_a_lost_history_held_a_linked_identifier`, which was seen to fail first. The seed passed with the fix on the commit where it had failed. The case of the chart has no test.
