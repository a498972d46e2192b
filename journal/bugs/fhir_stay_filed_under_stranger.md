# A stay was stored under a stranger if its subject was not `Patient/ID`

**How it showed.** A tester of the clients and connectors found it. The labels gave y's encounter to x. With the subject `Patient/y` the load was refused, but with y's identifier, a search for it, or `urn:uuid:y`,
it exited with 0. Erasing y was complete, and the stay remained under x. Another server's `Patient/x` passed for this server's too.

**Cause.** The check read only `Patient/ID`, ignored the address before it, and took any other form for agreement.

**Fix.** Subjects are read as merges are, and judged once every Patient has been read (`crates/fhir/src/subject.rs`). A CDS Hooks card compares an identifier with those of the Patient that was sent.

A subject that the exports cannot place, such as a number in a system that no Patient of theirs uses, contradicts nothing. The command counts it and believes the labels, as it does when there is no subject.
Refusing would leave an honest export with no way in. A call has no other Patients, so a card warns of `unattributed_data` for a `urn:uuid:` other than the patient's (`a_card_warns_of_a_uuid_that_is_not_the_patients`).

**A card** ignored a subject's address for longer. It now [compares it with the call's `fhirServer`](../decisions/which-hours-has-a-fhir-stay.md#whose-patient-is-it).

**Tests.** `a_subject_is_compared_with_the_labels_however_it_is_written` and `a_card_is_refused_for_a_subject_with_another_record_number` in `crates/fhir`.

**Cost.** An export whose subjects are under another public address than `--fhir-id-system` needs `--system ADDRESS=SYSTEM`, as its merges did already. So does one that mixes an unknown address with relative subjects.
Each subject that is not plain `Patient/ID` is kept in memory while the export is read.
